package io.kestrel.lab.torture.machine;

import io.kestrel.cli.local.Folders;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Leaves a stopped voter as if it had followed another leader: from some entry on its log has a later term and other
 * events, all of which it takes to be committed. Real forks look like this, and no checksum shows them.
 *
 * @param afterIndex the last entry that it shares with the cluster
 */
public record Fork(long afterIndex, long term) {
    /** @param entries how many of the last are replaced, at most */
    public static Fork plant(Path dataFolder, String cluster, String node, int entries) {
        DataFolder folder = DataFolder.inspect(dataFolder, cluster, node);
        Checkpoint real = folder.lastCheckpoint();
        try (var log = SegmentLog.open(dataFolder.resolve("log"), LogOptions.tiny())) {
            var fork = new Fork(Math.max(1, real.index() - entries), log.termAt(log.lastIndex()) + 1);
            List<LogEntry> forged = fork.entriesOf(log);
            log.truncateAfter(fork.afterIndex);
            log.append(forged);
            var applied = new Checkpoint(log.lastIndex(), fork.term, real.voters(), real.addresses(), Map.of());
            folder.saveCheckpoint(applied);
            folder.saveCheckpoint(applied);
            Folders.delete(dataFolder.resolve("index"));
            return fork;
        }
    }

    @Override
    public String toString() {
        return "a log that forks into term " + term + " after entry " + afterIndex;
    }

    private List<LogEntry> entriesOf(SegmentLog log) {
        List<LogEntry> forged = new ArrayList<>();
        ChainHead head = log.chainAt(afterIndex);
        for (long index = afterIndex + 1; index <= log.lastIndex(); index++) {
            LogEntry entry = log.entry(index);
            byte[] payload = entry.payload();
            if (log.chainAt(index).position() > head.position()) {
                Batch other = Forgery.altered(Batch.parse(payload), head);
                payload = other.bytes();
                head = other.head();
            }
            forged.add(new LogEntry(index, term, entry.kind(), payload));
        }
        return forged;
    }
}
