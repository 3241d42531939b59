package io.kestrel.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private final RetryBudget budget = new RetryBudget(Duration.ofSeconds(10));

    @Test
    void anAdditionOutlastsEveryChangeOfLeader() {
        for (long term = 1; term < 30; term++) {
            assertThat(budget.allowsAnother(term, Duration.ofHours(1))).isTrue();
            assertThat(budget.allowsAnother(term, Duration.ofSeconds(1)))
                    .as("during the election")
                    .isTrue();
        }
    }

    @Test
    void aClusterThatKeepsRefusingIsGivenUp() {
        assertThat(Stream.generate(() -> budget.allowsAnother(3, Duration.ofMillis(250)))
                        .limit(100)
                        .takeWhile(again -> again))
                .hasSize(40);
    }
}
