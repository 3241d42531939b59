package io.kestrel.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PagePaceTest {
    private static final long MIB = 1 << 20;
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private final PagePace pace = new PagePace(1, 0);

    @Test
    void aBurstLeavesAtOnceAndACrowdAtTheRate() {
        assertThat(pace.book(PagePace.BURST_BYTES, 0)).isZero();
        for (int page = 1; page <= 32; page++) assertThat(pace.book(MIB, 0)).isEqualTo(page * SECOND / 16);
        assertThat(pace.book(PagePace.FREE_BYTES, 0))
                .as("a small page passes the crowd")
                .isZero();
    }

    @Test
    void idleTimeIsNotSavedUpAndReadersWhoLeaveGiveTheirsBack() {
        long later = 3600 * SECOND;
        pace.book(PagePace.BURST_BYTES, later);
        for (int reader = 0; reader < 1000; reader++) {
            pace.book(MIB, later);
            pace.cancel(MIB);
        }
        assertThat(pace.book(MIB, later)).isEqualTo(later + SECOND / 16);
    }
}
