package io.kestrel.lab.bench.onsale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BestRateTest {
    @Test
    void neitherOneStallNorTheCollapseLowersIt() {
        double[] rates = BestRate.rates(120_000, 500_000);
        List<Double> offered = new ArrayList<>();

        double best = BestRate.climb(rates, rate -> {
            offered.add(rate);
            return rate == rates[1] || rate > rates[5] ? 100_000 : rate;
        });

        assertThat(best).isEqualTo(rates[5]);
        assertThat(offered).as("it stops after the second miss in a row").hasSize(8);
    }
}
