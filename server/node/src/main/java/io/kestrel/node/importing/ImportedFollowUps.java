package io.kestrel.node.importing;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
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
    private FollowUpTotals totals;

    /** @param unindexed the log's last batch, if the index lacks it */
    ImportedFollowUps(IndexView index, @Nullable Batch unindexed) {
        totals = FollowUpTotals.in(index);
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
            if (record instanceof ControlRecord.FollowUpEnded ended)
                end(new SourceLine.FollowUpEnd(ended.turn().position(), ended.outcome(), ended.reason()), _ -> {});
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

    /** Returns false, and writes nothing, if none is pending at that position. */
    boolean end(SourceLine.FollowUpEnd end, Consumer<ControlRecord> log) {
        if (!(pending.remove(end.position()) instanceof DueRange row)) return false;
        totals = totals.withEnded(end.outcome());
        log.accept(new ControlRecord.FollowUpEnded(row.turn(), end.outcome(), end.reason()));
        log.accept(row.removal());
        log.accept(totals.setting());
        return true;
    }
}
