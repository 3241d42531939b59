package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Facts;
import io.kestrel.client.decision.Outcome.Accepted;
import io.kestrel.client.decision.Outcome.Declined;
import io.kestrel.client.decision.Outcome.Failed;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One decision at a time, against rivals, limits and rules. */
class DecideTest extends DecideFixture {
    @Test
    void aRivalBetweenTheReadAndTheAppendTurnsYesIntoNo() {
        beforeNextAppend(() -> cluster.log.add(Event.of("Sold", "seat:A1", "fan:rival")));

        assertThat(client.decide(buy("A1"))).isEqualTo(new Declined<>("taken", Position.of(1), 1));
    }

    @Test
    void aFactSeesTheTruePositionsOfARivalAndOfDecisionsQueuedBeforeIt() {
        Fact<Long> last = Fact.latestStored(Query.ofTypes("Link"))
                .map(newest -> newest.map(stored -> stored.position().value()).orElse(0L));
        Fact<List<StoredEvent>> all = Fact.storedEvents(Query.ofTypes("Link"));
        Decision<String> link = Decision.given(last, all)
                .then(facts -> Verdict.append(Event.of("Link")
                        .withData(facts.get(last) + "/" + facts.get(all).size())));
        beforeNextAppend(() -> cluster.log.add(Event.of("Link").withData("0/0")));

        start(client, Collections.nCopies(20, link)).forEach(CompletableFuture::join);

        assertThat(client.read(Read.of(Selection.events(Query.ALL))).first().events())
                .map(stored -> stored.event().data().asText())
                .isEqualTo(IntStream.rangeClosed(0, 20)
                        .mapToObj(before -> before + "/" + before)
                        .toList());
    }

    @Test
    void aNoFromALaggingNodeIsCheckedAgainstAFreshRead() {
        cluster.log.add(Event.of("Sold", "seat:A1"));
        cluster.log.add(Event.of("Freed", "seat:A1"));
        cluster.nodes.get(0).headAtMost = 1;

        assertThat(client.decide(buy("A1"))).isInstanceOf(Accepted.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void retriesFromTheMissedEventsUnlessSomeAreLeftOut(int mostMissed) {
        cluster.log.mostMissed = mostMissed;
        beforeNextAppend(() -> cluster.log.add(invoice(1), invoice(2)));

        assertThat(client.decide(nextInvoice()).conflicts()).isEqualTo(1);
        assertThat(cluster.log.events()).containsExactly(invoice(1), invoice(2), invoice(3));
        assertThat(client.stats().reads()).isEqualTo(mostMissed == 1 ? 2 : 1);
    }

    @Test
    void aLimitIsLeftToTheStoreAndNeedsNoRead() {
        cluster.log.add(used(), used(), used(), Event.of("Returned"));
        beforeNextAppend(() -> cluster.log.add(used(), used(), used(), used(), used(), used()));

        assertThat(client.decide(use(CODE, 2))).isInstanceOf(Accepted.class);
        assertThat(client.decide(use(CODE, 1))).isEqualTo(new Declined<>("used up", Position.of(12), 0));
        assertThat(client.stats().reads()).isZero();
    }

    @Test
    void aSwapAtTheLimitPasses() {
        client.decide(use(CODE, 10));

        assertThat(client.decide(
                        Decision.<String>toAppend(Event.of("Returned"), used()).within(CODE, "used up")))
                .isInstanceOf(Accepted.class);
    }

    @Test
    void aLimitsSizeMayComeFromAFactWhichIsGuarded() {
        Fact<Long> seats = Fact.count(Query.ofTypes("SeatAdded"));
        Function<Facts, Limit> capacity = facts -> Limit.atMost(facts.get(seats), Query.ofTypes("Used"));
        Decision<String> entry = Decision.given(seats)
                .<String>then(facts -> Verdict.append(used()))
                .within(CODE, "used up")
                .within(capacity, "full");

        assertThat(client.decide(entry)).isEqualTo(new Declined<>("full", Position.START, 0));
        beforeNextAppend(() -> cluster.log.add(Event.of("SeatAdded")));
        assertThat(client.decide(entry)).isInstanceOf(Accepted.class);
    }

    @Test
    void aRuleOfTheStoreDeclinesADecisionThatKnowsNothingOfIt() {
        cluster.log.rules = List.of(Rule.onTag("one-holder", "seat:A1", 1, "Sold"));
        Decision<String> bare = Decision.toAppend(Event.of("Sold", "seat:A1"));
        client.decide(bare);

        assertThat(((Failed<String>) client.decide(bare)).answer()).isInstanceOf(AppendResult.Declined.class);
        assertThat(client.decide(bare.whenDeclined(declined -> "taken")))
                .isEqualTo(new Declined<>("taken", Position.of(1), 0));
    }
}
