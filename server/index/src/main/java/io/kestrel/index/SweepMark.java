package io.kestrel.index;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * How far the {@link Sweeper} has come. No answer depends on it.
 *
 * @param begunAt where the files ended when the latest pass began
 * @param next the first term that this pass has not seen; empty once it is over
 */
@SuppressWarnings("ArrayRecordComponent")
record SweepMark(long begunAt, byte[] next) {
    /** It sorts just before the checkpoint, and so before all keys of appends. */
    static final byte[] KEY = {Name.TYPE_CODE, -1};

    static SweepMark over(long begunAt) {
        return new SweepMark(begunAt, new byte[0]);
    }

    boolean isOver() {
        return next.length == 0;
    }

    byte[] encode() {
        return ByteBuffer.allocate(Long.BYTES + next.length)
                .putLong(begunAt)
                .put(next)
                .array();
    }

    static SweepMark decode(byte[] value) {
        if (value.length < Long.BYTES) throw new DamagedIndexException("the mark of the last sweep is cut short");
        return new SweepMark(ByteBuffer.wrap(value).getLong(), Arrays.copyOfRange(value, Long.BYTES, value.length));
    }
}
