package io.kestrel.cli.train;

import io.kestrel.client.AsyncClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Every kind of call, with every kind of answer, about a warehouse that exists only to name them. One thread uses it. */
final class TrainingCalls {
    static final List<Rule> RULES = List.of(
            Rule.onPrefix("bins", "bin:", 3, "Stored").less("Picked"),
            Rule.onPrefix("lots", "lot:", 500, "Stored", "Reserved").less("Picked", "Cancelled"),
            Rule.onPrefix("shelves", "shelf:", 1, "Shelved").less("Unshelved"),
            Rule.onTag("dock", "dock:0", 1 << 30, "Stored"),
            Rule.onPrefix("silos", "silo:", Limit.UNBOUNDED, "Filled")
                    .less("Drawn")
                    .summing());

    private static final int RACKS = 6;
    private static final int AISLES = 300;
    private static final int ITEMS = 200_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private Append earlier = Append.of(Event.of("Opened"));

    static List<Pool> pools() {
        List<Pool> pools = new ArrayList<>();
        for (int rack = 0; rack < RACKS; rack++) {
            List<List<String>> rows = new ArrayList<>();
            for (int shelf = 0; shelf < 300 * (rack + 1); shelf++) {
                if (shelf % 30 == 0) rows.add(new ArrayList<>());
                rows.getLast().add("shelf:" + rack + "/" + shelf);
            }
            pools.add(new Pool("rack-" + rack, "shelves", rows));
        }
        return pools;
    }

    static Query subscription(int number) {
        return number % 8 == 0
                ? Query.typeAndTags("Stored", "aisle:" + number).or(Query.tagged("dock:" + number))
                : Query.tagged("aisle:" + number);
    }

    int any(int bound) {
        return random.nextInt(bound);
    }

    /** @param wave each has a lot of its own, which many want at once until it is full */
    CompletableFuture<?> next(AsyncClient client, NodeHandle node, int wave, Duration timeout) {
        String item = "item:" + any(any(4) == 0 ? 2000 : ITEMS);
        String lot = "lot:" + (any(3) == 0 ? wave : 1000 + any(ITEMS));
        int choice = any(100);
        if (choice < 4) return client.decide(weigh("silo:" + (any(2) == 0 ? wave : 1000 + any(2000)), lot));
        if (choice < 6) return client.append(lend(item));
        if (choice < 10) return client.append(remember(shelve(item, wave)));
        if (choice < 20) return client.append(remember(Append.of(events("Counted", item))));
        if (choice < 40)
            return client.decide(
                    Decision.toAppend(events(any(5) == 0 ? "Picked" : "Stored", "bin:" + any(ITEMS / 8), lot)));
        if (choice < 65) return client.decide(reserve(item, lot));
        if (choice < 80) return client.append(remember(move(item, client)));
        if (choice < 84)
            return client.append(Append.of(events("Cancelled", lot)).within(limitOn(lot, 400)));
        if (choice < 88) return client.decide(number(any(3)));
        return switch (choice) {
            case 88, 89 -> client.append(earlier);
            case 90 -> client.abandon(any(2) == 0 ? earlier.key() : Keys.next());
            case 91 -> client.lookUp(earlier.key());
            case 92, 93 -> node.append(move(item, client), timeout);
            case 94, 95 -> node.read(Read.of(Selection.count(Query.typeAndTags("Reserved", lot))), timeout);
            case 96 ->
                node.read(
                        Read.of(Selection.events(Query.tagged(item, "aisle:1")).limit(20)), timeout);
            default ->
                node.read(
                        Read.of(Selection.events(Query.tagged(item)).limit(1 + any(3)))
                                .with(Consistency.ANY),
                        timeout);
        };
    }

    private Decision<String> reserve(String item, String lot) {
        List<Event> events = events("Reserved", item, lot);
        var last = Fact.latestType(Query.tagged(item));
        var elsewhere = any(2) == 0
                ? Fact.latest(Query.tagged("item:" + any(ITEMS)))
                : Fact.exists(Query.typeAndTags("Lost", item));
        Decision<String> decision = (any(2) == 0 ? Decision.given(last) : Decision.given(last, elsewhere))
                .<String>then(
                        facts -> facts.get(last).filter("Reserved"::equals).isPresent()
                                ? Verdict.no("reserved")
                                : Verdict.append(events))
                .within(limitOn(item, 4), "too many");
        if (any(2) == 0) decision = decision.within(limitOn(lot, 300), "the lot is full");
        return any(4) == 0 ? decision.withKey(any(4) == 0 ? "order-" + random.nextLong() : Keys.next()) : decision;
    }

    /** More is drawn than filled, so a silo is often empty. A few come after their deadline. */
    private Decision<String> weigh(String silo, String lot) {
        Decision<String> decision = Decision.toAppend(events(any(3) == 0 ? "Filled" : "Drawn", silo, lot).stream()
                .map(event -> event.withAmount(silo, any(100)))
                .toList());
        return switch (any(6)) {
            case 0 -> decision.notAfter(Instant.now().plusMillis(any(1000) - 100));
            case 1 -> decision.within(Limit.atMost(50_000, Query.tagged(silo)).summing(), "worn out");
            default -> decision;
        };
    }

    private Append lend(String item) {
        FollowUp recall = FollowUp.after(Duration.ofMillis(any(8) == 0 ? 1 + any(900) : 300), events("Recalled", item));
        return Append.of(events("Lent", item)).followedBy(recall.unless(Query.tagged(item)));
    }

    /** Most stay, so the racks fill up. */
    private Append shelve(String item, int wave) {
        Append append = Append.of(Event.of("Shelved", item, "aisle:" + any(AISLES))
                        .withData("x".repeat(any(400)))
                        .forEachPicked())
                .picking(Pick.of(1 + any(4), "rack-" + wave % RACKS));
        return any(3) == 0
                ? append.followedBy(FollowUp.after(
                        Duration.ofMillis(300), Event.of("Unshelved").forEachPicked()))
                : append;
    }

    /** A decision that really is serial. */
    private static Decision<String> number(int counter) {
        Fact<Long> issued = Fact.count(Query.tagged("counter:" + counter));
        return Decision.given(issued)
                .then(facts -> Verdict.append(
                        Event.of("Numbered", "counter:" + counter).withData("" + facts.get(issued))));
    }

    private Append move(String item, AsyncClient client) {
        List<Query.Item> watched = new ArrayList<>();
        for (int left = 1 + any(3); left > 0; left--)
            watched.add(new Query.Item(
                    List.of("Moved", "Reserved", "Lost"), List.of(left == 1 ? item : "item:" + any(ITEMS))));
        return Append.of(events("Moved", item)).onlyIf(Clause.noneAfter(new Query(watched), client.lastSeen()));
    }

    private static Limit limitOn(String tag, long atMost) {
        return Limit.atMost(atMost, Query.of(new Query.Item(List.of("Reserved", "Stored"), List.of(tag))))
                .less(Query.of(new Query.Item(List.of("Cancelled", "Picked"), List.of(tag))));
    }

    private Append remember(Append append) {
        earlier = append;
        return append;
    }

    private List<Event> events(String type, String... tags) {
        List<Event> events = new ArrayList<>();
        for (int left = any(3) == 0 ? 1 + any(6) : 1; left > 0; left--) {
            List<String> all = new ArrayList<>(List.of(tags));
            all.add("aisle:" + any(AISLES));
            if (any(2) == 0) all.add(any(50) == 0 ? "dock:0" : "parcel:" + random.nextLong());
            Event event = Event.of(type, all, Data.wrap(new byte[any(any(200) == 0 ? 20_000 : 400)]));
            if (any(20) == 0)
                event = event.withId(new UUID(random.nextLong(), left)).withMetadata(Map.of("by", "Zoë"));
            events.add(event);
        }
        return events;
    }
}
