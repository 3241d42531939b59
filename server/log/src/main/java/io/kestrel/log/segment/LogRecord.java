package io.kestrel.log.segment;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryLink;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.io.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * An entry as it is stored.
 *
 * @param batch the payload, if it is a batch that extends the chain
 */
public record LogRecord(
        RecordHeader header, byte[] payload, @Nullable Batch batch) {
    /** This is where the log decides whether a batch chains, and links an entry to the one before. */
    public static LogRecord following(Fingerprint previous, LogEntry entry, long syncedThrough) {
        byte[] payload = entry.payload();
        Batch batch = entry.kind() == LogEntry.Kind.BATCH ? Batch.parseChecksummed(payload) : null;
        if (batch != null && !previous.chain().accepts(batch)) batch = null;
        var fingerprint = new Fingerprint(entry.index(), entry.term(), batch == null ? previous.chain() : batch.head());
        EntryLink link = EntryLink.of(entry, previous);
        if (link != null) fingerprint = link.applyTo(fingerprint, entry.kind(), batch != null);
        int checksum = Bytes.checksum(payload, 0, payload.length);
        var header = new RecordHeader(
                fingerprint, entry.kind(), batch != null, payload.length, checksum, syncedThrough, link);
        return new LogRecord(header, payload, batch);
    }

    public LogEntry entry() {
        return new LogEntry(header.index(), header.fingerprint().term(), header.kind(), payload);
    }

    /** Null unless the payload is the one that the header describes. */
    public static @Nullable LogRecord verified(RecordHeader header, byte @Nullable [] payload) {
        if (payload == null || !header.vouchesFor(payload)) return null;
        try {
            return new LogRecord(header, payload, header.chained() ? Batch.parseChecksummed(payload) : null);
        } catch (MalformedBatchException e) {
            return null;
        }
    }

    /** The same, and a batch must match its own hash, which takes as long as reading it. */
    public static @Nullable LogRecord verifiedWithItsHash(RecordHeader header, byte @Nullable [] payload) {
        if (payload == null || !header.vouchesFor(payload)) return null;
        boolean isHashed = header.chained() || (header.link() != null && header.kind() == LogEntry.Kind.BATCH);
        try {
            Batch batch = isHashed ? Batch.parse(payload) : null;
            if (batch == null || !header.chained()) return new LogRecord(header, payload, null);
            return batch.head().equals(header.chain()) ? new LogRecord(header, payload, batch) : null;
        } catch (MalformedBatchException e) {
            return null;
        }
    }

    /** By the batches' chain. */
    public boolean continues(ChainHead chain) {
        return batch == null ? chain.equals(header.chain()) : chain.accepts(batch);
    }

    /** By both chains. */
    public boolean follows(Fingerprint previous) {
        return continues(previous.chain()) && header.previousLink().equals(previous.link());
    }

    public boolean holds(long position) {
        return batch != null && batch.firstPosition() <= position && position <= batch.lastPosition();
    }
}
