package io.kestrel.log.segment;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryLink;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Bytes;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What precedes each entry's payload. A segment file is nothing but records, which are equally long on every
 * replica, so a damaged one can be overwritten where it lies.
 *
 * <pre>
 * checksum:4 'K' version:1 kind:1 chained:1 restBytes:4 payloadChecksum:4 syncedThrough:8 index:8 term:8 chain:32
 * link:16 previousLink:16   in version 4
 * content:16                in version 4, unless it is chained: the chain then has that hash
 * </pre>
 *
 * The checksum covers the first line, and {@code restBytes} counts all of the record that follows that line. The link is a hash
 * of the entry and the fields after it, so a header of version 4 that has changed is not intact, whatever its checksum.
 *
 * @param chained whether the payload is a batch that extends the batches' chain
 * @param syncedThrough the last entry that had been synced when this one was written: damage up to there cannot be
 *     a torn write
 * @param link null for an entry from before the entry chain began
 */
public record RecordHeader(
        Fingerprint fingerprint,
        LogEntry.Kind kind,
        boolean chained,
        int payloadBytes,
        int payloadChecksum,
        long syncedThrough,
        @Nullable EntryLink link) {

    /** The part that every header has, and all of one without a link. */
    public static final int BYTES = 72;

    public static final int LINKED_BATCH_BYTES = BYTES + 2 * ChainHash.BYTES;
    public static final int MOST_BYTES = LINKED_BATCH_BYTES + ChainHash.BYTES;
    private static final int MAGIC_AT = 4;
    private static final int VERSION_AT = 5;
    private static final int CHAINED_AT = 7;
    private static final int REST_BYTES_AT = 8;
    private static final int SYNCED_THROUGH_AT = 16;
    private static final byte MAGIC = 'K';
    private static final byte UNLINKED = 1;
    private static final byte LINKED = 4;
    private static final List<LogEntry.Kind> KINDS = List.of(LogEntry.Kind.values());

    interface Source {
        /** Null unless all of them can be read. */
        byte @Nullable [] bytesAt(long offset, int length) throws IOException;
    }

    /** Null unless an intact header, written for this very offset of a file, starts at {@code at} and ends within the array. */
    public static @Nullable RecordHeader decode(byte[] bytes, int at, long fileOffset) {
        if (!hasItsChecksum(bytes, at, fileOffset)) return null;
        var in = ByteBuffer.wrap(bytes).position(at + VERSION_AT);
        int version = in.get();
        int kind = in.get();
        if (!isKnown(version) || kind < 0 || kind >= KINDS.size()) {
            throw new StartupException(
                    "The log holds a record of format %d and kind %d, which this Kestrel cannot read. Run the release that wrote it."
                            .formatted(version, kind));
        }
        boolean chained = in.get() != 0;
        int headerBytes = bytesOf(version == LINKED, chained);
        long payloadBytes = (long) in.getInt() + BYTES - headerBytes;
        int payloadChecksum = in.getInt();
        long syncedThrough = in.getLong();
        var entry = new Fingerprint(in.getLong(), in.getLong(), ChainHead.readFrom(in));
        if (payloadBytes < 0 || entry.index() < 0 || at + headerBytes > bytes.length) return null;
        if (chained && (KINDS.get(kind) != LogEntry.Kind.BATCH || payloadBytes < Batch.HEADER_BYTES)) return null;
        EntryLink link = null;
        if (version == LINKED) {
            ChainHash stored = ChainHash.readFrom(in);
            link = new EntryLink(ChainHash.readFrom(in), chained ? entry.chain().hash() : ChainHash.readFrom(in));
            entry = link.applyTo(entry, KINDS.get(kind), chained);
            if (!entry.link().equals(stored)) return null;
        }
        return new RecordHeader(
                entry, KINDS.get(kind), chained, (int) payloadBytes, payloadChecksum, syncedThrough, link);
    }

    /** Like {@link #decode}. It reads no byte beyond the header, where the disk may be bad. */
    static @Nullable RecordHeader read(Source file, long offset) throws IOException {
        byte[] bytes = file.bytesAt(offset, BYTES);
        if (bytes != null && hasItsChecksum(bytes, 0, offset) && bytesOf(bytes) > BYTES)
            bytes = file.bytesAt(offset, bytesOf(bytes));
        return bytes == null ? null : decode(bytes, 0, offset);
    }

    /** The length of the header that begins so, unchecked. */
    public static int bytesOf(byte[] start) {
        return bytesOf(start[VERSION_AT] == LINKED, start[CHAINED_AT] != 0);
    }

    private static int bytesOf(boolean linked, boolean chained) {
        if (!linked) return BYTES;
        return chained ? LINKED_BATCH_BYTES : MOST_BYTES;
    }

    /** By the checksum alone, so also if the link is wrong. Negative if the checksum is. */
    static long recordBytesOf(byte[] start, long fileOffset) {
        return hasItsChecksum(start, 0, fileOffset)
                ? BYTES + Integer.toUnsignedLong(Bytes.getInt(start, REST_BYTES_AT))
                : -1;
    }

    /** By its magic and version alone, which spares a plain file the search for a compressed one's table. */
    static boolean seemsToBegin(byte[] bytes) {
        return bytes.length > VERSION_AT && bytes[MAGIC_AT] == MAGIC && isKnown(bytes[VERSION_AT]);
    }

    /**
     * Whether some of a payload could pass for a header that says that entries after {@code lastIndex} were synced. The checksum
     * is no guide, since it may have been made for what a torn write leaves.
     */
    public static boolean mayBeImitatedIn(byte[] payload, long lastIndex) {
        int toClaim = SYNCED_THROUGH_AT - MAGIC_AT;
        long mostInASegment = Integer.MAX_VALUE / BYTES;
        int last = payload.length - toClaim - Long.BYTES;
        for (int word = 0; word <= last; word += Long.BYTES) {
            if (!holdsTheMagic(Bytes.getLong(payload, word))) continue;
            for (int at = word; at < word + Long.BYTES && at <= last; at++) {
                if (payload[at] != MAGIC || !isKnown(payload[at + 1])) continue;
                long claimed = Bytes.getLong(payload, at + toClaim);
                if (claimed > lastIndex && claimed <= lastIndex + mostInASegment) return true;
            }
        }
        return false;
    }

    /** Looks at eight bytes at once, since every commit waits for this: only a zero byte borrows without having its top bit. */
    private static boolean holdsTheMagic(long word) {
        long ones = 0x0101010101010101L;
        long zeroAtTheMagic = word ^ (MAGIC * ones);
        return ((zeroAtTheMagic - ones) & ~zeroAtTheMagic & (ones << 7)) != 0;
    }

    public byte[] encode(long fileOffset) {
        var out = ByteBuffer.allocate(headerBytes()).putInt(0).put(MAGIC).put(link == null ? UNLINKED : LINKED);
        out.put((byte) kind.ordinal()).put((byte) (chained ? 1 : 0));
        out.putInt(headerBytes() - BYTES + payloadBytes).putInt(payloadChecksum).putLong(syncedThrough);
        chain().writeTo(out.putLong(index()).putLong(fingerprint.term()));
        if (link != null) link.previous().writeTo(fingerprint.link().writeTo(out));
        if (link != null && !chained) link.content().writeTo(out);
        byte[] bytes = out.array();
        Bytes.putInt(bytes, 0, checksum(bytes, 0, fileOffset));
        return bytes;
    }

    public long index() {
        return fingerprint.index();
    }

    public ChainHead chain() {
        return fingerprint.chain();
    }

    /** The link of the entry before, which is zero if that has none. */
    public ChainHash previousLink() {
        return link == null ? ChainHash.ZERO : link.previous();
    }

    public int headerBytes() {
        return bytesOf(link != null, chained);
    }

    public long recordBytes() {
        return headerBytes() + (long) payloadBytes;
    }

    /** The same on every replica that has this entry. */
    int digest() {
        return payloadChecksum
                ^ Long.hashCode(SegmentDigests.of(fingerprint) + 0x9e3779b97f4a7c15L * fingerprint.term());
    }

    /** It does not hold a batch against its own hash. */
    boolean vouchesFor(byte[] payload) {
        return Bytes.checksum(payload, 0, payload.length) == payloadChecksum
                && (link == null || link.content().equals(EntryLink.contentOf(kind, payload)));
    }

    private static boolean isKnown(int version) {
        return version == UNLINKED || version == LINKED;
    }

    private static boolean hasItsChecksum(byte[] bytes, int at, long fileOffset) {
        return bytes[at + MAGIC_AT] == MAGIC && Bytes.getInt(bytes, at) == checksum(bytes, at, fileOffset);
    }

    /** The offset is mixed in so that a header copied into some event's data is not taken for a real one. */
    private static int checksum(byte[] bytes, int at, long fileOffset) {
        return Bytes.checksum(bytes, at + MAGIC_AT, at + BYTES) ^ Long.hashCode(fileOffset);
    }
}
