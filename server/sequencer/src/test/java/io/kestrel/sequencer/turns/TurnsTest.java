package io.kestrel.sequencer.turns;

import static io.kestrel.sequencer.Groups.flat;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Buyers who read, append on a plain condition and retry the moment they lose, in simulated milliseconds. */
class TurnsTest {
    private static final long MILLI = 1_000_000;
    private static final int ROUND_TRIP = 3;
    private static final Contest PROMO = Contest.over(new Query.Item(List.of("Used"), List.of("promo:X")));

    /** @param again whether it competes again after each win */
    private record Buyer(int number, long client, long subject, long deadline, int roundTrip, boolean again) {}

    private record Step(long at, long order, Runnable work) {}

    private final PriorityQueue<Step> future =
            new PriorityQueue<>(Comparator.comparingLong(Step::at).thenComparingLong(Step::order));
    private final Turns<Buyer> turns = new Turns<>(100_000, this::onConflictAnswered);
    private final List<Buyer> winners = new ArrayList<>();
    private long supply = Long.MAX_VALUE;
    private long head;
    private long steps;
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

    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "8, false", "8, true"})
    void workersWhoKeepCompetingWinWithinAFactorOfTwo(int workers, boolean sameTags) {
        Map<Integer, Long> wins = compete(workers, sameTags, worker -> 2 + worker);

        assertThat(wins).hasSize(workers);
        assertThat(2 * Collections.min(wins.values())).isGreaterThanOrEqualTo(Collections.max(wins.values()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDistantWorkerWinsEveryOtherAttemptAgainstANearOne(boolean sameTags) {
        Map<Integer, Long> wins = compete(2, sameTags, worker -> worker == 0 ? 1 : 50);

        assertThat(wins.get(1)).isGreaterThan(20_000 / 50 / 2 * 9 / 10);
    }

    @Test
    void aTurnIsNotSpentWaitingForTheSameClientsDeferredAttempt() {
        Turns<Integer> line = new Turns<>(100, _ -> {});
        List<String> proceeded = new ArrayList<>();
        Sender loser = new Sender(7, 1);
        line.onLoss(new Loss(PROMO, 1, loser), null, Long.MAX_VALUE, 1, 0);
        line.onLoss(new Loss(PROMO, 2, loser), null, Long.MAX_VALUE, 2, 0);

        line.onAttempt(new Attempt(PROMO, new Sender(9, 3), () -> proceeded.add("another's")), 0);
        var earlier = new Attempt(PROMO, new Sender(8, 2), () -> proceeded.add("earlier"));
        line.onAttempt(earlier, 0);
        assertThat(proceeded).isEmpty();
        line.onAwaited(earlier, 0);
        line.onAwaited(earlier, 0);
        assertThat(proceeded).containsExactly("earlier");
        line.onAttempt(new Attempt(PROMO, new Sender(8, 1), () -> proceeded.add("retry")), 0);

        assertThat(proceeded).containsExactly("earlier", "retry");
    }

    @Test
    void aLoserIsNotTakenForOneOnAnotherTagWithTheSameHashCode() {
        List<Integer> answered = new ArrayList<>();
        Turns<Integer> calm = new Turns<>(100, answered::add);

        for (int loser = 0; loser < 100; loser++) {
            String tag = loser % 2 == 0 ? "name:Aa" : "name:BB";
            Contest contest = Contest.over(new Query.Item(List.of(), List.of(tag)));
            Loss loss = new Loss(contest, 1 + loser % 2, Sender.of(7, flat(Append.of(Event.of("Claimed", tag))), 0));
            calm.onLoss(loss, null, Long.MAX_VALUE, loser, 0);
        }

        assertThat(answered).hasSize(100);
        assertThat(calm.hot()).isEmpty();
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
            calm.onLoss(new Loss(PROMO, 1 + loser, new Sender(loser, loser)), null, Long.MAX_VALUE, loser, 0);

        assertThat(answered).hasSize(1000);
        assertThat(calm.hot()).isEmpty();
    }

    @Test
    void beyondItsBoundTheQueueAnswersAtOnce() {
        List<Integer> answered = new ArrayList<>();
        Turns<Integer> small = new Turns<>(10, answered::add);
        small.onLoss(new Loss(PROMO, 1, new Sender(0, 0)), null, Long.MAX_VALUE, 0, 0);

        for (int loser = 0; loser < 100; loser++)
            small.onLoss(new Loss(PROMO, 2, new Sender(loser, loser)), null, Long.MAX_VALUE, loser, 0);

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

    /** Each worker's wins in 20 s. */
    private Map<Integer, Long> compete(int workers, boolean sameTags, IntUnaryOperator roundTripOf) {
        open = workers;
        for (int i = 0; i < workers; i++)
            tryToBuy(new Buyer(i, i, sameTags ? 0 : i, 20_000, roundTripOf.applyAsInt(i), true));
        runUntilAllAnswered();
        return winners.stream().collect(Collectors.groupingBy(Buyer::number, Collectors.counting()));
    }

    private void arrive(int buyers, IntToLongFunction clientOf, long deadline) {
        open = buyers;
        for (int number = 0; number < buyers; number++)
            tryToBuy(new Buyer(number, clientOf.applyAsLong(number), number, deadline, ROUND_TRIP, false));
    }

    private void onConflictAnswered(Buyer buyer) {
        answered++;
        worstLateness = Math.max(worstLateness, now - buyer.deadline());
        tryToBuy(buyer);
    }

    private void tryToBuy(Buyer buyer) {
        long readAt = head;
        if (head >= supply || now + buyer.roundTrip() > buyer.deadline()) open--;
        else at(now + buyer.roundTrip(), () -> reachLeader(buyer, readAt));
    }

    private void reachLeader(Buyer buyer, long readAt) {
        Attempt[] attempt = new Attempt[1];
        Runnable proceed = () -> at(now, () -> judge(buyer, readAt, attempt[0]));
        attempt[0] = new Attempt(PROMO, new Sender(buyer.client(), buyer.subject()), proceed);
        turns.onAttempt(attempt[0], now * MILLI);
    }

    private void at(long time, Runnable work) {
        future.add(new Step(time, steps++, work));
    }

    private void runUntilAllAnswered() {
        while (open > 0) {
            now++;
            while (future.peek() instanceof Step next && next.at() <= now)
                future.remove().work().run();
            answered = 0;
            turns.tick(now * MILLI);
            mostHeldAnsweredAtOnce = Math.max(mostHeldAnsweredAtOnce, answered);
            while (future.peek() instanceof Step next && next.at() <= now)
                future.remove().work().run();
        }
    }

    private void judge(Buyer buyer, long readAt, Attempt attempt) {
        attempts++;
        if (readAt != head) {
            Loss loss = new Loss(PROMO, head, attempt.sender);
            turns.onLoss(loss, attempt, buyer.deadline() * MILLI, buyer, now * MILLI);
            return;
        }
        head++;
        winners.add(buyer);
        turns.onJudged(attempt, true, now * MILLI);
        if (buyer.again()) tryToBuy(buyer);
        else open--;
    }
}
