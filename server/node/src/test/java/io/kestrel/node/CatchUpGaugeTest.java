package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CatchUpGaugeTest {
    private long seconds;
    private long reached;
    private long goal = 10_000;
    private final CatchUpGauge catchUp = new CatchUpGauge(
            () -> reached, () -> CompletableFuture.completedFuture(goal), () -> seconds * 1_000_000_000);

    @Test
    void theTimeLeftAllowsForTheGrowthOfTheLog() {
        assertThat(catchUp.progress()).isNull();

        assertThat(aSecondLater(1_000, 400)).isEqualTo(new CatchUpGauge.Progress(1_000, 10_400, 1_000, 16L));
    }

    @Test
    void aNodeThatLosesGroundPromisesNoEnd() {
        catchUp.progress();

        assertThat(aSecondLater(100, 400)).isEqualTo(new CatchUpGauge.Progress(100, 10_400, 100, null));
    }

    private CatchUpGauge.@Nullable Progress aSecondLater(long indexed, long appended) {
        seconds++;
        reached += indexed;
        goal += appended;
        return catchUp.progress();
    }
}
