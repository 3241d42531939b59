package io.kestrel.node.copy;

import io.kestrel.index.EventIndex;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The checkpoints of this node's index that others are copying. They are hard links, which keep on the disk what compaction
 * has since replaced. So there are few, and each goes soon after it was last read.
 */
final class IndexExports {
    private static final int MOST = 4;
    private static final Duration IDLE_LIMIT = Duration.ofSeconds(30);

    private final Path root;
    private final Map<String, Long> lastUsedNanos = new ConcurrentHashMap<>();

    IndexExports(Path root) {
        this.root = root;
    }

    synchronized IndexListing add(EventIndex index) throws IOException {
        if (lastUsedNanos.size() >= MOST) throw new CopyFailedException("too many nodes are copying its index");
        String name = UUID.randomUUID().toString();
        Path folder = Files.createDirectories(root).resolve(name);
        ChainHead end = index.checkpointTo(folder);
        if (end == null) throw new CopyFailedException("its index was being flushed");
        List<ListedFile> files = new ArrayList<>();
        try (Stream<Path> paths = Files.list(folder)) {
            for (Path path : paths.sorted().toList()) files.add(ListedFile.of(path));
        }
        lastUsedNanos.put(name, System.nanoTime());
        return new IndexListing(name, end, files);
    }

    Path use(String name) {
        if (lastUsedNanos.replace(name, System.nanoTime()) == null)
            throw new CopyFailedException("it no longer keeps that checkpoint");
        return root.resolve(name);
    }

    /** Also deletes what an earlier process left, and all of them if the disk needs the room. */
    synchronized void tidy(boolean keepAny) throws IOException {
        long oldest = System.nanoTime() - IDLE_LIMIT.toNanos();
        lastUsedNanos.values().removeIf(used -> !keepAny || used - oldest < 0);
        if (!Files.exists(root)) return;
        try (Stream<Path> folders = Files.list(root)) {
            for (Path folder : folders.toList()) {
                if (!lastUsedNanos.containsKey(String.valueOf(folder.getFileName()))) Disk.deleteTree(folder);
            }
        }
        if (lastUsedNanos.isEmpty()) Files.delete(root);
    }
}
