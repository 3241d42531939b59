package io.kestrel.lab.bench.spread;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RateSearchTest {
    @Test
    void findsTheLimitFromAboveAndFromBelow() {
        for (double first : List.of(100.0, 1e6)) {
            assertThat(RateSearch.highestRate((rate, full) -> rate <= 31_000, first, 20))
                    .isBetween(28_900.0, 31_000.0);
        }
    }

    @Test
    void aRateCountsOnlyIfItLasts() {
        assertThat(RateSearch.highestRate((rate, full) -> rate <= (full ? 20_000 : 31_000), 5_000, 20))
                .isBetween(15_000.0, 20_000.0);
    }

    @Test
    void oneHiccupDoesNotEndTheClimb() {
        var trials = new AtomicInteger();

        assertThat(RateSearch.highestRate((rate, full) -> trials.incrementAndGet() != 2 && rate <= 31_000, 1_000, 20))
                .isGreaterThan(28_000);
    }

    @Test
    void aStoreThatIsAlwaysSlowHasNoRate() {
        assertThat(RateSearch.highestRate((rate, full) -> false, 5_000, 20)).isZero();
    }
}
