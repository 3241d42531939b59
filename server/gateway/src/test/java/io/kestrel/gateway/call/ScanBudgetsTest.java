package io.kestrel.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScanBudgetsTest {
    private static final int CORES = 4;
    private static final long PAGE_BYTES = 1_000_000;

    private double share = 0.25;
    private long nowNanos;
    private final ScanBudgets budgets = new ScanBudgets(CORES, () -> share, () -> nowNanos, nanos -> nowNanos += nanos);

    private List<ScanBudgets.Stream> streams(long token, int count) {
        return Stream.generate(() -> budgets.open(token, () -> {})).limit(count).toList();
    }

    private long millisForARound(List<ScanBudgets.Stream> streams, long bytes, long searchMillis) {
        long beganNanos = nowNanos;
        streams.forEach(stream -> stream.pay(bytes, TimeUnit.MILLISECONDS.toNanos(searchMillis)));
        return TimeUnit.NANOSECONDS.toMillis(nowNanos - beganNanos);
    }

    @Test
    void aCrowdPaysForItsBytesAndForItsSearches() {
        List<ScanBudgets.Stream> crowd = streams(1, 11);
        assertThat(millisForARound(crowd, PAGE_BYTES, 0)).isEqualTo(10 * 16);
        nowNanos += TimeUnit.HOURS.toNanos(1);
        assertThat(millisForARound(crowd, 0, 50)).isEqualTo(10 * 50);
    }

    @Test
    void nobodyWaitsWhileBuyersDoNot() {
        share = 1;
        assertThat(millisForARound(streams(1, 100), PAGE_BYTES, 50)).isZero();
    }

    @Test
    void anotherTokensFewScansDoNotWaitAndNeitherDoTheLastOfACrowd() {
        List<ScanBudgets.Stream> crowd = streams(1, 30);
        assertThat(millisForARound(crowd, PAGE_BYTES, 50)).isPositive();
        assertThat(millisForARound(streams(2, 2), PAGE_BYTES, 50)).isZero();

        crowd.subList(2, 30).forEach(ScanBudgets.Stream::close);
        assertThat(millisForARound(crowd.subList(0, 2), PAGE_BYTES, 50)).isZero();
    }

    @Test
    void inAnyCrowdEachGetsAPageWithinItsClientsTimeout() {
        assertThat(millisForARound(streams(1, 4000), PAGE_BYTES, 50)).isBetween(2900L, 3010L);
    }

    @Test
    void oneWhoseCallEndsLeavesTheLine() {
        List<ScanBudgets.Stream> crowd = streams(1, 3);
        crowd.getFirst().pay(PAGE_BYTES, 0);
        ScanBudgets.Stream gone = budgets.open(1, () -> {
            throw new IllegalStateException("cancelled");
        });
        assertThatThrownBy(() -> gone.pay(PAGE_BYTES, 0)).hasMessage("cancelled");
        assertThat(millisForARound(crowd, PAGE_BYTES, 0)).isEqualTo(2 * 16);
    }
}
