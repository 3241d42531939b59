package io.kestrel.consensus.raft;

import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.NewerFormatException;
import java.nio.file.Path;
import java.util.List;

/**
 * The entry format that this node knows its cluster to have agreed on. It only rises. The agreement is a committed
 * {@link Barrier}, which comes before any entry in that format, so whoever has applied such an entry knows of it.
 */
public final class AgreedFormat {
    private final FormatFile file;
    private final PeerNetwork network;
    private volatile int current;

    /** @throws NewerFormatException if the folder needs a newer release */
    public AgreedFormat(Path directory, PeerNetwork network) {
        this.network = network;
        file = FormatFile.inspect(directory, network.versions().newestFormat());
        raiseTo(Math.max(EntryFormat.OLDEST, file.format()));
    }

    public int current() {
        return current;
    }

    /** The format that an entry is in or, if it is a barrier, agrees on. */
    public static int of(LogEntry entry) {
        return switch (entry.kind()) {
            case BATCH -> EntryFormat.ofBatch(entry.payload());
            case BARRIER -> Barrier.parse(entry.payload()).format();
            case CONFIGURATION, NO_OP -> EntryFormat.OLDEST;
        };
    }

    /** @throws NewerFormatException if this node cannot read it */
    public void requireReadable(int format) {
        int newest = network.versions().newestFormat();
        if (format > newest) throw new NewerFormatException("the cluster's log", format, newest);
    }

    /** Does not wait for the disk. */
    public void raiseTo(int format) {
        if (format <= current) return;
        requireReadable(format);
        synchronized (this) {
            current = Math.max(current, format);
            network.setFormatInUse(current);
        }
    }

    /** For a folder whose files do not say. An entry that is chained, and has committed, shows at least that format. */
    public void learnFrom(SegmentLog log, long committedIndex) {
        if (current == EntryFormat.OLDEST
                && log.repair()
                        .readableFingerprint(committedIndex)
                        .filter(Fingerprint::isLinked)
                        .isPresent()) raiseTo(EntryFormat.CHAINED_ENTRIES);
    }

    public boolean isSaved() {
        return file.holds(current);
    }

    /** Blocks. It must come before a checkpoint, since entries before that are not applied again. */
    public void save() {
        file.raiseTo(current);
    }

    public List<String> mend() {
        return file.mend();
    }
}
