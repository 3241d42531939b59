package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.model.Amounts;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TagBalance;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The scenarios of reads by time, and of balances. */
abstract class ReadScenarios extends ClientScenarioFixture {
    @Scenario
    void readsSumsAndSubscribesByTime() {
        connect();
        for (int amount = 1; amount <= 4; amount *= 2) {
            cluster.append(Append.of(Event.of("Paid", seat).withAmount(seat, amount), Event.of("Noted", seat)));
            long stamped = cluster.log(ofSeat).getLast().timestampMillis();
            RealProcessTest.await("a later time", () -> System.currentTimeMillis() > stamped + 1);
        }
        List<StoredEvent> log = cluster.log(ofSeat);
        long second = log.get(2).timestampMillis();
        long third = log.get(4).timestampMillis();

        client.read(ofSeat)
                .with("sinceMillis", second)
                .with("untilMillis", third)
                .expect("events")
                .hasEvents(log.subList(2, 4));
        client.read(ofSeat).with("untilMillis", 0).expect("events").hasEvents(List.of());
        client.sum(ofSeat).with("sinceMillis", second).expect("sum").has("sum", 6);
        client.sum(ofSeat).with("untilMillis", third).expect("sum").has("sum", 3);
        client.subscribeSince(ofSeat, third).delivers(log.subList(4, 6));

        long soon = System.currentTimeMillis() + 1_500;
        DrivenClient.Subscribed waiting = client.subscribeSince(ofSeat, soon);
        RealProcessTest.await("an append of that time", () -> {
            cluster.append(Append.of(Event.of("Noted", seat)));
            return cluster.log(ofSeat).getLast().timestampMillis() >= soon;
        });
        waiting.delivers(cluster.log(ofSeat).stream()
                .filter(stored -> stored.timestampMillis() >= soon)
                .toList());
    }

    @Scenario
    void givesTheBalancesUnderAPrefix() {
        connect();
        String card = tag("card:");
        for (int i = 0; i < 2; i++)
            cluster.append(Append.of(Collections.nCopies(
                    1000, Event.of("Loaded", card + "rich").withAmount(card + "rich", Amounts.MOST))));
        long last = ((AppendResult.Committed) cluster.append(Append.of(
                        Event.of("Charged", card + "ö").withAmount(card + "ö", 7),
                        Event.of("Frozen", card + "ö"),
                        Event.of("Loaded", card + "empty"))))
                .last()
                .value();
        setRule(Rule.onPrefix("cards", card, Limit.UNBOUNDED, "Loaded")
                .less("Charged")
                .summing());

        assertThat(lines(client.balances("cards", "").expect("balances")))
                .containsExactly(
                        card + "rich 18014398509481982000 Loaded " + (last - 3), card + "ö -7 Charged " + (last - 2));
        assertThat(lines(client.balances("cards", card, "Frozen").expect("balances")))
                .containsExactly(card + "rich 18014398509481982000 - 0", card + "ö -7 Frozen " + (last - 1));
        assertThat(lines(client.balances("cards", card + "x").expect("balances")))
                .isEmpty();
        client.balances("cards", "seat:").expect("invalid").has("kind", "MALFORMED");
        client.balances("no-such-rule", "").expect("invalid").has("kind", "MALFORMED");
    }

    @Scenario
    void balancesStayAsOfOneHeadAndRuleWhenTheirStreamBreaks() {
        connect();
        String prefix = tag("place:");
        List<String> places = IntStream.range(0, 3000)
                .mapToObj(number -> prefix + (10_000 + number) + "x".repeat(900))
                .toList();
        long head = ((AppendResult.Committed) cluster.append(Append.of(
                        places.stream().map(place -> Event.of("Held", place)).toList())))
                .last()
                .value();
        setRule(Rule.onPrefix("places", prefix, 1, "Held").less("Freed"));
        // Only a request that carries on names the rule's types.
        ClientProxy.Fault resumption = cluster.proxy.always(ClientProxy.Effect.DELAY_REQUEST, "Freed");
        cluster.proxy.breakAfter(2_000_000);

        CompletableFuture<DrivenClient.Reply> answer =
                client.balances("places", prefix).start();
        RealProcessTest.await(
                "the request that carries on", () -> !resumption.nodes().isEmpty());
        var later = (AppendResult.Committed)
                cluster.append(Append.of(Event.of("Freed", places.getLast()), Event.of("Held", prefix + "new")));
        setRule(Rule.onPrefix("places", prefix, 1, "Other"));
        resumption.end();

        assertThat(answer.join().is("balances").number("head"))
                .isBetween(head, later.first().value() - 1);
        assertThat(lines(answer.join()))
                .isEqualTo(IntStream.range(0, places.size())
                        .mapToObj(i -> places.get(i) + " 1 Held " + (head - places.size() + 1 + i))
                        .toList());
    }

    /** As a runner writes it. */
    static String line(TagBalance row) {
        return row.tag() + " " + row.balance() + " "
                + (row.newest() instanceof Newest(Position position, String type)
                        ? type + " " + position.value()
                        : "- 0");
    }

    private static List<String> lines(DrivenClient.Reply reply) {
        return reply.json()
                .required("balances")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }
}
