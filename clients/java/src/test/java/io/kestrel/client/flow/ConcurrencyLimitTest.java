package io.kestrel.client.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On a clock of its own. */
class ConcurrencyLimitTest {
    private static final long MILLI = 1_000_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** What a congested cluster serves between two reviews. */
    private static final int CAPACITY = ConcurrencyLimit.LEAST;

    private final List<Task> sent = new ArrayList<>();
    private long nowNanos;
    private ConcurrencyLimit limit = new ConcurrencyLimit(true, () -> nowNanos);
    private int refused;
    private @Nullable Refused lastRefusal;

    /** Those of the refused that had been let into the queue. */
    private int dropped;

    @BeforeEach
    void learnTheDistance() {
        offer(1);
        answerAll(100, 1);
    }

    @Test
    void aBurstDoublesTheLimitWithEachRoundTripAndIsServedWhole() {
        offer(50_000);
        assertThat(sent).hasSize(ConcurrencyLimit.INITIAL);

        int answered = 0;
        for (int roundTrip = 0; roundTrip < 10; roundTrip++) answered += answerAll(1, 1);

        assertThat(answered).isEqualTo(50_000);
    }

    @Test
    void aCrowdKeepsItsOrderAndNobodyElseWaitsBehindIt() {
        List<Task> crowd = new ArrayList<>();
        for (int i = 0; i < 800; i++) crowd.add(new Plain(TIMEOUT.toNanos(), "fan:" + i, "promo:VIP"));
        crowd.forEach(limit::offer);
        Task bystander = new Plain(TIMEOUT.toNanos(), "fan:other");
        limit.offer(bystander);
        assertThat(sent).as("it waits for none of the crowd's places").endsWith(bystander);
        limit.offer(new Plain(TIMEOUT.toNanos(), "fan:799"));
        assertThat(sent).as("it shares a tag with one that waits").endsWith(bystander);

        answerAll(10, 10);

        assertThat(sent)
                .as("the limit has not grown, since answers slowed down")
                .hasSize(ConcurrencyLimit.INITIAL);
        assertThat(sent).isEqualTo(crowd.subList(ConcurrencyLimit.INITIAL, 2 * ConcurrencyLimit.INITIAL));
    }

    @Test
    void thoseThatPassACrowdAreLimitedToo() {
        for (int i = 0; i < 800; i++) limit.offer(new Plain(TIMEOUT.toNanos(), "promo:VIP"));

        offer(500);

        assertThat(sent).hasSize(2 * ConcurrencyLimit.INITIAL);
    }

    @Test
    void whoeverPassesACrowdStaysBehindEarlierCallsOnItsOwnTag() {
        offer(ConcurrencyLimit.INITIAL + 1);
        Task hold = new Plain(TIMEOUT.toNanos(), "seat:A1");
        limit.offer(hold);
        for (int i = 0; i < 800; i++) limit.offer(new Plain(TIMEOUT.toNanos(), "promo:VIP"));
        answerOne();
        assertThat(sent).as("a review has come just before its turn").doesNotContain(hold);

        Task payment = new Plain(TIMEOUT.toNanos(), "seat:A1");
        limit.offer(payment);

        assertThat(sent).doesNotContain(payment);
    }

    @Test
    void callsThatShareATagStartInTheirOrderWhateverTheMix() {
        var random = new Random(1);
        Map<String, Queue<Task>> unstarted = new HashMap<>();
        for (int step = 0; step < 20_000; step++) {
            int before = sent.size();
            if (step % 100 == 99) {
                limit.onAnswer(true, (random.nextBoolean() ? 1 : 500) * MILLI);
                pass(100);
            } else if (sent.isEmpty() || random.nextInt(step % 2000 < 500 ? 4 : 1) > 0 || random.nextInt(5) < 2) {
                String tag = random.nextInt(3) == 0 ? "promo:VIP" : "seat:" + random.nextInt(40);
                Task task = new Plain(Long.MAX_VALUE / 4, tag);
                unstarted.computeIfAbsent(tag, unseen -> new ArrayDeque<>()).add(task);
                limit.offer(task);
            } else {
                sent.remove(random.nextInt(before--)).end();
            }
            for (Task started : sent.subList(before, sent.size())) {
                Queue<Task> line = Objects.requireNonNull(unstarted.get(((Plain) started).tags.get(0)));
                line.removeIf(Task::isDone);
                assertThat(started).isSameAs(line.remove());
            }
        }
    }

    @Test
    void refusalsForOverloadAreNotTakenForAnOutage() {
        offer(5_000);

        for (int review = 0; review < 8; review++) {
            limit.onToldToWait(200 * MILLI);
            pass(100);
        }

        assertThat(sent).hasSize(ConcurrencyLimit.INITIAL);
    }

    @Test
    void promptReadsBetweenRefusedAppendsDoNotOpenTheLimit() {
        offer(5_000);
        limit.onToldToWait(200 * MILLI);
        answerAll(100, 500);
        int before = sent.size();

        for (int review = 0; review < 3; review++) {
            for (int read = 0; read < 50; read++) limit.onAnswer(false, MILLI);
            pass(100);
        }

        assertThat(sent).hasSizeLessThan(before * 8 / 5);
    }

    @Test
    void anOutageSoonHoldsNoCallBack() {
        offer(5_000);

        for (int review = 0; review < 8; review++) pass(100);

        assertThat(sent).hasSize(5_000);
    }

    @Test
    void anOutageEndsAnEarlierCongestionToo() {
        congest();
        offer(5_000);

        for (int review = 0; review < 25; review++) pass(100);

        assertThat(sent).hasSize(5_000);
    }

    @Test
    void callsThatAreHeldForTheirTurnGiveUpTheirPlacesWhileOthersAreAnswered() {
        offer(1_000);

        for (int review = 0; review < 5; review++) {
            limit.onAnswer(true, MILLI);
            pass(100);
        }

        assertThat(sent).hasSize(1_000);
    }

    @Test
    void callsThatAreHeldForTheirTurnDoNotBlockTheRest() {
        congest();
        offer(CAPACITY + 10);
        sent.clear();

        pass(100);

        assertThat(answerAll(100, 1)).isEqualTo(1);
        assertThat(sent).hasSize(9);
    }

    @Test
    void aClusterThatHasMovedAwayIsNotTakenForBusyForEver() {
        for (int round = 0; round < 200; round++) {
            offer(10);
            answerAll(200, 200);
        }

        offer(5_000);
        for (int round = 0; round < 5; round++) answerAll(200, 200);

        assertThat(sent).hasSizeGreaterThan(500);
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
        assertThat(dropped).isZero();
    }

    @Test
    void aLargeBurstIsNotRefusedBecauseOtherCallsTrickleInBehindIt() {
        congest();

        assertThat(run(40 * CAPACITY, 1) + run(CAPACITY / 4, 80)).isZero();
    }

    @Test
    void aSlightExcessIsRefusedInTheEndBeforeAnyCallRunsOutOfTime() {
        congest();

        assertThat(run(CAPACITY + 3, 2_000)).isPositive();
    }

    @Test
    void theBacklogOfAnOutageIsNotRefused() {
        congest();
        for (int review = 0; review < 20; review++) {
            offer(CAPACITY / 2);
            pass(100);
        }

        assertThat(run(CAPACITY / 2, 50)).isZero();
    }

    @Test
    void aBacklogThatTheClusterWouldSoonClearAtItsUsualRateIsNotRefusedWhileItStumbles() {
        congest();
        run(CAPACITY, 20);

        for (int review = 0; review < 25; review++) {
            offer(CAPACITY / 2);
            answerOne();
        }

        assertThat(run(CAPACITY / 2, 50)).isZero();
        assertThat(refused).isZero();
    }

    @Test
    void aClusterThatLosesHalfOfItsCoresForSomeSecondsCostsNoCallItsAnswer() {
        congest();
        run(CAPACITY, 20);
        for (int review = 0; review < 55; review++) {
            offer(CAPACITY);
            for (int i = 1; i < CAPACITY / 2; i++) sent.remove(0).end();
            answerOne();
        }

        run(CAPACITY / 4, 60);
        assertThat(refused).isZero();
    }

    @Test
    void aClientThatIsStarvedWithItsClusterSeesNoRiseInDemand() {
        congest();
        run(CAPACITY, 20);
        for (int turn = 0; turn < 4; turn++) {
            offer(8 * CAPACITY);
            answerAll(800, 800);
        }

        assertThat(refused).isZero();
    }

    @Test
    void aRiseInDemandIsRefusedLongBeforeAnyCallHasWaitedAThirdOfItsTime() {
        congest();
        run(CAPACITY, 20);

        assertThat(run(3 * CAPACITY, 21)).isPositive();
    }

    @Test
    void aClusterThatStaysSlowIsOverloadedBeforeAnyCallRunsOutOfTime() {
        congest();
        run(CAPACITY, 20);

        for (int review = 0; review < 50; review++) {
            offer(CAPACITY / 2);
            answerOne();
        }

        assertThat(refused).isPositive();
    }

    @Test
    void callsThatQueueBehindAFullDiskAreToldOfThatUntilAnAppendIsAnswered() {
        offer(ConcurrencyLimit.INITIAL);
        limit.onAttemptFailed(true, "its disk is full");
        limit.onAnswer(false, MILLI);
        limit.offer(new Plain(nowNanos + MILLI));
        pass(100);

        assertThat(String.valueOf(lastRefusal))
                .contains("not sent", "disk is full")
                .doesNotContain("overloaded");
        limit.onAnswer(true, MILLI);
        assertThat(limit.refusal()).isEqualTo(ConcurrencyLimit.OVERLOADED);
    }

    @Test
    void aNewLeaderMayServeHalfTheLoadForAFewSeconds() {
        congest();
        limit.onNewLeader();

        assertThat(run(2 * CAPACITY, 25) + run(CAPACITY / 2, 60)).isZero();
    }

    @Test
    void anOutageThatTookAThirdOfItsCallsTimeDoesNotCostThemTheirAnswers() {
        congest();
        run(CAPACITY, 20);
        for (int review = 0; review < 60; review++) {
            for (int call = 0; call < CAPACITY / 2; call++) limit.offer(new Plain(nowNanos + 3 * TIMEOUT.toNanos()));
            pass(100);
        }
        limit.onNewLeader();

        for (int review = 0; review < 120; review++) {
            for (int call = 0; call < CAPACITY / 2; call++) limit.offer(new Plain(nowNanos + 3 * TIMEOUT.toNanos()));
            answerOne();
        }

        assertThat(refused).isZero();
    }

    @Test
    void aNewLeaderMayBeSlowForAFewSeconds() {
        congest();
        limit.onNewLeader();

        assertThat(run(3 * CAPACITY / 2, 80) + run(CAPACITY / 2, 100)).isZero();
    }

    @Test
    void aNewLeaderExcusesNoOverloadThatBeganBeforeIt() {
        congest();
        run(3 * CAPACITY, 30);
        run(0, 10);

        limit.onNewLeader();

        assertThat(run(3 * CAPACITY, 30)).isPositive();
    }

    @Test
    void norOneThatWasStillBuildingUp() {
        congest();
        run(CAPACITY, 20);
        assertThat(run(3 * CAPACITY, 11)).isZero();

        limit.onNewLeader();

        assertThat(run(3 * CAPACITY, 15)).isPositive();
    }

    @Test
    void aPauseOfTheClientItselfExcusesNoOverload() {
        congest();
        offer(1);
        pass(2_000);

        assertThat(run(3 * CAPACITY, 30)).isPositive();
    }

    @Test
    void refusalsEndWithTheOverload() {
        congest();
        assertThat(run(2 * CAPACITY, 22) + run(CAPACITY, 15)).isPositive();

        assertThat(run(CAPACITY, 50)).isZero();
    }

    @Test
    void aBusyClientSoonRegainsItsRateThoughAnswersAreNotAtTheirQuickest() {
        congest();
        offer(50_000);

        for (int review = 0; review < 12; review++) answerAll(30, 30);

        assertThat(sent).hasSizeGreaterThan(1_000);
    }

    @Test
    void aShortButHeavyOverloadLosesItsBacklogToo() {
        congest();
        assertThat(run(3 * CAPACITY, 32)).isPositive();

        run(0, 5);

        assertThat(sent).isEmpty();
    }

    @Test
    void withoutSheddingEveryCallGetsItsTurn() {
        limit = new ConcurrencyLimit(false, () -> nowNanos);
        congest();

        assertThat(run(3 * CAPACITY, 30) + run(0, 70)).isZero();
        assertThat(sent).isEmpty();
    }

    @Test
    void aCallWhoseTimeIsNearlyUpIsNotSent() {
        congest();
        offer(100);

        answerAll(9_950, 9_950);

        assertThat(sent).isEmpty();
        assertThat(refused).isEqualTo(100 - CAPACITY);
    }

    @Test
    void everyTaskEndsByItsDeadlineInWhateverOrderTheyCame() {
        Deadlines deadlines = new Deadlines();
        for (int i = 0; i < 40_000; i++) deadlines.add(new Plain(i % 2 == 0 ? 1_000 * MILLI : 100 * MILLI));

        for (nowNanos = 90 * MILLI; nowNanos <= 120 * MILLI; nowNanos += 10 * MILLI) deadlines.expire(nowNanos);
        assertThat(deadlines.size()).isEqualTo(20_000);

        deadlines.expire(1_000 * MILLI);
        assertThat(refused).isEqualTo(40_000);
    }

    @Test
    void aTaskThatEndsIsForgottenAtOnceAndOneWithAShortDeadlineIsFoundInABacklog() {
        Deadlines deadlines = new Deadlines();
        for (int i = 0; i < 40_000; i++) sent.add(new Plain(TIMEOUT.toNanos()));
        sent.forEach(deadlines::add);
        deadlines.expire(0);
        sent.get(0).end();
        assertThat(deadlines.size()).isEqualTo(39_999);

        deadlines.add(new Plain(305 * MILLI));
        deadlines.expire(304 * MILLI);
        assertThat(refused).isZero();
        deadlines.expire(305 * MILLI);
        assertThat(refused).isEqualTo(1);

        sent.forEach(Task::end);
        deadlines.expire(310 * MILLI);
        assertThat(deadlines.pages()).isEqualTo(1);
    }

    @Test
    void everyTaskEndsAtTheFirstLookAfterItsDeadlineAndNoneBefore() {
        Deadlines deadlines = new Deadlines();
        Random random = new Random(1);
        for (nowNanos = 0; nowNanos < 2_000 * MILLI; nowNanos += 10 * MILLI) {
            for (int i = 0; i < 100; i++) {
                sent.add(new Plain(nowNanos + random.nextInt(1, 500) * MILLI));
                deadlines.add(sent.get(sent.size() - 1));
                if (i % 3 == 0) sent.remove(random.nextInt(sent.size())).end();
            }
            deadlines.expire(nowNanos);

            assertThat(sent).allMatch(task -> task.isDone() == task.deadlineNanos <= nowNanos);
            sent.removeIf(Task::isDone);
            assertThat(deadlines.size()).isEqualTo(sent.size());
        }
    }

    /** The cluster answers all that was sent once a review, slowly enough to keep the limit down. Returns refusals. */
    private int run(int perReview, int reviews) {
        int before = refused;
        for (int review = 0; review < reviews; review++) {
            for (int i = 0; i < perReview; i++) {
                if (limit.refusesNewCall()) refused++;
                else offer(1);
            }
            answerAll(100, 500);
        }
        return refused - before;
    }

    private void congest() {
        offer(1);
        answerAll(500, 500);
    }

    private void offer(int calls) {
        for (int i = 0; i < calls; i++) limit.offer(new Plain(nowNanos + TIMEOUT.toNanos()));
    }

    private int answerAll(int afterMillis, int tookMillis) {
        List<Task> answered = List.copyOf(sent);
        sent.clear();
        nowNanos += afterMillis * MILLI;
        for (Task task : answered) {
            limit.onAnswer(true, tookMillis * MILLI);
            task.end();
        }
        limit.reviewIfDue();
        return answered.size();
    }

    private void answerOne() {
        limit.onAnswer(true, 500 * MILLI);
        sent.remove(0).end();
        pass(100);
    }

    private void pass(int millis) {
        nowNanos += millis * MILLI;
        limit.reviewIfDue();
    }

    private final class Plain extends Task {
        private final List<String> tags;

        Plain(long deadlineNanos, String... tags) {
            super(Task::start, deadlineNanos);
            this.tags = List.of(tags);
        }

        @Override
        protected void addTagsTo(List<String> all) {
            all.addAll(tags);
        }

        @Override
        protected void answerInDoubt(Unknown why) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void start() {
            sent.add(this);
        }

        @Override
        public void giveUp(@Nullable Refused why) {
            refused++;
            dropped++;
            lastRefusal = why;
            end();
        }
    }
}
