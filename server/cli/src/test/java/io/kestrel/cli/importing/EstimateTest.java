package io.kestrel.cli.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EstimateTest {
    private final Estimate estimate = new Estimate();

    @Test
    void theRestIsEstimatedAtThePaceOfThePresentStep() {
        estimate.note(at(0, "comparing", 0, 0));
        estimate.note(at(10, "importing", 5_000_000, 0.5));

        assertThat(estimate.describe(at(110, "importing", 6_250_000, 0.625)))
                .isEqualTo("importing: position 6,250,000, 12,500 events/s, 62%, about 5 min left");
    }

    @Test
    void aSourceOfUnknownLengthGetsNoEstimate() {
        estimate.note(at(0, "importing", 1000, Double.NaN));

        assertThat(estimate.describe(at(5, "importing", 6000, Double.NaN)))
                .isEqualTo("importing: position 6,000, 1,000 events/s");
    }

    private static Estimate.Report at(long seconds, String doing, long position, double share) {
        return new Estimate.Report(doing, position, share, TimeUnit.SECONDS.toNanos(seconds));
    }
}
