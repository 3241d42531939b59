package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.Row;
import io.kestrel.index.encoding.TableRows;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded.Outcome;
import io.kestrel.log.batch.FollowUpTurn;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * The rows of the index's table that say which follow-ups a rule has declined. Their bytes are part of the log's format.
 *
 * <pre>
 * 'f' 3 position:8   due:8 reason                           it is unsettled
 * 'f' 4 position:8   due:8 retried:1                        it has been retried, or else dismissed
 * 'f' 5              listed:8 settled:8 searchedThrough:32  the {@link Counts}
 * </pre>
 */
public final class DeclinedRows {
    private static final byte UNSETTLED = 3;
    private static final byte SETTLED = 4;
    private static final byte[] COUNTS = {DueRange.OWNER, 5};

    /**
     * @param listed how many have ever had a row. Earlier releases declined them without one.
     * @param searchedThrough all that were declined up to here are listed
     */
    public record Counts(long listed, long settled, ChainHead searchedThrough) {
        public static Counts in(IndexView view) {
            return valueOf(COUNTS, view)
                    .map(in -> new Counts(in.getLong(), in.getLong(), ChainHead.readFrom(in)))
                    .orElse(new Counts(0, 0, ChainHead.EMPTY));
        }

        public Counts plus(int moreListed, int moreSettled) {
            return new Counts(listed + moreListed, settled + moreSettled, searchedThrough);
        }

        public ControlRecord setting() {
            var value = ByteBuffer.allocate(2 * Long.BYTES + ChainHead.BYTES);
            return new ControlRecord.RowSet(
                    COUNTS,
                    searchedThrough
                            .writeTo(value.putLong(listed).putLong(settled))
                            .array());
        }
    }

    private DeclinedRows() {}

    public static ControlRecord listing(FollowUpEnded decline) {
        return row(UNSETTLED, decline.turn(), decline.reason().getBytes(StandardCharsets.UTF_8));
    }

    /** In this order, so that {@link #at} finds one row or the other while they are being applied. */
    public static List<ControlRecord> settling(FollowUpEnded settlement) {
        return List.of(
                settlement,
                row(SETTLED, settlement.turn(), new byte[] {(byte) (settlement.outcome() == Outcome.RETRIED ? 1 : 0)}),
                new ControlRecord.RowRemoved(key(UNSETTLED, settlement.turn().position())));
    }

    /** The last that has become of the follow-up of this position, if it is listed or ever was. It may read the disk. */
    public static Optional<FollowUpEnded> at(long position, IndexView view) {
        return valueOf(key(UNSETTLED, position), view)
                .map(value -> decline(position, value))
                .or(() -> valueOf(key(SETTLED, position), view)
                        .map(value -> new FollowUpEnded(
                                new FollowUpTurn(value.getLong(), position),
                                value.get() == 1 ? Outcome.RETRIED : Outcome.DISMISSED,
                                "")));
    }

    /** The first few after a position. Only an empty list shows the end. It may read the disk. */
    public static List<FollowUpEnded> unsettledAfter(long position, IndexView view, int limit) {
        return view.rows(TableRows.successor(key(UNSETTLED, position)), key(SETTLED, 0), limit).stream()
                .map(row -> decline(ByteBuffer.wrap(row.key()).getLong(2), ByteBuffer.wrap(row.value())))
                .toList();
    }

    private static FollowUpEnded decline(long position, ByteBuffer value) {
        return new FollowUpEnded(
                new FollowUpTurn(value.getLong(), position),
                Outcome.DECLINED,
                StandardCharsets.UTF_8.decode(value).toString());
    }

    private static ControlRecord row(byte kind, FollowUpTurn turn, byte[] rest) {
        var value = ByteBuffer.allocate(Long.BYTES + rest.length).putLong(turn.dueMillis());
        return new ControlRecord.RowSet(
                key(kind, turn.position()), value.put(rest).array());
    }

    private static byte[] key(byte kind, long position) {
        return ByteBuffer.allocate(2 + Long.BYTES)
                .put(DueRange.OWNER)
                .put(kind)
                .putLong(position)
                .array();
    }

    private static Optional<ByteBuffer> valueOf(byte[] key, IndexView view) {
        return view.rows(key, TableRows.successor(key), 1).stream()
                .findFirst()
                .map(Row::value)
                .map(ByteBuffer::wrap);
    }
}
