package io.kestrel.node.importing;

import static io.kestrel.model.InvalidRequestException.malformed;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.node.followup.DeclinedRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Writes the {@link DeclinedRows} that a leader would have, so that what the source leaves unsettled can be tried again. */
final class ImportedDeclines {
    private static final int ROWS_AT_ONCE = 4096;

    private final Map<Long, FollowUpTurn> unsettled = new HashMap<>();
    private DeclinedRows.Counts counts;

    ImportedDeclines(IndexView index) {
        counts = DeclinedRows.Counts.in(index);
        for (long passed = 0; ; ) {
            List<FollowUpEnded> rows = DeclinedRows.unsettledAfter(passed, index, ROWS_AT_ONCE);
            if (rows.isEmpty()) break;
            rows.forEach(row -> unsettled.put(row.turn().position(), row.turn()));
            passed = rows.getLast().turn().position();
        }
    }

    void list(FollowUpEnded decline, Consumer<ControlRecord> log) {
        unsettled.put(decline.turn().position(), decline.turn());
        counts = counts.plus(1, 0);
        log.accept(DeclinedRows.listing(decline));
        log.accept(counts.setting());
    }

    /** An earlier release made no rows of its declines. */
    boolean mayBeUnsettled(long position, long declined) {
        return unsettled.containsKey(position) || counts.listed() < declined;
    }

    /** @param declined how many the log has ever declined */
    void settle(FollowUpEnded settlement, long declined, Consumer<ControlRecord> log) {
        long position = settlement.turn().position();
        if (!(unsettled.remove(position) instanceof FollowUpTurn turn))
            throw malformed(
                    "followUpEnded",
                    "names position " + position + ", which has no follow-up that is declined and unsettled"
                            + (counts.listed() < declined
                                    ? ". An earlier release began this folder, so import the whole history into an empty one"
                                    : ""));
        counts = counts.plus(0, 1);
        DeclinedRows.settling(new FollowUpEnded(turn, settlement.outcome(), settlement.reason()))
                .forEach(log);
        log.accept(counts.setting());
    }
}
