package io.kestrel.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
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
    void oneThatSeesToItsCallKeepsItsPlaceInTheLine() throws InterruptedException {
        List<ScanBudgets.Stream> crowd = streams(1, 3);
        crowd.getFirst().pay(PAGE_BYTES, 0);
        var goOn = new CompletableFuture<Void>();
        var firstIsIn = new CompletableFuture<Void>();
        var secondIsIn = new CompletableFuture<Void>();
        var secondGoesOn = new CompletableFuture<Void>();
        var thirdLooks = new Semaphore(0);
        Thread first = payOnAThread(() -> {
            firstIsIn.complete(null);
            goOn.join();
        });
        firstIsIn.join();
        Thread second = payOnAThread(() -> {
            secondIsIn.complete(null);
            secondGoesOn.join();
        });
        secondIsIn.join();
        Thread third = payOnAThread(thirdLooks::release);
        thirdLooks.acquire();

        goOn.complete(null);
        first.join();
        boolean thirdHasPassed = third.join(Duration.ofNanos(2 * ScanBudgets.LINE_NANOS));
        secondGoesOn.complete(null);
        second.join();
        third.join();

        assertThat(thirdHasPassed).isFalse();
    }

    private Thread payOnAThread(Runnable seeToItsCall) {
        ScanBudgets.Stream stream = budgets.open(1, seeToItsCall);
        return Thread.ofPlatform().daemon().start(() -> stream.pay(PAGE_BYTES, 0));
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
