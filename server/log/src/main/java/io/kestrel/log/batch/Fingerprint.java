package io.kestrel.log.batch;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Names an entry and everything before it. Logs that share one agree up to there.
 *
 * <pre>
 * index:8 term:8 chain:32 [link:16]
 * </pre>
 *
 * The top bit of the index says that a link follows, so one without a link has the bytes that it had in earlier formats.
 *
 * @param chain the end of the batches' hash chain
 * @param link the end of the entries' hash chain; zero for an entry from before that chain began
 */
public record Fingerprint(long index, long term, ChainHead chain, ChainHash link) {
    public static final int UNLINKED_BYTES = 2 * Long.BYTES + ChainHead.BYTES;
    public static final int MOST_BYTES = UNLINKED_BYTES + ChainHash.BYTES;
    private static final long HAS_LINK = Long.MIN_VALUE;

    /** Of an entry from before the entries' chain began. */
    public Fingerprint(long index, long term, ChainHead chain) {
        this(index, term, chain, ChainHash.ZERO);
    }

    public boolean isLinked() {
        return !link.equals(ChainHash.ZERO);
    }

    public int bytes() {
        return isLinked() ? MOST_BYTES : UNLINKED_BYTES;
    }

    /** The length of an encoding that begins with this number. */
    public static int bytesBeginningWith(long first) {
        return (first & HAS_LINK) != 0 ? MOST_BYTES : UNLINKED_BYTES;
    }

    public ByteBuffer writeTo(ByteBuffer out) {
        chain.writeTo(out.putLong(isLinked() ? index | HAS_LINK : index).putLong(term));
        return isLinked() ? link.writeTo(out) : out;
    }

    public byte[] toBytes() {
        return writeTo(ByteBuffer.allocate(bytes())).array();
    }

    public static Fingerprint readFrom(ByteBuffer in) {
        long first = in.getLong();
        return new Fingerprint(
                first & ~HAS_LINK,
                in.getLong(),
                ChainHead.readFrom(in),
                (first & HAS_LINK) != 0 ? ChainHash.readFrom(in) : ChainHash.ZERO);
    }

    /** Null unless the bytes from {@code from} up to {@code to} are exactly one. */
    public static @Nullable Fingerprint parse(byte[] bytes, int from, int to) {
        if (to - from < UNLINKED_BYTES) return null;
        var in = ByteBuffer.wrap(bytes, from, to - from);
        return to - from == bytesBeginningWith(in.getLong(from)) ? readFrom(in) : null;
    }

    public static @Nullable Fingerprint parse(byte[] bytes) {
        return parse(bytes, 0, bytes.length);
    }
}
