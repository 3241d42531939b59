package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.util.Collections;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The examples in the client's guide and in the guide to modelling are this code, and work. */
@SuppressWarnings("UnusedVariable")
class ClientGuideTest extends RealProcessTest {
    @Test
    void everyExampleIsInThisFile() {
        new Guide("docs/client.md").requireJavaIsCopiedIn(getClass());
        new Guide("docs/modelling.md").requireJavaIsCopiedIn(getClass());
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
            Delivery delivery = sales.next(); // events(), and through(): the position to store and resume after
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
    void aGuardedReturnHappensOnceAndMakesRoom() {
        start(1);
        KestrelClient client = client();
        Limit uses = Limit.atMost(10_000, Query.typeAndTags("SeatSold", "promo:VIP"))
                .less(Query.typeAndTags("SeatRefunded", "promo:VIP"));

        Event sale = Event.of("SeatSold", "seat:gig/A1", "promo:VIP");
        Decision<String> buy = Decision.<String>toAppend(sale).within(uses, "used up");
        Position heldAt = committed(client.append(Append.of(Collections.nCopies(10_000, sale))))
                .last();
        assertThat(client.decide(buy)).isInstanceOf(Outcome.Declined.class);

        Event released = Event.of("SeatRefunded", "seat:gig/A1", "promo:VIP");
        Supplier<Append> giveBack =
                () -> Append.of(released).onlyIf(Clause.noneAfter(Query.tagged("seat:gig/A1"), heldAt));
        committed(client.append(giveBack.get()));
        assertThat(client.append(giveBack.get())).isInstanceOf(AppendResult.Conflict.class);

        assertThat(client.decide(buy)).isInstanceOf(Outcome.Accepted.class);
        assertThat(client.decide(buy)).isInstanceOf(Outcome.Declined.class);
    }
}
