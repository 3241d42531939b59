package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Read;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On a clock of its own. */
class ThrottleTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Deque<Call<?>> sent = new ArrayDeque<>();
    private final Deque<Call<?>> refused = new ArrayDeque<>();
    private Throttle throttle = new Throttle(sent::add, refused::add);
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
    void aLongBacklogThatKeepsGrowingLosesItsOldestUnsent() {
        congest();
        offer(100);
        pass(600);
        assertThat(refused).isEmpty();

        offer(5_000);
        pass(10);
        assertThat(refused).hasSize(100 - sent.size() + 1).doesNotContainAnyElementsOf(sent);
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

    @Test
    void withoutSheddingEveryCallGetsItsTurn() {
        throttle = new Throttle(sent::add, null);
        congest();
        for (int interval = 0; interval < 5; interval++) {
            offer(1_000);
            pass(500);
        }
        int answered = 0;
        for (int interval = 0; interval < 25; interval++) answered += answerAllAfter(1);
        assertThat(answered).isEqualTo(5_000);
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
