package io.kestrel.node.archive;

import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchivedIndex;
import io.kestrel.archive.ArchivedIndexes;
import io.kestrel.index.ContentCheck;
import io.kestrel.index.EventIndex;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Gives a restored log the newest checkpoint of the index that lies within it. One missing posting would sell a seat twice, so
 * the archive is not believed: the checkpoint's contents must have the digest that is computed here, from the restored batches.
 */
public final class IndexRestorer {
    private final ArchivedIndexes indexes;
    private final Consumer<String> warn;
    private final List<ArchivedIndex> checkpoints = new ArrayList<>();
    private final LogDigest digest = new LogDigest();
    private final Map<ChainHead, Long> digests = new HashMap<>();
    private int nextCheckpoint;

    /** @param warn hears of whatever goes wrong. That costs only time, since the nodes can index the log themselves. */
    public IndexRestorer(ArchivedIndexes indexes, Consumer<String> warn) {
        this.indexes = indexes;
        this.warn = warn;
        try {
            checkpoints.addAll(indexes.list());
        } catch (IOException failure) {
            warn.accept("The index checkpoints cannot be listed: " + ArchiveException.explain(failure));
        }
    }

    /** Takes the log's batches in order, from the first. */
    public void add(Batch batch) {
        while (nextCheckpoint < checkpoints.size()
                && checkpoints.get(nextCheckpoint).end().position() < batch.lastPosition()) nextCheckpoint++;
        if (nextCheckpoint == checkpoints.size()) return;
        digest.add(batch);
        if (checkpoints.get(nextCheckpoint).end().position() == batch.lastPosition()
                && checkpoints.stream().anyMatch(checkpoint -> checkpoint.end().equals(batch.head())))
            digests.put(batch.head(), digest.value());
    }

    /** Returns the position that the folder's index reaches: 0 if no checkpoint would do. */
    public long installIn(Path dataFolder) throws IOException {
        Path staging = dataFolder.toAbsolutePath().resolve("index.incoming");
        for (ArchivedIndex checkpoint : checkpoints.reversed()) {
            if (!(digests.get(checkpoint.end()) instanceof Long expected)) continue;
            try {
                indexes.download(checkpoint, staging);
                ContentCheck.requireAndComplete(
                        staging,
                        NodeSize.forThisProcess().withRoomForKeys().index(),
                        ChainHead.EMPTY,
                        checkpoint.end(),
                        expected,
                        () -> {});
                EventIndex.replace(staging.resolveSibling("index"), staging);
                return checkpoint.end().position();
            } catch (IOException | RuntimeException failure) {
                warn.accept("The index checkpoint at position %,d is not used: %s"
                        .formatted(checkpoint.end().position(), ArchiveException.explain(failure)));
                Disk.deleteTree(staging);
            }
        }
        return 0;
    }
}
