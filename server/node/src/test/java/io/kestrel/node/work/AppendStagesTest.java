package io.kestrel.node.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.work.AppendStages.Stage;
import io.kestrel.node.work.AppendStages.Trace;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AppendStagesTest {
    private final AtomicLong nanos = new AtomicLong();
    private final AppendStages stages = new AppendStages(nanos::get);

    @Test
    void theStagesOfAnAppendAddUpToItsWaitAndNothingCountsAfterItsAnswer() {
        long arrivedNanos = nanos.get();
        passMicros(60);
        Trace append = Objects.requireNonNull(stages.follow(arrivedNanos));
        passMicros(40);
        append.enter(Stage.QUEUE);
        passMicros(20);
        append.enter(Stage.RESOLVE);
        passMicros(3);
        append.end();
        append.enter(Stage.BATCH);
        passMicros(5_000);
        append.end();

        assertThat(microsIn("resolve")).isEqualTo(103);
        assertThat(microsIn("queue")).isEqualTo(20);
        assertThat(microsIn("batch")).isZero();
    }

    @Test
    void aBusyNodeFollowsFewAppendsAndStillCountsTheTimeOfAll() {
        int appends = 1_000_000;
        int followed = 0;
        for (int i = 0; i < appends; i++) {
            Trace append = stages.follow(nanos.get());
            passMicros(10);
            if (append == null) continue;
            followed++;
            append.end();
        }

        assertThat(followed)
                .as("all of the first second's, and a thousand of each other's")
                .isLessThan(120_000);
        assertThat(microsIn("resolve")).isBetween(9L * appends, 11L * appends);
    }

    private void passMicros(long micros) {
        nanos.addAndGet(1000 * micros);
    }

    private long microsIn(String stage) {
        return (long) Objects.requireNonNull(
                Objects.requireNonNull(stages.details().get(stage)).get("sumMicros"));
    }
}
