package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.Row;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.FollowUpTurn;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;

/**
 * What a log's follow-ups add up to. It is one row of the index's table, which every batch that changes it sets anew.
 *
 * @param cursor the turn of the last {@link DueRange} that has ended. All pending ones come after it.
 */
public record FollowUpTotals(FollowUpTurn cursor, long scheduled, long committed, long dropped, long declined) {
    public static final FollowUpTotals NONE = new FollowUpTotals(FollowUpTurn.BEFORE_ALL, 0, 0, 0, 0);

    private static final byte[] KEY = {DueRange.OWNER, 0};
    private static final byte[] LAST_DECLINE_KEY = {DueRange.OWNER, 2};

    /** It may read the disk. */
    public static FollowUpTotals in(IndexView view) {
        return valueOf(KEY, view).map(FollowUpTotals::decode).orElse(NONE);
    }

    /** What {@link #lastDecline} was last given. It may read the disk. */
    static Optional<String> lastDeclineIn(IndexView view) {
        return valueOf(LAST_DECLINE_KEY, view).map(value -> new String(value, StandardCharsets.UTF_8));
    }

    static ControlRecord lastDecline(String text) {
        return new ControlRecord.RowSet(LAST_DECLINE_KEY, text.getBytes(StandardCharsets.UTF_8));
    }

    public static ControlRecord lastDecline(long position, String reason) {
        return lastDecline("The follow-up of position " + position + ": " + reason);
    }

    /** Whether this is the key of any row of follow-ups. */
    public static boolean ownsRow(byte[] key) {
        return key[0] == DueRange.OWNER;
    }

    public long pending() {
        return scheduled - committed - dropped - declined;
    }

    public FollowUpTotals withScheduled(int more) {
        return new FollowUpTotals(cursor, scheduled + more, committed, dropped, declined);
    }

    public FollowUpTotals withEnded(ControlRecord.FollowUpEnded.Outcome outcome) {
        return switch (outcome) {
            case COMMITTED -> new FollowUpTotals(cursor, scheduled, committed + 1, dropped, declined);
            case DROPPED -> new FollowUpTotals(cursor, scheduled, committed, dropped + 1, declined);
            case DECLINED -> new FollowUpTotals(cursor, scheduled, committed, dropped, declined + 1);
            case RETRIED, DISMISSED -> this;
        };
    }

    FollowUpTotals withCursor(FollowUpTurn turn) {
        return new FollowUpTotals(turn, scheduled, committed, dropped, declined);
    }

    public ControlRecord setting() {
        long[] numbers = {cursor.dueMillis(), cursor.position(), scheduled, committed, dropped, declined};
        var value = ByteBuffer.allocate(numbers.length * Long.BYTES);
        value.asLongBuffer().put(numbers);
        return new ControlRecord.RowSet(KEY, value.array());
    }

    private static FollowUpTotals decode(byte[] value) {
        var in = ByteBuffer.wrap(value);
        return new FollowUpTotals(
                new FollowUpTurn(in.getLong(), in.getLong()), in.getLong(), in.getLong(), in.getLong(), in.getLong());
    }

    private static Optional<byte[]> valueOf(byte[] key, IndexView view) {
        return view.rows(key, Arrays.copyOf(key, key.length + 1), 1).stream()
                .findFirst()
                .map(Row::value);
    }
}
