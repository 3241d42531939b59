package io.kestrel.sequencer.turns;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.sequencer.PlainLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** Buyers who read, append on a plain condition and retry the moment they lose, in simulated milliseconds. */
class TurnsTest {
    private static final long MILLI = 1_000_000;
    private static final int ROUND_TRIP = 3;
    private static final Contest PROMO = Contest.over(new Query.Item(List.of("Used"), List.of("promo:X")));

    private record Buyer(int number, long client, long deadline) {}

    private record Attempt(Buyer buyer, long readAt, long arrives) {}

    private final PlainLog log = new PlainLog();
    private final ArrayDeque<Attempt> travelling = new ArrayDeque<>();
    private final Turns<Buyer> turns = new Turns<>(100_000, this::onConflictAnswered);
    private final List<Buyer> winners = new ArrayList<>();
    private long supply = Long.MAX_VALUE;
    private long now;
    private int open;
    private int attempts;
    private int answered;
    private int mostHeldAnsweredAtOnce;
    private long worstLateness = Long.MIN_VALUE;

    @Test
    void aCrowdWastesFewAttemptsAndWinsInOrderOfArrival() {
        arrive(2000, number -> number % 100, 60_000);

        runUntilAllAnswered();

        assertThat(winners).hasSize(2000);
        // Each has lost twice before the storm is evident. Without turns it would be 1,000 attempts a sale.
        assertThat(attempts / 2000.0).isLessThan(3.6);
        for (int place = 0; place < winners.size(); place++)
            assertThat(Math.abs(winners.get(place).number() - place)).isLessThan(10);
    }

    @Test
    void whenTheSupplyEndsTheRestHearItWithinSecondsButNotAllAtOnce() {
        supply = 100;
        arrive(20_000, number -> number % 400, 60_000);

        runUntilAllAnswered();

        assertThat(winners).hasSize(100);
        assertThat(now).isLessThan(100 * (ROUND_TRIP + 1) + 2_400);
        assertThat(mostHeldAnsweredAtOnce).isLessThan(40);
    }

    @Test
    void aGreedyClientDoesNotPushAModestOneToTheBack() {
        arrive(1000, number -> number < 999 ? 1 : 2, 60_000);

        runUntilAllAnswered();

        assertThat(winners.stream().map(Buyer::client).toList().indexOf(2L)).isLessThan(10);
    }

    @Test
    void everyHeldAnswerLeavesByItsDeadline() {
        arrive(5000, number -> number, 200);

        runUntilAllAnswered();

        assertThat(winners.size()).isBetween(10, 100);
        assertThat(worstLateness).isZero();
    }

    @Test
    void losersWhoDoNotComeBackAreNeverHeld() {
        List<Integer> answered = new ArrayList<>();
        Turns<Integer> calm = new Turns<>(100, answered::add);

        for (int loser = 0; loser < 1000; loser++)
            calm.onLoss(new Loss(PROMO, 1 + loser, loser), loser, Long.MAX_VALUE, loser, 0);

        assertThat(answered).hasSize(1000);
        assertThat(calm.isBusy()).isFalse();
    }

    @Test
    void beyondItsBoundTheQueueAnswersAtOnce() {
        List<Integer> answered = new ArrayList<>();
        Turns<Integer> small = new Turns<>(10, answered::add);
        small.onLoss(new Loss(PROMO, 1, 0), 0, Long.MAX_VALUE, 0, 0);

        for (int loser = 0; loser < 100; loser++)
            small.onLoss(new Loss(PROMO, 2, loser), loser, Long.MAX_VALUE, loser, 0);

        assertThat(small.queues()).containsExactly(Map.entry(PROMO, 10));
        assertThat(answered).hasSize(91);
    }

    @Test
    void theHottestTagStandsOutAmongAnyNumberOfColdOnes() {
        ConflictRates rates = new ConflictRates(0);
        for (int i = 0; i < 100_000; i++) {
            rates.record(
                    i % 10 == 0 ? PROMO : Contest.over(new Query.Item(List.of(), List.of("seat:" + i))), i * 10_000L);
        }

        Map<Contest, Double> perSecond = rates.perSecond(1000 * MILLI);

        assertThat(perSecond).hasSizeLessThanOrEqualTo(1024);
        assertThat(perSecond.get(PROMO)).isBetween(9800.0, 10_000.0);
        assertThat(rates.perSecond(20_000 * MILLI)).isEmpty();
    }

    private void arrive(int buyers, IntToLongFunction clientOf, long deadline) {
        open = buyers;
        for (int number = 0; number < buyers; number++)
            tryToBuy(new Buyer(number, clientOf.applyAsLong(number), deadline));
    }

    private void onConflictAnswered(Buyer buyer) {
        answered++;
        worstLateness = Math.max(worstLateness, now - buyer.deadline());
        tryToBuy(buyer);
    }

    private void tryToBuy(Buyer buyer) {
        if (log.head() >= supply || now + ROUND_TRIP > buyer.deadline()) open--;
        else travelling.add(new Attempt(buyer, log.head(), now + ROUND_TRIP));
    }

    private void runUntilAllAnswered() {
        while (open > 0) {
            now++;
            while (travelling.peek() instanceof Attempt next && next.arrives() <= now) sequence(travelling.remove());
            answered = 0;
            turns.tick(log.asOf(log.head()), now * MILLI);
            mostHeldAnsweredAtOnce = Math.max(mostHeldAnsweredAtOnce, answered);
        }
    }

    private void sequence(Attempt attempt) {
        attempts++;
        Buyer buyer = attempt.buyer();
        if (attempt.readAt() == log.head()) {
            log.add(Append.of(Event.of("Used", "promo:X")));
            winners.add(buyer);
            open--;
        } else {
            turns.onLoss(
                    new Loss(PROMO, log.head(), buyer.number()),
                    buyer.client(),
                    buyer.deadline() * MILLI,
                    buyer,
                    now * MILLI);
        }
    }
}
