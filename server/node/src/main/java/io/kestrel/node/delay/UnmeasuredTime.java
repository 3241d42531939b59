package io.kestrel.node.delay;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ControlRecord;
import org.jspecify.annotations.Nullable;

/**
 * How far the log's timestamps have run ahead of measured time. It postpones the delays of which only a timestamp is known: those from
 * before entry format 6, and those of an import.
 *
 * @param untilMillis the timestamp at which the last of it ended
 * @param position no delay that began after this one is concerned
 */
record UnmeasuredTime(long totalMillis, long untilMillis, long position) {
    static final UnmeasuredTime NONE = new UnmeasuredTime(0, 0, 0);

    /** What there had been when this log's {@link DelayClock} began. It never changes. */
    static UnmeasuredTime inherited(IndexView view) {
        return of(DelayRow.INHERITED.in(view));
    }

    /** What there has been since no delay was last pending. An export has this row, and no {@link ElapsedTime}. */
    static UnmeasuredTime forExports(IndexView view) {
        return of(DelayRow.FOR_EXPORTS.in(view));
    }

    private static UnmeasuredTime of(long @Nullable [] row) {
        return row == null ? NONE : new UnmeasuredTime(row[0], row[1], row[2]);
    }

    ControlRecord setting(DelayRow row) {
        return row.setting(totalMillis, untilMillis, position);
    }

    UnmeasuredTime plus(long millis, long endedMillis, long lastPosition) {
        return new UnmeasuredTime(totalMillis + millis, Math.max(untilMillis, endedMillis), lastPosition);
    }

    UnmeasuredTime through(long lastPosition) {
        return new UnmeasuredTime(totalMillis, untilMillis, lastPosition);
    }

    /** Never too early. Some of the total may be older than the delay, which then at worst begins again where that ended. */
    long measuredDue(long beganMillis, long dueMillis) {
        return dueMillis + Math.clamp(untilMillis - beganMillis, 0, totalMillis);
    }
}
