package io.kestrel.node.importing;

import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.node.consumer.PageRow;
import io.kestrel.node.followup.FollowUpTotals;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A control record of the source, and its place in the log.
 *
 * @param content as {@link #portable} gives it
 * @param after the position of the last event before it, if the source says
 * @param number counts the portable records since that event from 1, if the source says
 * @param joined whether the next line committed together with it
 */
public record SourceRecord(ControlRecord content, OptionalLong after, OptionalLong number, Next next, boolean joined)
        implements SourceLine {

    /**
     * What a record says in any log that has the same events. That is nothing for the rows of follow-ups, which depend on where
     * batches end. An import works those out again, and the times at which follow-ups fall due. The clock of delays is this log's alone.
     */
    public static @Nullable ControlRecord portable(ControlRecord record) {
        return switch (record) {
            case ControlRecord.KeyClosed _, ControlRecord.RuleAdded _, ControlRecord.RuleRemoved _ -> record;
            case FollowUpEnded ended -> endOfFollowUp(ended.turn().position(), ended.outcome(), ended.reason());
            case ControlRecord.RowSet row -> FollowUpTotals.ownsRow(row.key()) ? null : PageRow.portable(row);
            case ControlRecord.RowRemoved row -> FollowUpTotals.ownsRow(row.key()) ? null : record;
        };
    }

    /** Whether a portable record may be an acknowledgement, or the end of a follow-up. */
    public static boolean mayEndWork(@Nullable ControlRecord portable) {
        return portable instanceof FollowUpEnded
                || portable instanceof ControlRecord.RowSet
                || portable instanceof ControlRecord.RowRemoved;
    }

    public static FollowUpEnded endOfFollowUp(long position, FollowUpEnded.Outcome outcome, String reason) {
        return new FollowUpEnded(new FollowUpTurn(0, position), outcome, reason);
    }
}
