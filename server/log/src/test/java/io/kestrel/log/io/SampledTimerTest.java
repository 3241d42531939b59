package io.kestrel.log.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SampledTimerTest {
    @Test
    void aBusyNodeTimesFewCallsAndStillCountsThemAll() {
        var now = new AtomicLong();
        var timer = new SampledTimer(now::get);
        int timed = 0;
        for (int call = 0; call < 2_000_000; call++) {
            var answer = new CompletableFuture<Boolean>();
            timer.watch(answer);
            timed += answer.getNumberOfDependents();
            now.addAndGet(10_000);
            answer.complete(true);
        }

        assertThat(timed)
                .as("all of the first second, then a thousand a second")
                .isBetween(110_000, 130_000);
        // Fourteen standard deviations either way.
        assertThat((Long) ((List<?>) Objects.requireNonNull(timer.details().get("counts"))).getFirst())
                .isBetween(1_800_000L, 2_200_000L);
    }

    /** The console drew 10 s for these, when one bucket went from 2.5 s to 10 s. */
    @Test
    void aCallThatTimesOutAfterFiveSecondsIsCountedCloseToThat() {
        var now = new AtomicLong();
        var timer = new SampledTimer(now::get);
        var answer = new CompletableFuture<Boolean>();
        timer.watch(answer);
        now.addAndGet(5_003_000_000L);
        answer.complete(true);

        int bucket = ((List<?>) Objects.requireNonNull(timer.details().get("counts"))).indexOf(1L);
        var bounds = (List<?>) Objects.requireNonNull(timer.details().get("boundsMicros"));
        assertThat((Long) bounds.get(bucket - 1)).isGreaterThanOrEqualTo(4_500_000);
        assertThat((Long) bounds.get(bucket)).isLessThanOrEqualTo(5_500_000);
    }
}
