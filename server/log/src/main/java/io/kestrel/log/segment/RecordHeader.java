package io.kestrel.log.segment;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Bytes;
import io.kestrel.model.StartupException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What precedes each entry's payload. A segment file is nothing but records, which are equally long on every
 * replica, so a damaged one can be overwritten where it lies.
 *
 * <pre>
 * checksum:4 'K' version:1 kind:1 chained:1 payloadBytes:4 payloadChecksum:4 syncedThrough:8 index:8 term:8 chain:32
 * </pre>
 *
 * @param chained whether the payload is a batch that extends the chain
 * @param syncedThrough the last entry that had been synced when this one was written: damage up to there cannot be
 *     a torn write
 */
public record RecordHeader(
        Fingerprint fingerprint,
        LogEntry.Kind kind,
        boolean chained,
        int payloadBytes,
        int payloadChecksum,
        long syncedThrough) {
    public static final int BYTES = 72;

    private static final int MAGIC_AT = 4;
    private static final int SYNCED_THROUGH_AT = 16;
    private static final byte MAGIC = 'K';
    private static final byte FORMAT_VERSION = 1;
    private static final List<LogEntry.Kind> KINDS = List.of(LogEntry.Kind.values());

    /** Null unless an intact header, written for this very offset of a file, starts at {@code at}. */
    public static @Nullable RecordHeader decode(byte[] bytes, int at, long fileOffset) {
        if (bytes[at + MAGIC_AT] != MAGIC || Bytes.getInt(bytes, at) != checksum(bytes, at, fileOffset)) return null;
        var in = ByteBuffer.wrap(bytes, at + MAGIC_AT + 1, BYTES - MAGIC_AT - 1);
        int version = in.get();
        int kind = in.get();
        if (version != FORMAT_VERSION || kind < 0 || kind >= KINDS.size()) {
            throw new StartupException(
                    "The log holds a record of format %d and kind %d, which this Kestrel cannot read. Run the release that wrote it."
                            .formatted(version, kind));
        }
        boolean chained = in.get() != 0;
        int payloadBytes = in.getInt();
        int payloadChecksum = in.getInt();
        long syncedThrough = in.getLong();
        if (payloadBytes < 0 || in.getLong(in.position()) < 0) return null;
        return new RecordHeader(
                Fingerprint.readFrom(in), KINDS.get(kind), chained, payloadBytes, payloadChecksum, syncedThrough);
    }

    /** By its magic and version alone, which spares a plain file the search for a compressed one's table. */
    static boolean seemsToBegin(byte[] bytes) {
        return bytes.length > MAGIC_AT + 1 && bytes[MAGIC_AT] == MAGIC && bytes[MAGIC_AT + 1] == FORMAT_VERSION;
    }

    /**
     * Whether some of a payload could pass for a header that says that entries after {@code lastIndex} were synced. The checksum
     * is no guide, since it may have been made for what a torn write leaves.
     */
    public static boolean mayBeImitatedIn(byte[] payload, long lastIndex) {
        int toClaim = SYNCED_THROUGH_AT - MAGIC_AT;
        long mostInASegment = Integer.MAX_VALUE / BYTES;
        for (int at = 0; at <= payload.length - toClaim - Long.BYTES; at++) {
            if (payload[at] != MAGIC || payload[at + 1] != FORMAT_VERSION) continue;
            long claimed = Bytes.getLong(payload, at + toClaim);
            if (claimed > lastIndex && claimed <= lastIndex + mostInASegment) return true;
        }
        return false;
    }

    public byte[] encode(long fileOffset) {
        var out = ByteBuffer.allocate(BYTES).putInt(0).put(MAGIC).put(FORMAT_VERSION);
        out.put((byte) kind.ordinal()).put((byte) (chained ? 1 : 0));
        out.putInt(payloadBytes).putInt(payloadChecksum).putLong(syncedThrough);
        byte[] bytes = fingerprint.writeTo(out).array();
        Bytes.putInt(bytes, 0, checksum(bytes, 0, fileOffset));
        return bytes;
    }

    public long index() {
        return fingerprint.index();
    }

    public ChainHead chain() {
        return fingerprint.chain();
    }

    public long recordBytes() {
        return BYTES + (long) payloadBytes;
    }

    /** Whether the hash chain covers its payload. */
    public boolean isChainedBatch() {
        return chained && kind == LogEntry.Kind.BATCH;
    }

    /** The same on every replica that has this entry. */
    int digest() {
        return payloadChecksum ^ Long.hashCode(SegmentDigests.of(chain()) + 0x9e3779b97f4a7c15L * fingerprint.term());
    }

    boolean vouchesFor(byte[] payload) {
        return Bytes.checksum(payload, 0, payload.length) == payloadChecksum;
    }

    /** The offset is mixed in so that a header copied into some event's data is not taken for a real one. */
    private static int checksum(byte[] bytes, int at, long fileOffset) {
        return Bytes.checksum(bytes, at + MAGIC_AT, at + BYTES) ^ Long.hashCode(fileOffset);
    }
}
