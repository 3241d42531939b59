package io.kestrel.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WaitingTest {
    private final AtomicInteger polls = new AtomicInteger();

    @Test
    void whatGetsFurtherMayOutlastTheLimit() {
        Waiting.whileItProgresses(Duration.ofMillis(1), () -> polls.incrementAndGet() == 10, polls::get, () -> "stuck");

        assertThat(polls).hasValue(10);
    }

    @Test
    void untilItStops() {
        assertThatThrownBy(() -> Waiting.whileItProgresses(
                        Duration.ofMillis(1),
                        () -> polls.incrementAndGet() < 0,
                        () -> Math.min(5, polls.get()),
                        () -> "stuck"))
                .hasMessage("stuck");
        assertThat(polls).hasValueGreaterThan(5);
    }
}
