package io.kestrel.node.importing;

import static io.kestrel.model.InvalidRequestException.malformed;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded.Outcome;
import io.kestrel.log.batch.FollowUpMessage;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.node.followup.DueRange;
import io.kestrel.node.followup.FollowUpTotals;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes what a leader would have, so that the follow-ups with no end in the source are pending. It fires none. */
final class ImportedFollowUps {
    private static final int ROWS_AT_ONCE = 4096;

    private final Map<Long, DueRange> pending = new HashMap<>();
    private final ImportedDeclines declines;
    private FollowUpTotals totals;

    /** @param unindexed the log's last batch, if the index lacks it */
    ImportedFollowUps(IndexView index, @Nullable Batch unindexed) {
        totals = FollowUpTotals.in(index);
        declines = new ImportedDeclines(index);
        for (FollowUpTurn passed = FollowUpTurn.BEFORE_ALL; ; ) {
            List<DueRange> rows = DueRange.between(passed, Long.MAX_VALUE, index, ROWS_AT_ONCE);
            if (rows.isEmpty()) break;
            rows.forEach(row -> pending.put(row.last(), row));
            passed = rows.getLast().turn();
        }
        if (unindexed == null) return;

        unindexed.forEachPart(
                AppendPart.FOLLOW_UP,
                (_, position, bytes, at, length) -> schedule(
                        position,
                        unindexed.blockAt(position).timestampMillis(position),
                        Arrays.copyOfRange(bytes, at, at + length),
                        _ -> {}));
        unindexed.forEachControlRecord(record -> {
            if (record instanceof ControlRecord.FollowUpEnded ended) end(ended, _ -> {});
        });
    }

    void schedule(long position, long timestampMillis, byte[] message, Consumer<ControlRecord> log) {
        var row = DueRange.ofOne(
                timestampMillis + FollowUpMessage.afterMillis(message, 0, message.length), position, message.length);
        pending.put(position, row);
        totals = totals.withScheduled(1);
        log.accept(row.setting());
        log.accept(totals.setting());
    }

    /** False if an earlier run has taken this end. */
    boolean mayLack(long position, Outcome outcome) {
        return pending.containsKey(position)
                || (settles(outcome) && declines.mayBeUnsettled(position, totals.declined()));
    }

    private static boolean settles(Outcome outcome) {
        return outcome == Outcome.RETRIED || outcome == Outcome.DISMISSED;
    }

    int pending() {
        return pending.size();
    }

    void end(ControlRecord.FollowUpEnded end, Consumer<ControlRecord> log) {
        if (settles(end.outcome())) {
            declines.settle(end, totals.declined(), log);
            return;
        }
        if (!(pending.remove(end.turn().position()) instanceof DueRange row))
            throw malformed(
                    "followUpEnded", "names position " + end.turn().position() + ", which has no pending follow-up");
        totals = totals.withEnded(end.outcome());
        var ended = new ControlRecord.FollowUpEnded(row.turn(), end.outcome(), end.reason());
        log.accept(ended);
        if (end.outcome() == Outcome.DECLINED) {
            log.accept(FollowUpTotals.lastDecline(row.last(), end.reason()));
            declines.list(ended, log);
        }
        log.accept(row.removal());
        log.accept(totals.setting());
    }
}
