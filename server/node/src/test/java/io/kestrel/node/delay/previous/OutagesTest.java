package io.kestrel.node.delay.previous;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutagesTest {
    private final Outages outages = Outages.of(100, 200).and(Outages.of(300, 350));

    @Test
    void aDelayGrowsByWhatWasNotMeasuredOfIt() {
        assertThat(outages.measuredDue(0, 100)).isEqualTo(100);
        assertThat(outages.measuredDue(90, 110)).isEqualTo(210);
        assertThat(outages.measuredDue(90, 210)).isEqualTo(360);
        assertThat(outages.measuredDue(150, 160)).isEqualTo(210);
        assertThat(outages.measuredDue(350, 360)).isEqualTo(360);
    }

    @Test
    void oneThatSeveralVotersTellOfCountsOnce() {
        assertThat(outages.and(Outages.of(95, 199)).and(outages).measuredDue(90, 110))
                .isEqualTo(215);
    }

    @Test
    void oneThatAWrongClockMadeEndsAtTheCorrection() {
        assertThat(Outages.of(100, 1_000_000).until(130).measuredDue(90, 110)).isEqualTo(140);
    }
}
