package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.node.delay.DelayHost;
import io.kestrel.node.delay.ElapsedTime;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the status says of follow-ups.
 *
 * @param reading null while their delays go by timestamp
 */
record FollowUpReport(
        FollowUpTotals totals,
        long settled,
        List<DueRange> next,
        Optional<String> lastDecline,
        @Nullable ElapsedTime reading) {
    static final FollowUpReport NONE = new FollowUpReport(FollowUpTotals.NONE, 0, List.of(), Optional.empty(), null);

    private static final int RANGES_SHOWN = 10;

    static FollowUpReport of(IndexView view) {
        // First, since a row may be newer than the view, and no more may be settled than were declined.
        long settled = DeclinedRows.Counts.in(view).settled();
        FollowUpTotals totals = FollowUpTotals.in(view);
        if (totals.scheduled() == 0) return NONE;
        return new FollowUpReport(
                totals,
                settled,
                totals.pending() > 0
                        ? DueRange.between(totals.cursor(), Long.MAX_VALUE, view, RANGES_SHOWN)
                        : List.of(),
                FollowUpTotals.lastDeclineIn(view),
                ElapsedTime.in(view));
    }

    Map<String, Object> details(DelayHost delays) {
        long nowMillis = reading == null
                ? delays.logMillis().getAsLong()
                : delays.watch().millisAfter(reading);
        Map<String, Object> details = new LinkedHashMap<>();
        details.put("pending", totals.pending());
        details.put("committed", totals.committed());
        details.put("dropped", totals.dropped());
        details.put("declined", totals.declined());
        details.put("unsettled", totals.declined() - settled);
        details.put(
                "overdueMs",
                next.stream()
                        .mapToLong(range -> nowMillis - range.firstDueMillis())
                        .reduce(0, Math::max));
        details.put("next", next.stream().map(this::describe).toList());
        lastDecline.ifPresent(text -> details.put("lastDeclined", text));
        return details;
    }

    private Map<String, Object> describe(DueRange range) {
        return Map.of(
                "due",
                Instant.ofEpochMilli(reading == null ? range.dueMillis() : reading.timestampAt(range.dueMillis()))
                        .toString(),
                "position",
                range.first(),
                "count",
                range.count());
    }
}
