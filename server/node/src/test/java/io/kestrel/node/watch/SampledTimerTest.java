package io.kestrel.node.watch;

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
}
