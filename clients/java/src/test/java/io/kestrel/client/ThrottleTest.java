package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Read;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On a clock of its own. */
class ThrottleTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int CAPACITY = Throttle.LEAST_LIMIT;

    private final Deque<Call<?>> sent = new ArrayDeque<>();
    private final Deque<Call<?>> refused = new ArrayDeque<>();
    private Throttle throttle = new Throttle(sent::add, refused::add, true);
    private long nowNanos;

    @BeforeEach
    void learnTheDistance() {
        offer(1);
        answerAllAfter(1);
    }

    @Test
    void anOutageSetsNoLimit() {
        offer(5_000);
        pass(2_000);

        offer(5_000);
        assertThat(sent).hasSize(10_000);
    }

    @Test
    void aClusterThatHasMovedAwayIsNotTakenForBusyForEver() {
        for (int round = 0; round < 200; round++) {
            offer(10);
            answerAllAfter(200);
        }
        offer(500);
        assertThat(sent).hasSize(500);
    }

    @Test
    void behindAStandingQueueNewCallsWaitButBegunWorkGoesOn() {
        congest();
        offer(100);
        assertThat(sent).hasSize(Throttle.LEAST_LIMIT);

        Call<?> begun = call();
        begun.finishesEarlierWork = true;
        throttle.offer(begun, nowNanos);
        assertThat(sent.getLast()).isSameAs(begun);
    }

    @Test
    void aLastingOverloadIsRefusedAndLeavesLittleToClear() {
        congest();
        assertThat(run(3 * CAPACITY, 9)).as("it could still be a burst").isZero();
        run(3 * CAPACITY, 50);

        assertThat(run(3 * CAPACITY, 50)).isCloseTo(2 * CAPACITY * 50, withinPercentage(5));

        run(0, 3);
        assertThat(sent).isEmpty();
        run(1, 25);
        assertThat(run(20 * CAPACITY, 1)).as("a later burst").isZero();
    }

    @Test
    void aBurstOrASlightExcessIsNotRefused() {
        congest();
        assertThat(run(2 * CAPACITY, 10) + run(CAPACITY / 2, 30)).isZero();
        assertThat(run(CAPACITY + 3, 200)).isZero();
        assertThat(refused).isEmpty();
    }

    @Test
    void aSlightExcessIsRefusedInTheEndBeforeAnyCallRunsOutOfTime() {
        congest();
        assertThat(run(CAPACITY + 3, 2_000)).isPositive();
        assertThat(refused).isEmpty();
    }

    @Test
    void theBacklogOfAnOutageIsNotRefused() {
        congest();
        for (int interval = 0; interval < 20; interval++) {
            offer(CAPACITY / 2);
            pass(100);
        }
        assertThat(run(CAPACITY / 2, 50)).isZero();
    }

    @Test
    void aNewLeaderMayBeSlowForAFewSeconds() {
        congest();
        throttle.onLeaderReplaced(nowNanos);
        assertThat(run(2 * CAPACITY, 25) + run(CAPACITY / 2, 60)).isZero();
    }

    @Test
    void aPauseOfTheClientItselfExcusesNoOverload() {
        congest();
        offer(1);
        pass(2_000);

        assertThat(run(3 * CAPACITY, 30)).isPositive();
    }

    @Test
    void refusalsEndWithTheOverloadThoughItsBacklogIsStillThere() {
        congest();
        run(2 * CAPACITY, 22);
        assertThat(run(CAPACITY, 15)).isPositive();

        assertThat(run(CAPACITY, 50)).isZero();
    }

    @Test
    void aBusyClientSoonRegainsItsRateThoughAnswersAreNotAtTheirQuickest() {
        congest();
        offer(50_000);

        for (int interval = 0; interval < 15; interval++) answerAllAfter(30);

        assertThat(sent).hasSizeGreaterThan(1_000);
    }

    @Test
    void aShortButHeavyOverloadLosesItsBacklogToo() {
        congest();
        run(3 * CAPACITY, 32);
        assertThat(refused).isNotEmpty().doesNotContainAnyElementsOf(sent);

        run(0, 5);

        assertThat(sent).isEmpty();
    }

    @Test
    void withoutSheddingEveryCallGetsItsTurn() {
        throttle = new Throttle(sent::add, refused::add, false);
        congest();

        assertThat(run(3 * CAPACITY, 30) + run(0, 70)).isZero();

        assertThat(refused).isEmpty();
        assertThat(sent).isEmpty();
    }

    @Test
    void aCallWhoseTimeIsNearlyUpIsNotSent() {
        congest();
        offer(100);
        answerAllAfter(9_950);

        assertThat(sent).isEmpty();
        assertThat(refused).hasSize(100 - Throttle.LEAST_LIMIT);
    }

    @Test
    void appendsThatOthersHavePassedGiveUpTheirPlaces() {
        for (int i = 0; i < 200; i++) throttle.offer(append(), nowNanos);
        sent.clear();
        congest();
        throttle.offer(append(), nowNanos);
        pass(100);
        answerAllAfter(30);

        offer(100);

        assertThat(sent).hasSize(100);
    }

    @Test
    void aBurstIsServedWholeAndTheLimitIsLiftedAfterwards() {
        congest();
        offer(5_000);
        pass(100);
        pass(1_000);
        int answered = 0;
        for (int interval = 0; interval < 25; interval++) answered += answerAllAfter(1);
        assertThat(answered).isEqualTo(5_000);

        offer(50_000);
        assertThat(sent).hasSize(50_000);
    }

    @Test
    void callsThatAreHeldForTheirTurnDoNotBlockTheRest() {
        congest();
        offer(Throttle.LEAST_LIMIT + 10);
        sent.clear();

        pass(100);
        assertThat(answerAllAfter(1)).isEqualTo(1);
        assertThat(sent).hasSize(9);
    }

    /** The cluster answers all that was sent once an interval, slowly enough to keep the limit down. Returns refusals. */
    private int run(int perInterval, int intervals) {
        int refusals = 0;
        for (int interval = 0; interval < intervals; interval++) {
            for (int i = 0; i < perInterval; i++) {
                if (throttle.refusesNewCall()) refusals++;
                else offer(1);
            }
            for (Call<?> call : sent) call.sinceNanos -= Duration.ofMillis(400).toNanos();
            answerAllAfter(100);
        }
        return refusals;
    }

    private Call<?> append() {
        return new AppendCall(Group.of(Append.of(Event.of("Sold"))), nowNanos + TIMEOUT.toNanos());
    }

    private void congest() {
        offer(1);
        answerAllAfter(500);
    }

    private void offer(int calls) {
        for (int i = 0; i < calls; i++) throttle.offer(call(), nowNanos);
    }

    private int answerAllAfter(int millis) {
        int answered = sent.size();
        nowNanos += Duration.ofMillis(millis).toNanos();
        for (Call<?> call : sent) {
            throttle.sample(call, nowNanos);
            throttle.ended(call);
        }
        sent.clear();
        throttle.adjust(nowNanos);
        return answered;
    }

    private void pass(int millis) {
        nowNanos += Duration.ofMillis(millis).toNanos();
        throttle.adjust(nowNanos);
    }

    private Call<?> call() {
        return ReadCall.of(Read.of(), nowNanos + TIMEOUT.toNanos());
    }
}
