package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.client.records.EventTag;
import io.kestrel.client.records.EventTypes;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The examples in the client's guide are this code, and work. */
@SuppressWarnings("UnusedVariable")
class ClientGuideTest extends RealProcessTest {
    sealed interface SeatEvent {}

    record SeatSold(@EventTag String seat, @EventTag String fan, int price) implements SeatEvent {}

    record SeatRefunded(@EventTag String seat, @EventTag String fan) implements SeatEvent {}

    static final EventTypes<SeatEvent> TYPES = EventTypes.of(SeatEvent.class);

    @Test
    void everyExampleIsInThisFile() {
        new Guide("docs/client.md").requireJavaIsCopiedIn(getClass());
    }

    @Test
    void theClientsGuideSellsTwoSeats() {
        start(1);
        String address = cluster.grpcAddresses().getFirst();
        try (KestrelClient client = KestrelClient.connect(address)) {
            Event sale = Event.of("SeatSold", "seat:A1", "fan:ada");
            AppendResult result = client.append(Append.of(sale).onlyIf(Clause.noneEver(Query.tagged("seat:A1"))));
            long tickets = client.count(Query.tagged("fan:ada"));
        }

        KestrelClient client = client();
        Fact<Boolean> sold = Fact.exists(Query.typeAndTags("SeatSold", "seat:A2"));
        Limit sixEach = Limit.atMost(6, Query.typeAndTags("SeatSold", "fan:ada"));

        Outcome<String> outcome = client.decide(Decision.given(sold)
                .then(facts -> facts.get(sold)
                        ? Verdict.no("seat taken")
                        : Verdict.append(Event.of("SeatSold", "seat:A2", "fan:ada")))
                .within(sixEach, "six tickets a fan")
                .withKey("order-17"));
        try (Subscription sales = client.subscribe(Query.ofTypes("SeatSold"), Position.START)) {
            Delivery delivery = sales.next(); // events(), and through(), whose cursor() to store and resume after
        }

        client.admin()
                .setRule(Rule.onPrefix("one-holder", "seat:", 1, "SeatSold").less("SeatRefunded"));

        Outcome<String> second = client.decide(Decision.<String>toAppend(Event.of("SeatSold", "seat:A2", "fan:bo"))
                .whenDeclined(declined -> "seat taken"));

        assertThat(outcome).isInstanceOf(Outcome.Accepted.class);
        assertThat(second).isInstanceOf(Outcome.Declined.class);
        assertThat(client.count(Query.tagged("fan:ada"))).isEqualTo(2);
    }

    @Test
    void recordsSellASeatAgainAfterARefund() {
        start(1);
        KestrelClient client = client();
        Fact<Optional<SeatEvent>> last = TYPES.latest(TYPES.query("seat:A1"));
        Limit sixEach = Limit.atMost(6, TYPES.query(SeatSold.class, "fan:ada"))
                .less(TYPES.query(SeatRefunded.class, "fan:ada"));

        Decision<String> buy = Decision.given(last)
                .then(facts -> facts.get(last).orElse(null) instanceof SeatSold sold
                        ? Verdict.no("sold to " + sold.fan())
                        : TYPES.append(new SeatSold("A1", "ada", 80)))
                .within(sixEach, "six tickets a fan");

        assertThat(client.decide(buy)).isInstanceOf(Outcome.Accepted.class);
        assertThat(client.decide(buy)).isEqualTo(new Outcome.Declined<>("sold to ada", Position.of(1), 0));
        committed(client.append(Append.of(TYPES.encode(new SeatRefunded("A1", "ada")))));
        assertThat(client.decide(buy)).isInstanceOf(Outcome.Accepted.class);

        Fact<List<Object>> seen = Fact.storedEvents(TYPES.query()).map(List::copyOf);
        Fact<Integer> paid =
                TYPES.fold(TYPES.query(), 0, (sum, event) -> event instanceof SeatSold sold ? sum + sold.price() : sum);
        Fact<List<SeatEvent>> refunds = TYPES.events(TYPES.query(SeatRefunded.class));
        List<Object> expected = List.of(
                client.read(Read.of(Selection.events(Query.ALL))).first().events(),
                160,
                List.of(new SeatRefunded("A1", "ada")));
        assertThat(client.decide(Decision.given(seen, paid, refunds)
                        .then(facts -> Verdict.no(List.of(facts.get(seen), facts.get(paid), facts.get(refunds))))))
                .isEqualTo(new Outcome.Declined<>(expected, Position.of(3), 0));
    }

    @Test
    void aSubscriptionBeyondTheHeadFailsAndLaterReadsAreAnswered() {
        start(1);
        KestrelClient client = client();
        CompletableFuture<Void> done =
                client.subscribe(Query.ALL, Position.of(1_000)).forEach(_ -> {});

        await("the subscription's end", done::isDone);

        assertThatThrownBy(done::join).hasMessageContaining("the log ends at 0");
        assertThat(client.read(Read.of().with(Consistency.ANY)).head()).isEqualTo(Position.START);
    }
}
