package io.kestrel.client.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On a clock of its own. Answers usually take 2 ms. */
class CrowdLinesTest {
    private static final long MILLI = 1_000_000;
    private static final int USUAL = 2;
    private static final int SLOW = 10;

    private final List<Task> sent = new ArrayList<>();
    private long nowNanos;
    private final ConcurrencyLimit limit = new ConcurrencyLimit(true, () -> nowNanos);
    private int fans;
    private int refused;

    @BeforeEach
    void haveOtherCalls() {
        offer(1, "promo:other");
        answerAll(USUAL);
        pass(100);
    }

    @Test
    void aCrowdHasFewInFlightWhileAnswersAreSlowAndKeepsItsOrder() {
        List<Task> crowd = offer(60, "promo:VIP");
        List<Task> started = new ArrayList<>(answerAll(SLOW));
        assertThat(started).hasSize(CrowdLines.FEW);

        while (!sent.isEmpty()) {
            assertThat(sent).hasSizeLessThanOrEqualTo(CrowdLines.LEAST);
            started.addAll(answerAll(SLOW));
        }

        assertThat(started).isEqualTo(crowd);
        assertThat(limit.underWay()).isZero();
    }

    @Test
    void nobodyElseWaitsBehindIt() {
        offer(5_000, "promo:VIP");

        assertThat(sent).endsWith(offer(1, "promo:other").get(0));
    }

    @Test
    void itGetsMoreWhileAnswersAreAsQuickAsUsual() {
        offer(5_000, "promo:VIP");

        for (int roundTrip = 0; roundTrip < 20; roundTrip++) answerAll(USUAL);

        assertThat(sent).hasSizeGreaterThan(100);
    }

    @Test
    void itMayHaveAsManyInFlightAsAllOthers() {
        for (int other = 0; other < 25; other++) offer(1, "promo:" + other);

        offer(100, "promo:VIP");

        assertThat(sent.size()).isBetween(50, 51);
    }

    @Test
    void aClientWithNoOtherCallsIsNotHeldBack() {
        pass(300);

        offer(5_000, "promo:VIP");

        assertThat(sent).hasSize(ConcurrencyLimit.INITIAL);
        for (int roundTrip = 0; roundTrip < 4; roundTrip++) answerAll(USUAL);
        assertThat(sent).hasSizeGreaterThan(1_000);
    }

    @Test
    void aLastingDemandIsMetThoughAnswersAreSlow() {
        for (int roundTrip = 0; roundTrip < 400; roundTrip++) {
            offer(1, "promo:other");
            offer(100, "show:popular");
            answerAll(SLOW);
        }

        assertThat(limit.underWay()).isZero();
        assertThat(refused).isZero();
    }

    @Test
    void aLastingOverloadOnOneTagIsRefused() {
        for (int roundTrip = 0; roundTrip < 25 && refused == 0; roundTrip++) {
            offer(1, "promo:other");
            offer(500, "promo:VIP");
            answerAll(200);
        }

        assertThat(refused).isPositive();
    }

    @Test
    void thoseThatGoOnWithoutAPlaceOrHaveEndedHoldNobodyUp() {
        List<Task> crowd = offer(100, "promo:VIP");
        crowd.subList(20, 40).forEach(late -> late.giveUp(null));

        for (int i = 0; i < sent.size(); i++) sent.get(i).releasePlace();

        assertThat(sent).hasSize(80).noneMatch(Task::isDone);
    }

    /** Each has a limit on a fan of its own too. */
    private List<Task> offer(int buyers, String tag) {
        List<Task> tasks = IntStream.range(0, buyers)
                .<Task>mapToObj(each -> new Buyer(List.of("fan:" + fans++, tag)))
                .toList();
        tasks.forEach(limit::offer);
        return tasks;
    }

    private List<Task> answerAll(int tookMillis) {
        List<Task> answered = List.copyOf(sent);
        sent.clear();
        for (Task task : answered) {
            limit.onAnswer(true, tookMillis * MILLI);
            task.end();
        }
        pass(tookMillis);
        return answered;
    }

    private void pass(int millis) {
        nowNanos += millis * MILLI;
        limit.reviewIfDue();
    }

    private final class Buyer extends Task {
        private final List<String> tags;

        Buyer(List<String> tags) {
            super(Task::start, nowNanos + 30_000 * MILLI);
            this.tags = tags;
        }

        @Override
        protected void addLimitTagsTo(List<String> all) {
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
            end();
        }
    }
}
