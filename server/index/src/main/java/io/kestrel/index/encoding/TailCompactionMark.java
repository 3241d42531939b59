package io.kestrel.index.encoding;

import io.kestrel.index.api.DamagedIndexException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * How far the {@code TailCompactor} has come. No answer depends on it.
 *
 * @param begunAt where the files ended when the latest pass began
 * @param next the first term that this pass has not seen; empty once it is over
 */
@SuppressWarnings("ArrayRecordComponent")
public record TailCompactionMark(long begunAt, byte[] next) {
    /** It sorts just before the checkpoint, and so before all keys of appends. */
    private static final byte[] KEY = {Name.TYPE_CODE, -1};

    public static TailCompactionMark over(long begunAt) {
        return new TailCompactionMark(begunAt, new byte[0]);
    }

    public boolean isOver() {
        return next.length == 0;
    }

    public byte[] encode() {
        return ByteBuffer.allocate(Long.BYTES + next.length)
                .putLong(begunAt)
                .put(next)
                .array();
    }

    public static TailCompactionMark decode(byte[] value) {
        if (value.length < Long.BYTES) throw new DamagedIndexException("the mark of the last sweep is cut short");
        return new TailCompactionMark(
                ByteBuffer.wrap(value).getLong(), Arrays.copyOfRange(value, Long.BYTES, value.length));
    }

    /** Where the mark is stored. */
    public static byte[] key() {
        return KEY.clone();
    }
}
