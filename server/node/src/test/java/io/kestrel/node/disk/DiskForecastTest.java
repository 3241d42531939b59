package io.kestrel.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.api.Administration.DiskSpace;
import java.time.Duration;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class DiskForecastTest {
    private static final long GB = 1_000_000_000;

    private final DiskForecast forecast = new DiskForecast();
    private long seconds;

    @Test
    void blocksThatAreReservedForOthersDoNotMakeAHalfEmptyDiskLookFull() {
        DiskSpace space = DiskSpace.of(24 * GB, 232 * GB, 252 * GB);
        forecast.add(0, space.freeBytes(), space.totalBytes());
        assertThat(space.totalBytes()).isEqualTo(44 * GB);
        assertThat(forecast.isShortOfSpace()).isFalse();

        space = DiskSpace.of(4 * GB, 212 * GB, 252 * GB);
        forecast.add(1, space.freeBytes(), space.totalBytes());
        assertThat(forecast.isShortOfSpace()).isTrue();
    }

    @Test
    void aSteadyFallIsExtendedToZeroAndWarnedOfOnceItHasLasted() {
        LongUnaryOperator falling = second -> 1000 * GB - second * GB / 10;
        watch(50, falling);
        assertThat(forecast.fullIn()).isEmpty();

        watch(550, falling);
        assertThat(forecast.fullIn()).contains(Duration.ofSeconds(9400));
        assertThat(forecast.warning()).isEmpty();

        watch(400, falling);
        assertThat(forecast.warning().orElseThrow()).contains("full in about 2 h 30 min");
        assertThat(forecast.details()).containsEntry("fullInSeconds", 9000L);
    }

    @Test
    void aRushIsForgottenAnHourAfterItsEnd() {
        watch(1000, second -> 1000 * GB - second * GB / 10);
        watch(3600, _ -> 900 * GB);
        assertThat(forecast.fullIn()).isEmpty();
        assertThat(forecast.warning()).isEmpty();
        assertThat(forecast.details()).doesNotContainKey("fullInSeconds");
    }

    @Test
    void compactionsThatBorrowSpaceRaiseNoWarning() {
        watch(3590, second -> 1000 * GB - (second % 300) * GB / 3);
        assertThat(forecast.warning()).isEmpty();
    }

    @Test
    void lessThanATenthFreeIsShort() {
        assertThat(forecast.isShortOfSpace()).isFalse();
        watch(10, _ -> 201 * GB);
        assertThat(forecast.isShortOfSpace()).isFalse();
        watch(10, _ -> 199 * GB);
        assertThat(forecast.isShortOfSpace()).isTrue();
    }

    private void watch(long forSeconds, LongUnaryOperator freeAt) {
        for (long end = seconds + forSeconds; seconds < end; ) {
            seconds += 10;
            forecast.add(Duration.ofSeconds(seconds).toNanos(), freeAt.applyAsLong(seconds), 2000 * GB);
        }
    }
}
