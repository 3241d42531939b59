package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OwnLoadTest {
    private static final long QUARTER_NANOS = 250_000_000;

    private long nowNanos;
    private long cpuNanos;
    private final OwnLoad load = new OwnLoad(2, () -> cpuNanos);

    /** The figures are a fault run's leader's, before and while it was stopped for 278 ms of every 378. */
    @Test
    void aProcessThatHasMoreCoresThanItWasToldIsNotBusyOnceItIsKeptFromThem() {
        assertThat(isBusyAfter(40, 3.6)).isTrue();
        assertThat(isBusyAfter(12, 1.8)).isFalse();
        assertThat(isBusyAfter(12, 3.6)).isTrue();
    }

    @Test
    void oneThatFillsMostOfItsQuotaStaysBusy() {
        assertThat(isBusyAfter(40, 2)).isTrue();
        assertThat(isBusyAfter(40, 1.3)).isTrue();
        assertThat(isBusyAfter(40, 1.1)).isFalse();
    }

    @Test
    void aBurstAtTheStartShowsNoMoreCores() {
        assertThat(isBusyAfter(2, 4)).isTrue();
        assertThat(isBusyAfter(40, 1.3)).isTrue();
    }

    private boolean isBusyAfter(int quarterSeconds, double cores) {
        boolean isBusy = false;
        for (int i = 0; i < quarterSeconds; i++) {
            nowNanos += QUARTER_NANOS;
            cpuNanos += (long) (cores * QUARTER_NANOS);
            isBusy = load.isBusy(nowNanos);
        }
        return isBusy;
    }
}
