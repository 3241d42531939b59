package io.kestrel.node.delay;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A reading of the {@link DelayClock}, as a batch of entry format 6 has it. Every batch that begins a delay, or ends a follow-up, has one.
 *
 * @param serial counts the log's readings. Two leaders may read the same time, far apart.
 * @param awaitedMillis some delay is pending until then at least
 * @param timestampMillis that of its batch
 * @param leastLeadMillis the least by which timestamps have been ahead of this clock since the last {@link UnmeasuredTime#forExports}
 */
public record ElapsedTime(long serial, long millis, long awaitedMillis, long timestampMillis, long leastLeadMillis) {
    /** Null if the log has none yet. It may read the disk. */
    public static @Nullable ElapsedTime in(IndexView view) {
        return of(DelayRow.ELAPSED.in(view));
    }

    /** Null if it has none. Then its follow-ups' delays began at its timestamps. */
    public static @Nullable ElapsedTime in(Batch batch) {
        var found = new AtomicReference<@Nullable ElapsedTime>();
        batch.forEachControlRecord(record -> {
            if (of(DelayRow.ELAPSED.in(record)) instanceof ElapsedTime reading) found.set(reading);
        });
        return found.get();
    }

    private static @Nullable ElapsedTime of(long @Nullable [] row) {
        return row == null ? null : new ElapsedTime(row[0], row[1], row[2], row[3], row[4]);
    }

    ControlRecord setting() {
        return DelayRow.ELAPSED.setting(serial, millis, awaitedMillis, timestampMillis, leastLeadMillis);
    }

    boolean hasDelaysPending() {
        return awaitedMillis >= millis;
    }

    /** The log's time at which the clock will show this, if no clock steps and no time goes unmeasured. */
    public long timestampAt(long elapsedMillis) {
        return timestampMillis + elapsedMillis - millis;
    }
}
