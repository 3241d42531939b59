package io.kestrel.lab.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The instruments must not flatter the store. */
class MeasureTest {
    private static final long MILLI = 1_000_000;

    private final Timeline timeline = new Timeline(sampled -> {});
    private final Meter meter = new Meter(timeline, new ProcessUse(Map::of), 2);

    @AfterEach
    void stopSampling() {
        timeline.close();
    }

    @Test
    void callsWithNoAnswerAreInfinitelySlow() {
        var waits = new Waits();
        waits.answered(2 * MILLI, 990);
        waits.neverAnswered(10);
        assertThat(waits.p99Ms()).isEqualTo(2);
        assertThat(waits.percentileMs(100)).isInfinite();

        waits.neverAnswered(1);
        assertThat(waits.p99Ms()).isInfinite();
    }

    @Test
    void aStalledPacerDropsNoArrivalAndKeepsTheirIntendedTimes() {
        var stalled = new CompletableFuture<Long>();
        var resumed = new CompletableFuture<Void>();
        Queue<Long> intended = new ConcurrentLinkedQueue<>();
        try (var pacer = new Pacer("test", new SplittableRandom(1))) {
            pacer.repeat(nanos -> 100_000, due -> {
                stalled.complete(due);
                resumed.join();
                intended.add(due);
            });
            Pacer.sleepUntil(stalled.join() + 100 * MILLI);
            resumed.complete(null);
        }

        assertThat(intended.stream()
                        .filter(due -> due - stalled.join() < 100 * MILLI)
                        .count())
                .isBetween(9_700L, 10_300L);
    }

    @Test
    void theAgendaGivesEachTaskOnceAndAsSoonAsItIsDue() {
        var random = new SplittableRandom(1);
        long now = Long.MAX_VALUE - 5_000 * MILLI;
        var timers = new TimerWheel(now);
        List<TimerWheel.Entry> waiting = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            waiting.add(new TimerWheel.Entry(now + random.nextLong(-10 * MILLI, 5_000 * MILLI), _ -> {}));
            timers.add(waiting.getLast());
            now += random.nextInt(1_000) == 0 ? 3_000 * MILLI : random.nextLong(MILLI);
            for (var due = timers.takeDue(now); due != null; due = timers.takeDue(now)) {
                assertThat(due.dueNanos - now).isNotPositive();
                assertThat(waiting.remove(due)).isTrue();
            }
            long then = now;
            assertThat(waiting.stream().filter(entry -> entry.dueNanos - then <= 0))
                    .isEmpty();
        }
    }

    @Test
    void aWaitRunsFromTheIntendedStartAndStaysWithItsPhase() {
        long intendedInWarmUp = System.nanoTime();
        Pacer.sleepUntil(intendedInWarmUp + 20 * MILLI);
        Phase warmUp = meter.endPhase();
        begin(intendedInWarmUp, false).committed(Step.SALE, 1, 0);
        Phase measured = meter.endPhase();

        assertThat(warmUp.bystanders().p99Ms()).isGreaterThanOrEqualTo(20);
        assertThat(measured.bystanders().count()).isZero();
    }

    @Test
    void aSlowSecondShowsInItsOwnP99() {
        var waits = new WaitsOverTime(0);
        for (long at = 0; at < 4_000; at++)
            waits.answered(at * MILLI, at >= 1_500 && at < 1_515 ? 200 * MILLI : 2 * MILLI);
        for (int i = 0; i < 20; i++) waits.neverAnswered(3_999 * MILLI);

        double[] seconds = waits.p99MsBySecond(0, 4_000 * MILLI);
        assertThat(seconds[0]).isBetween(2.0, 2.1);
        assertThat(seconds[1]).isBetween(200.0, 210.0);
        assertThat(seconds[3]).isInfinite();
        assertThat(waits.p99MsBySecond(1_520 * MILLI, 3_500 * MILLI)).containsExactly(seconds[0], seconds[0]);
    }

    @Test
    void onlyOtherFansHoldsDuringTheRushAreBystandersInIt() {
        long now = System.nanoTime();
        meter.rush(now, now + 10 * MILLI);
        Objects.requireNonNull(meter.beginHold(now, Audience.BYSTANDER)).declined(0);
        Objects.requireNonNull(meter.beginHold(now, Audience.CROWD)).declined(0);
        Objects.requireNonNull(meter.beginHold(now + 11 * MILLI, Audience.BYSTANDER))
                .declined(0);
        begin(now, false).committed(Step.RELEASE, 1, 0);

        assertThat(meter.endPhase().bystandersInRush().count()).isEqualTo(1);
    }

    @Test
    void aDeliveryAfterThePhaseHasEndedStillCountsForIt() {
        Phase phase = meter.endPhase();
        meter.delivered(3_600_000 * MILLI, 5);

        assertThat(phase.subscriberLag().count()).isEqualTo(5);
    }

    @Test
    void refusalsAreAnswersButNotCommits() {
        begin(System.nanoTime(), true).declined(3);
        Phase phase = meter.endPhase();

        assertThat(phase.hotRefusals().count()).isOne();
        assertThat(phase.committed()).isZero();
        assertThat(phase.unanswered()).isZero();
    }

    @Test
    void callsThatAreShedOrNeverEndCountAsUnanswered() {
        begin(System.nanoTime(), false);
        begin(System.nanoTime(), false);
        assertThat(meter.beginHold(System.nanoTime(), Audience.CROWD)).isNull();
        Phase phase = meter.endPhase();
        meter.awaitAnswers(phase, Duration.ZERO);

        assertThat(phase.unanswered()).isEqualTo(3);
        assertThat(phase.hotSales().p99Ms()).isInfinite();
        assertThat(phase.hotRefusals().p99Ms()).isInfinite();
    }

    @Test
    void aTimeToRetryIsCountedApartButIsStillInfinitelySlow() {
        begin(System.nanoTime(), false).refusedWithRetryTime("overloaded");
        begin(System.nanoTime(), false).unanswered("silence");
        Phase phase = meter.endPhase();

        assertThat(phase.refusedWithRetryTime()).isOne();
        assertThat(phase.unanswered()).isEqualTo(2);
        assertThat(phase.bystanders().percentileMs(1)).isInfinite();
    }

    @Test
    void aGapThatIsStillOpenCounts() {
        var gaps = new Gaps(0);
        gaps.committed(5 * MILLI);
        gaps.committed(305 * MILLI);

        assertThat(gaps.longestMs(310 * MILLI)).isEqualTo(300);
        assertThat(gaps.longestMs(1_305 * MILLI)).isEqualTo(1_000);
    }

    @Test
    void zipfHalvesFromTheFirstRankToTheSecond() {
        var zipf = new Zipf(3_000);
        var random = new SplittableRandom(1);
        int[] draws = new int[3_000];
        for (int i = 0; i < 1_000_000; i++) draws[zipf.next(random)]++;

        assertThat(draws[0]).isBetween(115_000, 118_000);
        assertThat(draws[1]).isBetween(57_000, 59_500);
        assertThat(draws[2_999]).isPositive();
    }

    private Meter.Call begin(long intendedNanos, boolean inCrowd) {
        return Objects.requireNonNull(
                inCrowd ? meter.beginHold(intendedNanos, Audience.CROWD) : meter.begin(intendedNanos));
    }
}
