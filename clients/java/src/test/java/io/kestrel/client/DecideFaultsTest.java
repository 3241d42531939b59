package io.kestrel.client;

import static io.kestrel.client.FakeCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Outcome.Accepted;
import io.kestrel.client.decision.Outcome.Failed;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A decision that is at fault fails alone, and only for what is true of the log. */
class DecideFaultsTest extends DecideFixture {
    private static final Query INVOICES = Query.ofTypes("Invoice");

    @Test
    @SuppressWarnings("NullAway")
    void oneWithNoVerdictThrowsAndEachOfTheOthersGetsItsOwnEvent() {
        Decision<String> faulty = Decision.given(Fact.count(INVOICES)).then(facts -> null);
        var outcomes = behindAWriter(IntStream.range(0, 6)
                .mapToObj(order -> order == 1 ? faulty : invoiceFor("order:" + order, List.of()))
                .toList());

        for (int order : List.of(0, 2, 3, 4, 5)) {
            var accepted = (Accepted<String>) outcomes.get(order).join();
            int index = (int) accepted.committed().first().value() - 1;
            assertThat(cluster.log.events().get(index).tags()).containsExactly("order:" + order);
        }
        assertThat(outcomes.get(1)).failsWithin(PATIENCE).withThrowableThat().withMessageContaining("verdict");
        assertThat(client.decide(nextInvoice())).isInstanceOf(Accepted.class);
    }

    @Test
    void oneThatThrowsACheckedExceptionFailsAloneAndLeavesItsFactFree() {
        Decision<String> faulty = Decision.given(Fact.count(INVOICES)).then(facts -> {
            throw Undeclared.thrown(new IOException("no price list"));
        });
        var outcomes = behindAWriter(List.of(faulty, invoiceFor("order:2", List.of())));

        assertThat(outcomes.get(0)).failsWithin(PATIENCE).withThrowableThat().withCauseInstanceOf(IOException.class);
        assertThat(outcomes.get(1).join()).isInstanceOf(Accepted.class);
        assertThat(client.decide(nextInvoice())).isInstanceOf(Accepted.class);
    }

    @Test
    void aCheckedExceptionInTheReasonForADeclinedIsPassedOn() {
        cluster.log.rules = List.of(Rule.onTag("banned", "fan:eve", 0, "Invoice"));
        Decision<String> faulty = Decision.<String>toAppend(Event.of("Invoice", "fan:eve"))
                .whenDeclined(declined -> {
                    throw Undeclared.thrown(new IOException("no translation"));
                });

        assertThat(client.async().decide(faulty))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withCauseInstanceOf(IOException.class);
    }

    @Test
    void oneWhoseReadIsInvalidFailsAlone() {
        var outcomes = behindAWriter(List.of(
                invoiceFor("order:1", List.of()),
                invoiceFor("x".repeat(2_000), List.of()),
                invoiceFor("order:3", List.of())));

        assertThat(((Failed<String>) outcomes.get(1).join()).answer()).isInstanceOf(AppendResult.Invalid.class);
        assertThat(List.of(outcomes.get(0).join(), outcomes.get(2).join())).allMatch(Accepted.class::isInstance);
    }

    @Test
    void thoseThatTogetherNameTooManyTypesForOneRequestStillShareGroups() {
        List<String> types = IntStream.range(0, 4_000).mapToObj(i -> "Type" + i).toList();
        var outcomes = behindAWriter(IntStream.range(0, 6)
                .mapToObj(order -> invoiceFor("order:" + order, types))
                .toList());

        assertThat(outcomes).map(CompletableFuture::join).allMatch(Accepted.class::isInstance);
        assertThat(client.stats().appends())
                .as("the writer, and two groups of three")
                .isEqualTo(3);
    }

    @Test
    void anExceptionOnALaggingNodesAnswerIsCheckedAgainstAFreshRead() {
        cluster.log.add(Event.of("Noted"), Event.of("Opened"));
        cluster.nodes.get(0).headAtMost = 1;

        assertThat(client.decide(saleAfter("Opened"))).isInstanceOf(Accepted.class);
        assertThat(client.async().decide(saleAfter("NeverOpened")))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withCauseInstanceOf(NoSuchElementException.class);
    }

    @Test
    void invalidEventsFromALaggingNodesAnswerAreCheckedAgainstAFreshRead() {
        cluster.log.add(Event.of("Noted"), Event.of("Opened"));
        cluster.nodes.get(0).headAtMost = 1;

        assertThat(client.decide(saleTaggedAfter("Opened"))).isInstanceOf(Accepted.class);
        assertThat(client.decide(saleTaggedAfter("NeverOpened")))
                .isInstanceOfSatisfying(
                        Failed.class, failed -> assertThat(failed.answer()).isInstanceOf(AppendResult.Invalid.class));
    }

    @Test
    void anExceptionOverAnEarlierMemberWaitsToSeeWhetherThatOneCommits() {
        cluster.log.rules = List.of(Rule.onTag("banned", "fan:eve", 0, "Invoice"));
        Fact<List<Event>> issued = Fact.events(INVOICES);
        Decision<String> banned = Decision.given(issued).then(facts -> Verdict.append(Event.of("Invoice", "fan:eve")));
        Decision<String> wary = Decision.given(issued).then(facts -> {
            if (facts.get(issued).contains(Event.of("Invoice", "fan:eve"))) throw new IllegalStateException();
            return Verdict.append(Event.of("Invoice", "fan:ada"));
        });

        var outcomes = behindAWriter(List.of(banned, wary));

        assertThat(outcomes.get(0).join()).isInstanceOf(Failed.class);
        assertThat(outcomes.get(1).join()).isInstanceOf(Accepted.class);
    }

    /** Starts them while another invoice is on its way, so that they share the next round. */
    private List<CompletableFuture<Outcome<String>>> behindAWriter(List<Decision<String>> decisions) {
        var outcomes = new CompletableFuture<List<CompletableFuture<Outcome<String>>>>();
        beforeNextAppend(() -> outcomes.complete(start(client, decisions)));
        assertThat(client.decide(nextInvoice())).isInstanceOf(Accepted.class);
        return outcomes.join();
    }

    private static Decision<String> invoiceFor(String order, List<String> types) {
        return Decision.given(Fact.count(INVOICES), Fact.exists(Query.of(new Query.Item(types, List.of(order)))))
                .then(facts -> Verdict.append(Event.of("Invoice", order)));
    }

    /** A tag may not be empty. */
    private static Decision<String> saleTaggedAfter(String type) {
        Fact<Optional<Event>> opened = Fact.latest(Query.ofTypes(type));
        return Decision.given(opened)
                .then(facts -> Verdict.append(
                        Event.of("Sold", facts.get(opened).map(Event::type).orElse(""))));
    }

    private static Decision<String> saleAfter(String type) {
        Fact<Optional<Event>> opened = Fact.latest(Query.ofTypes(type));
        return Decision.given(opened)
                .then(facts -> Verdict.append(Event.of(
                        "Sold", "after:" + facts.get(opened).orElseThrow().type())));
    }
}
