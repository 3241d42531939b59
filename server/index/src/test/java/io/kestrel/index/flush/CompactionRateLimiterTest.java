package io.kestrel.index.flush;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CompactionRateLimiterTest {
    private static final long MINUTE = Duration.ofMinutes(1).toNanos();

    private final CompactionRateLimiter pace = new CompactionRateLimiter(100, 0);

    @Test
    void tricklesWhileMemtablesKeepFilling() {
        assertThat(pace.bytesPerSecond(25, MINUTE)).isEqualTo(800);
        pace.onFullMemtable(MINUTE);
        assertThat(pace.bytesPerSecond(25, MINUTE + 1)).isEqualTo(100);
    }

    @Test
    void isAtItsFastestBeforeFlushesHaveToGiveWay() {
        assertThat(pace.bytesPerSecond(50, 0)).isEqualTo(400);
        assertThat(pace.bytesPerSecond(CompactionRateLimiter.MOST_FILES - 5, 0)).isEqualTo(3200);
        assertThat(pace.bytesPerSecond(Integer.MAX_VALUE, 0)).isEqualTo(3200);
    }
}
