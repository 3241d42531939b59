package io.kestrel.node.delay;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ControlRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * This package's rows of the index's table. Their bytes are part of entry format 6. A value is some numbers of eight bytes.
 *
 * <p>An export leaves out the rows of follow-ups, whose keys begin with {@code f}. So those that hold only for this log are among them.
 */
enum DelayRow {
    /** {@link ElapsedTime} */
    ELAPSED('f', 6),
    /** {@link UnmeasuredTime#inherited} */
    INHERITED('f', 7),
    /** {@link UnmeasuredTime#forExports} */
    FOR_EXPORTS('e', 0);

    private final byte owner;
    private final byte kind;

    DelayRow(char owner, int kind) {
        this.owner = (byte) owner;
        this.kind = (byte) kind;
    }

    ControlRecord setting(long... numbers) {
        var value = ByteBuffer.allocate(numbers.length * Long.BYTES);
        value.asLongBuffer().put(numbers);
        return new ControlRecord.RowSet(key(), value.array());
    }

    long @Nullable [] in(IndexView view) {
        var rows = view.rows(key(), Arrays.copyOf(key(), key().length + 1), 1);
        return rows.isEmpty() ? null : numbersIn(rows.getFirst().value());
    }

    /** Null unless the record sets this row. */
    long @Nullable [] in(ControlRecord record) {
        return record instanceof ControlRecord.RowSet(byte[] key, byte[] value) && Arrays.equals(key, key())
                ? numbersIn(value)
                : null;
    }

    private byte[] key() {
        return new byte[] {owner, kind};
    }

    private static long[] numbersIn(byte[] value) {
        long[] numbers = new long[value.length / Long.BYTES];
        ByteBuffer.wrap(value).asLongBuffer().get(numbers);
        return numbers;
    }
}
