package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the status says of follow-ups. */
record FollowUpReport(FollowUpTotals totals, @Nullable DueRange next, Optional<String> lastDecline) {
    static final FollowUpReport NONE = new FollowUpReport(FollowUpTotals.NONE, null, Optional.empty());

    static FollowUpReport of(IndexView view) {
        FollowUpTotals totals = FollowUpTotals.in(view);
        if (totals.scheduled() == 0) return NONE;
        return new FollowUpReport(
                totals,
                totals.pending() > 0 ? DueRange.firstAfter(totals.cursor(), view) : null,
                FollowUpTotals.lastDeclineIn(view));
    }

    Map<String, Object> details(long nowMillis) {
        Map<String, Object> details = new LinkedHashMap<>();
        details.put("pending", totals.pending());
        details.put("committed", totals.committed());
        details.put("dropped", totals.dropped());
        details.put("declined", totals.declined());
        details.put("overdueMs", next == null ? 0 : Math.max(0, nowMillis - next.dueMillis()));
        if (next != null) {
            details.put("nextDue", Instant.ofEpochMilli(next.dueMillis()).toString());
            details.put("nextPosition", next.first());
        }
        lastDecline.ifPresent(text -> details.put("lastDeclined", text));
        return details;
    }
}
