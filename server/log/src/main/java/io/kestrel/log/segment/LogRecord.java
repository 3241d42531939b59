package io.kestrel.log.segment;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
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
    /** This is where the log decides whether a batch chains. */
    public static LogRecord following(ChainHead chain, LogEntry entry, long syncedThrough) {
        byte[] payload = entry.payload();
        Batch batch = entry.kind() == LogEntry.Kind.BATCH ? Batch.parseChecksummed(payload) : null;
        if (batch != null && !chain.accepts(batch)) batch = null;
        var fingerprint = new Fingerprint(entry.index(), entry.term(), batch == null ? chain : batch.head());
        int checksum = Bytes.checksum(payload, 0, payload.length);
        var header =
                new RecordHeader(fingerprint, entry.kind(), batch != null, payload.length, checksum, syncedThrough);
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

    public boolean holds(long position) {
        return batch != null && batch.firstPosition() <= position && position <= batch.lastPosition();
    }
}
