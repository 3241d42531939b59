package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.Row;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.FollowUpTurn;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive follow-ups of one batch that fall due together. It is one row of the index's table while they are pending, and
 * they themselves stay in the log. The holds of a batch share their delay, so an on-sale makes a row for each batch, not each hold.
 *
 * <pre>
 * key = 'f' 1 due:8 last:8      value = (last - first):4 count:4 bytes:4 [postponed:8]
 * </pre>
 *
 * @param first like {@code last}, the last position of an append that carries one
 * @param postponedMillis how long after it first fell due it is due now
 */
public record DueRange(long dueMillis, long first, long last, int count, int bytes, long postponedMillis) {
    static final byte OWNER = 'f';
    private static final byte KIND = 1;

    /** A range ends in one step of the commit loop, which must stay short. */
    private static final int MOST_FOLLOW_UPS = 64;

    private static final int MOST_BYTES = 64 << 10;

    DueRange(long dueMillis, long first, long last, int count, int bytes) {
        this(dueMillis, first, last, count, bytes, 0);
    }

    DueRange postponedTo(long laterMillis) {
        long postponed = laterMillis - firstDueMillis();
        return new DueRange(laterMillis, first, last, count, bytes, postponed);
    }

    /** Such a one is in a range of its own. */
    boolean isOneLargeFollowUp() {
        return bytes > MOST_BYTES;
    }

    long firstDueMillis() {
        return dueMillis - postponedMillis;
    }

    public static DueRange ofOne(long dueMillis, long position, int bytes) {
        return new DueRange(dueMillis, position, position, 1, bytes);
    }

    static boolean mayHold(int count, int bytes) {
        return count <= MOST_FOLLOW_UPS && bytes <= MOST_BYTES;
    }

    /** The first few after a turn that are due by a time, in order. It may read the disk. */
    public static List<DueRange> between(FollowUpTurn turn, long throughMillis, IndexView view, int limit) {
        return view.rows(key(turn.dueMillis(), turn.position() + 1), key(throughMillis, Long.MAX_VALUE), limit).stream()
                .map(DueRange::of)
                .toList();
    }

    static @Nullable DueRange firstAfter(FollowUpTurn turn, IndexView view) {
        return between(turn, Long.MAX_VALUE, view, 1).stream().findFirst().orElse(null);
    }

    public FollowUpTurn turn() {
        return new FollowUpTurn(dueMillis, last);
    }

    public ControlRecord setting() {
        var value = ByteBuffer.allocate(3 * Integer.BYTES + (postponedMillis > 0 ? Long.BYTES : 0))
                .putInt(Math.toIntExact(last - first))
                .putInt(count)
                .putInt(bytes);
        if (postponedMillis > 0) value.putLong(postponedMillis);
        return new ControlRecord.RowSet(key(dueMillis, last), value.array());
    }

    public ControlRecord removal() {
        return new ControlRecord.RowRemoved(key(dueMillis, last));
    }

    private static byte[] key(long dueMillis, long last) {
        return ByteBuffer.allocate(2 + 2 * Long.BYTES)
                .put(OWNER)
                .put(KIND)
                .putLong(dueMillis)
                .putLong(last)
                .array();
    }

    private static DueRange of(Row row) {
        var key = ByteBuffer.wrap(row.key()).position(2);
        var value = ByteBuffer.wrap(row.value());
        long dueMillis = key.getLong();
        long last = key.getLong();
        return new DueRange(
                dueMillis,
                last - value.getInt(),
                last,
                value.getInt(),
                value.getInt(),
                value.hasRemaining() ? value.getLong() : 0);
    }
}
