package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.protocol.Wire;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The store has just declined a decision, since the one use of its code is gone. */
class DecideSpentLimitTest extends DecideFixture {
    private static final String VIP = "promo:VIP";

    private final AsyncClient async = client.async();

    @BeforeEach
    void useUpTheCode() {
        assertThat(decide(withCode("A1", 1))).isInstanceOf(Outcome.Accepted.class);
        assertThat(decide(withCode("A2", 1))).isEqualTo(no("used up"));
        cluster.requests.clear();
    }

    @Test
    void theNextIsToldNoByOneFreshRead() {
        assertThat(decide(withCode("A3", 1))).isEqualTo(no("used up"));

        assertThat(cluster.received(request -> true))
                .singleElement()
                .matches(request -> request.hasRead() && !request.getRead().hasAtLeast());
    }

    @Test
    void itWaitsBehindNoBacklogOfAppends() {
        cluster.onAppend = group -> null;
        List<Decision<String>> decisions = new ArrayList<>();
        for (int seat = 0; seat < 1_000; seat++) decisions.add(buy("B" + seat));
        decisions.add(withCode("A3", 1));

        assertThat(start(client, decisions).get(1_000).join()).isEqualTo(no("used up"));

        List<Wire.Request> reads = cluster.received(Wire.Request::hasRead);
        assertThat(reads.subList(0, Math.min(100, reads.size())))
                .anyMatch(read -> !read.getRead().hasAtLeast());
    }

    @Test
    void itsOwnLogicStillSpeaksFirst() {
        assertThat(decide(withCode("A1", 1))).isEqualTo(no("taken"));
    }

    @Test
    void aUseThatHasComeBackIsSold() {
        cluster.log.add(Event.of("Refunded", VIP));

        assertThat(decide(withCode("A3", 1))).isInstanceOf(Outcome.Accepted.class);
    }

    @Test
    void aLargerLimitOnTheSameTagIsNotUsedUp() {
        assertThat(decide(withCode("A3", 2))).isInstanceOf(Outcome.Accepted.class);
    }

    @Test
    void eventsThatGiveAUseBackPass() {
        Decision<String> refund = Decision.given(taken("A1"))
                .<String>then(facts -> Verdict.append(Event.of("Refunded", VIP)))
                .within(uses(1), "used up");

        assertThat(decide(refund)).isInstanceOf(Outcome.Accepted.class);
    }

    @Test
    void theReasonIsThatOfTheLimitWhereverItStands() {
        Decision<String> second = buy("A3", VIP)
                .within(Limit.atMost(5, Query.tagged("seat:A3")), "other")
                .within(uses(1), "second");

        assertThat(decide(second)).isEqualTo(no("second"));
    }

    @Test
    void theStoreJudgesOneWithAKeyOrADeadline() {
        for (Decision<String> decision : List.of(
                withCode("A3", 1).withKey("order-3"),
                withCode("A4", 1).notAfter(Instant.now().plusSeconds(600)))) {
            cluster.requests.clear();

            assertThat(decide(decision)).isEqualTo(no("used up"));
            assertThat(cluster.received(Wire.Request::hasAppend))
                    .singleElement()
                    .matches(request -> request.getAppend().getLimitsCount() == 1);
        }
    }

    @Test
    void aFaultyAppendIsStillInvalid() {
        Decision<String> mistyped = withCode("A3", 1).within(Limit.atMost(1, Query.tagged("mistyped")), "never");

        assertThat(((Outcome.Failed<String>) decide(mistyped)).answer()).isInstanceOf(Invalid.class);
    }

    private Outcome<String> decide(Decision<String> decision) {
        return async.decide(decision).join();
    }

    private Outcome<String> no(String reason) {
        return new Outcome.Declined<>(reason, Position.of(1), 0);
    }

    private static Decision<String> withCode(String seat, int uses) {
        return buy(seat, VIP).within(uses(uses), "used up");
    }

    private static Limit uses(int most) {
        return Limit.atMost(most, Query.typeAndTags("Sold", VIP)).less(Query.typeAndTags("Refunded", VIP));
    }
}
