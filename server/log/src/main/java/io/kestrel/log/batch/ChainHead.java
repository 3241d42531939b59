package io.kestrel.log.batch;

import java.nio.ByteBuffer;

/** Where a history ends: its last position, the hash of its last batch, and that batch's time. */
public record ChainHead(long position, ChainHash hash, long timestampMillis) {
    public static final ChainHead EMPTY = new ChainHead(0, ChainHash.ZERO, 0);
    public static final int BYTES = 32;

    /** A batch may follow only the very history that its conditions were checked against. */
    public boolean accepts(Batch batch) {
        return batch.firstPosition() == position + 1 && batch.previousHash().equals(hash);
    }

    /**
     * Orders the heads of one history. A position alone does not, since a batch of control records takes none. But such a
     * batch is always given a later time than the head that it follows.
     */
    public boolean isBefore(ChainHead other) {
        return isBefore(other.position, other.timestampMillis);
    }

    public boolean isBefore(long otherPosition, long otherTimestampMillis) {
        return position < otherPosition || (position == otherPosition && timestampMillis < otherTimestampMillis);
    }

    /** The head once {@code batch} has been offered: unchanged if it does not chain. */
    public ChainHead after(Batch batch) {
        return accepts(batch) ? batch.head() : this;
    }

    public ByteBuffer writeTo(ByteBuffer out) {
        return out.putLong(position).putLong(hash.high()).putLong(hash.low()).putLong(timestampMillis);
    }

    public static ChainHead readFrom(ByteBuffer in) {
        return new ChainHead(in.getLong(), new ChainHash(in.getLong(), in.getLong()), in.getLong());
    }
}
