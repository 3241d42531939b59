package io.kestrel.sequencer.turns;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One line, step by step. Each scenario begins as Ada has lost twice, and been given the first turn. Buyers whose names begin
 * with the same word share a client.
 */
class LineTest {
    private static final long MILLI = 1_000_000;
    private static final long START = 77_000 * MILLI;
    private static final int MINUTE = 60_000;
    private static final Contest PROMO = contest("promo:X");

    private final List<String> answered = new ArrayList<>();
    private final List<Long> answeredAtMillis = new ArrayList<>();
    private final List<String> letThrough = new ArrayList<>();
    private final Map<String, Attempt> attempts = new HashMap<>();
    private final Turns<String> turns = new Turns<>(10_000, this::onAnswered);
    private long now = START;
    private long head = 1;

    @BeforeEach
    void adaLosesTwice() {
        lose("ada");
        head++;
        lose("ada");
        assertThat(turns.hot()).containsExactly(PROMO);
        assertAnswered("ada", "ada");
        answeredAtMillis.clear();
    }

    @Test
    void aWinPassesTheTurnOnAtOnceAndNewcomersAreJudgedBetweenTurns() {
        lose("bob", "cy");
        attempt("dan", "ada");
        assertLetThrough("ada");

        win("ada");
        assertLetThrough("dan");
        assertAnswered("bob");

        attempt("eve");
        pass(7);
        assertLetThrough();
        pass(1);
        assertLetThrough("eve");
    }

    @Test
    void aNewcomerWhoLosesDoesNotEndAnothersTurn() {
        lose("bob", "cy");
        attempt("dan", "ada");
        win("ada");

        lose("dan");

        assertAnswered("bob");
    }

    @Test
    void whoeverIsBeatenInTheirOwnTurnKeepsTheirPlace() {
        lose("bob");
        attempt("dan", "ada");
        head++;

        lose("ada");

        assertAnswered("ada");
        assertLetThrough("ada", "dan");
    }

    @Test
    void whoeverRetriesWithoutReadingAgainGoesToTheBack() {
        lose("bob");
        attempt("ada");

        lose("ada");

        assertAnswered("bob");
    }

    @Test
    void aRetryHasAQuarterOfASecondToBeJudgedAndALaterVerdictEndsNoTurn() {
        lose("bob", "cy");
        attempt("ada");

        pass(249);
        assertAnswered();
        pass(1);
        assertAnswered("bob");

        fail("ada");
        assertAnswered();
    }

    @Test
    void whileNobodyComesBackTheRoundsGrowFastButLeaveAtASteadyPace() {
        loseInACrowd(1000);

        pass(23);
        assertThat(answeredAtMillis).containsExactly(8L, 8L, 16L, 16L, 16L, 16L, 16L, 16L, 16L, 16L);

        pass(20);
        assertThat(answered).hasSizeBetween(380, 440);
    }

    @Test
    void aWinInALargeRoundBeginsTheNextAtOnce() {
        loseInACrowd(12);
        pass(9);
        assertAnswered("fan0", "fan1");

        attempt("fan0");
        win("fan0");

        assertAnswered("fan2", "fan3");
    }

    @Test
    void aLargeRoundThatNobodyWinsLastsUntilItsLastTurnIsOver() {
        lose("bob", "cy", "dan");
        pass(8);
        assertAnswered("bob", "cy");
        attempt("bob", "cy");

        fail("bob");
        assertAnswered();

        fail("cy");
        assertAnswered("dan");
    }

    @Test
    void roundsStayLargeUntilARetryLoses() {
        loseInACrowd(12);
        pass(8);
        assertAnswered("fan0", "fan1");

        attempt("dan", "fan0");
        win("fan0");
        lose("dan");
        attempt("fan2");
        win("fan2");
        pass(4);
        assertAnswered("fan2", "fan3", "fan4", "fan5");

        attempt("fan4", "fan5");
        lose("fan4", "fan5");
        pass(4);
        assertAnswered("fan4");
    }

    @Test
    void oneWhoComesBackLateIsJudgedAtOnceButDoesNotProlongTheRound() {
        lose("bob", "cy", "dan");
        pass(8);
        assertAnswered("bob", "cy");

        attempt("ada");
        assertLetThrough("ada");

        pass(8);
        assertAnswered("dan");
    }

    @Test
    void withNobodyInLineNewcomersWaitOnlyForThoseWhoAreBeingJudged() {
        attempt("dan", "eve", "ada");
        win("ada");
        attempt("fay");

        fail("dan");
        assertLetThrough("ada", "dan", "eve");

        fail("eve");
        assertLetThrough("fay");
    }

    @Test
    void newcomersWaitAQuarterOfASecondAtMostForAVerdictThatDoesNotCome() {
        attempt("dan", "ada");
        pass(5);
        win("ada");
        attempt("eve");

        pass(249);
        assertLetThrough("ada", "dan");
        pass(1);
        assertLetThrough("eve");

        attempt("fay");
        fail("dan");
        assertLetThrough();
    }

    @Test
    void aNewcomersWinEndsTheRoundAndDoesNotEnlargeTheNext() {
        attempt("dan", "eve", "ada");
        win("ada");
        attempt("fay");

        win("dan");
        assertLetThrough("ada", "dan", "eve", "fay");

        lose("eve", "fay");
        assertAnswered("eve");
    }

    @Test
    void aNewcomerToAnEmptyLineHasTheTurnAndKeepsItForOneRetry() {
        adaWins();
        attempt("dan", "eve");
        assertLetThrough("dan");

        lose("dan");

        assertAnswered("dan");
        assertLetThrough();
    }

    @Test
    void aNewcomerToALongIdleLineHasTheTurnToo() {
        adaWins();
        pass(300);

        attempt("dan");
        lose("bob");

        assertLetThrough("dan");
        assertAnswered();
    }

    @Test
    void aNewcomersSlowLossStillEarnsTheRetryIfItComesBeforeTheTick() {
        adaWins();
        attempt("dan", "eve");
        now += 250 * MILLI;

        lose("dan");

        assertAnswered("dan");
        assertLetThrough("dan");
    }

    @Test
    void aNewcomersTurnEndsIfItWinsOrFailsWithNobodyInLine() {
        adaWins();
        attempt("dan", "eve", "fay");
        fail("dan");
        assertLetThrough("dan", "eve", "fay");
        fail("eve");
        fail("fay");

        attempt("gus", "hal");
        lose("bob");
        win("gus");
        assertLetThrough("gus", "hal");
    }

    @Test
    void answersLeaveInOrderOfDeadlineAndThoseWhoLeftAreGivenNoTurn() {
        loseWithin(5, "bob");
        loseWithin(3, "cy");
        loseWithin(4, "dan");
        lose("eve", "fay");

        pass(5);
        assertAnswered("cy", "dan", "bob");

        adaWins();
        assertAnswered("eve");

        attempt("cy");
        fail("cy");
        assertAnswered();
    }

    @Test
    void aClientThatComesLateTakesItsTurnWithTheOthersAndNotBeforeThem() {
        lose("shop 1", "shop 2", "shop 3", "shop 4");
        adaWins();
        winInTurn("shop 1");

        lose("bob");

        winInTurn("shop 2", "shop 3", "bob", "shop 4");
    }

    @Test
    void onceThousandsHaveLeftOnlyThoseWhoStillWaitCountAgainstTheirClient() {
        lose("shop 1", "shop 2");
        for (int i = 0; i < 3; i++) loseWithin(1, "kiosk " + i);
        for (int i = 0; i < 2000; i++) loseWithin(1, "fan" + i);
        pass(1);
        answered.clear();
        attempt("ada");
        fail("ada");

        lose("shop 3", "kiosk 3");

        winInTurn("shop 1", "shop 2", "kiosk 3", "shop 3");
    }

    @Test
    void halfASecondAfterTheLastRetryNewLosersAreAnsweredAtOnceWhileTheLineDrains() {
        loseInACrowd(9999);
        pass(500);
        lose("bob");
        pass(1);
        lose("cy");
        assertThat(answered).contains("cy").doesNotContain("bob");
        assertThat(turns.hot()).containsExactly(PROMO);

        pass(2000);
        assertThat(answered).hasSize(10_001);
        assertThat(turns.hot()).isEmpty();
    }

    @Test
    void aCalmLineStaysOpenForAnAttemptThatItHasDeferred() {
        pass(499);
        attempt("dan", "eve");
        assertLetThrough("dan");

        pass(250);

        assertLetThrough("eve");
        assertThat(turns.hot()).isEmpty();
    }

    @Test
    void aDistantBuyerIsGivenTwiceAsLongAsTheyTookBefore() {
        // Her turn lapses meanwhile, so the next round is for two.
        pass(50);
        attempt("ada");
        head++;
        lose("ada", "bob", "cy");
        assertAnswered("ada", "bob");

        pass(99);
        assertAnswered();
        pass(1);
        assertAnswered("cy");
    }

    @Test
    void aLargeRoundDoesNotWaitForOneDistantBuyer() {
        pass(50);
        head++;
        lose("ada", "bob", "cy");
        assertAnswered("ada", "bob");

        pass(8);

        assertAnswered("cy");
    }

    @Test
    void aTurnLastsWhileTheHerdComesBackAndTheNextTurnsAreShortAgain() {
        for (int fan = 0; fan < 20; fan++) loseWithin(1, "fan" + fan);
        pass(1);
        answered.clear();
        head++;

        for (int fan = 0; fan < 20; fan++) {
            pass(5);
            attempt("fan" + fan);
            lose("fan" + fan);
        }
        assertAnswered();

        pass(25);
        assertThat(answered).hasSize(20);
    }

    @Test
    void aHerdThatNeverEndsProlongsATurnToAQuarterOfASecondAtMost() {
        lose("bob");
        for (int fan = 0; fan < 50; fan++) loseWithin(1, "fan" + fan);

        for (int fan = 0; fan < 50; fan++) {
            pass(5);
            attempt("fan" + fan);
            fail("fan" + fan);
        }

        assertThat(answered).contains("bob");
    }

    @Test
    void onlySoManyContestsHaveALine() {
        for (int promo = 0; promo < 1100; promo++) {
            for (int lostTo = 1; lostTo <= 2; lostTo++)
                turns.onLoss(new Loss(contest("promo:" + promo), lostTo, sender("bob")), null, now, "bob", now);
        }

        assertThat(turns.hot()).hasSize(1024);
    }

    private void attempt(String... buyers) {
        for (String buyer : buyers) {
            Attempt attempt = new Attempt(PROMO, sender(buyer), () -> letThrough.add(buyer));
            attempts.put(buyer, attempt);
            turns.onAttempt(attempt, now);
        }
    }

    private void win(String buyer) {
        head++;
        turns.onJudged(requireNonNull(attempts.remove(buyer)), true, now);
    }

    /** Neither a win nor a lost contest: declined, say. */
    private void fail(String buyer) {
        turns.onJudged(requireNonNull(attempts.remove(buyer)), false, now);
    }

    private void lose(String... buyers) {
        for (String buyer : buyers) loseWithin(MINUTE, buyer);
    }

    private void loseInACrowd(int fans) {
        for (int fan = 0; fan < fans; fan++) lose("fan" + fan);
    }

    private void loseWithin(int millis, String buyer) {
        turns.onLoss(new Loss(PROMO, head, sender(buyer)), attempts.remove(buyer), now + millis * MILLI, buyer, now);
    }

    private void adaWins() {
        attempt("ada");
        assertLetThrough("ada");
        win("ada");
    }

    private void winInTurn(String... buyers) {
        for (String buyer : buyers) {
            assertAnswered(buyer);
            attempt(buyer);
            win(buyer);
        }
    }

    private void pass(int millis) {
        for (int i = 0; i < millis; i++) {
            now += MILLI;
            turns.tick(now);
        }
    }

    private void onAnswered(String buyer) {
        answered.add(buyer);
        answeredAtMillis.add((now - START) / MILLI);
    }

    /** Since the last such check. */
    private void assertAnswered(String... buyers) {
        assertThat(answered).as("answered").containsExactly(buyers);
        answered.clear();
    }

    private void assertLetThrough(String... buyers) {
        assertThat(letThrough).as("let through").containsExactly(buyers);
        letThrough.clear();
    }

    private static Sender sender(String buyer) {
        return new Sender(buyer.replaceFirst(" .*", "").hashCode(), buyer.hashCode());
    }

    private static Contest contest(String tag) {
        return Contest.over(new Query.Item(List.of(), List.of(tag)));
    }
}
