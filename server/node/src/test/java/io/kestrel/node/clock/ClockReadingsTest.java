package io.kestrel.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClockReadingsTest {
    private static final long NOON = TimeUnit.HOURS.toMillis(12);
    private static final long HOUR = TimeUnit.HOURS.toMillis(1);

    private long loggedMillis;
    private final ClockReadings readings = new ClockReadings(() -> loggedMillis);

    @Test
    void aClockThatIsNearTheOthersIsUsedAsItIs() {
        readings.add("n2", NOON, 0);
        readings.add("n3", NOON, 0);

        assertThat(readings.correct(NOON + 1000, 0)).isEqualTo(NOON + 1000);
        assertThat(readings.correct(NOON + 1001, 0)).isEqualTo(NOON);
        assertThat(readings.correct(NOON - 1001, 0)).isEqualTo(NOON);
    }

    @Test
    void noMinorityMovesTheTime() {
        readings.add("n2", NOON, 0);
        readings.add("n3", NOON, 0);
        for (long wrong : List.of(NOON - HOUR, NOON + HOUR)) {
            readings.add("n4", wrong, 0);
            assertThat(readings.correct(NOON, 0)).isEqualTo(NOON);
            readings.add("n5", NOON, 0);
            assertThat(readings.correct(wrong, 0)).isEqualTo(NOON);
        }
    }

    @Test
    void ofTwoClocksTheEarlierCounts() {
        readings.add("n2", NOON, 0);

        assertThat(readings.correct(NOON + HOUR, 0)).isEqualTo(NOON);
        assertThat(readings.correct(NOON - HOUR, 0)).isEqualTo(NOON - HOUR);
    }

    @Test
    void unlessTheLogShowsThatItIsWrong() {
        loggedMillis = NOON - 5;
        readings.add("n2", NOON - HOUR, 0);
        assertThat(readings.correct(NOON, 0)).isEqualTo(NOON);

        readings.add("n2", NOON - 10_000, 0);
        assertThat(readings.correct(NOON + HOUR, 0)).isEqualTo(NOON - 10_000);
    }

    @Test
    void aReadingMovesOnUntilItsVoterIsRemoved() {
        readings.add("n2", NOON, 0);
        long later = TimeUnit.HOURS.toNanos(1);
        assertThat(readings.correct(NOON + 5 * HOUR, later)).isEqualTo(NOON + HOUR);

        readings.keepOnly(List.of());
        assertThat(readings.correct(NOON + 5 * HOUR, later)).isEqualTo(NOON + 5 * HOUR);
    }
}
