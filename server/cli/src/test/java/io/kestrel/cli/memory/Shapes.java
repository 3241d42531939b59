package io.kestrel.cli.memory;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.PoolLimits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.Selection;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.EventStore;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Requests and events at the extremes of what is legal: as many objects as possible for their bytes, or as many bytes. Those that
 * a node reads in another way when they are large come in two sizes.
 */
final class Shapes {
    /** One letter beyond Latin-1 doubles the memory of a whole string. */
    private static final String WIDE = "\u0100" + "w".repeat(Limits.NAME_BYTES - 8);
    /** In JSON each of these takes six bytes. */
    private static final String ESCAPED = "\1";

    private static final Event LEAST = Event.of("A");
    private static final String RULED = "Ruled";
    private static final int CLOSED_KEYS = 600;
    private static final String SEAT = "\u0101" + ESCAPED.repeat(Limits.NAME_BYTES - 8);
    private static final int WIDE_PICK = 1000;

    static final String LONGEST_KEY = "k".repeat(Limits.NAME_BYTES);
    static final Rule WIDEST_RULE =
            Rule.onTag("wide", WIDE, 1, names(Limits.RULE_TYPES, 0, WIDE).toArray(String[]::new));
    /** The log has more of each type than a socket's buffers take. */
    static final List<String> STORED_TYPES = List.of("Data", "Escaped", "Least", "Tags", "Metadata");

    private Shapes() {}

    static Map<String, Append> appends() {
        Map<String, Append> shapes = new LinkedHashMap<>();
        shapes.put("one event", Append.of(LEAST));
        shapes.put("most events", Append.of(Collections.nCopies(Limits.EVENTS_PER_APPEND, LEAST)));
        shapes.put("events with ids", Append.of(list(1000, _ -> LEAST.withId(UUID.randomUUID()))));
        for (int events : List.of(100, 400)) {
            shapes.put(events + " events of short tags", Append.of(list(events, i -> tagged("A", i, ""))));
            shapes.put(events + " events of short metadata", Append.of(list(events, i -> described("A", i))));
        }
        shapes.put("tags under a rule", Append.of(list(100, i -> tagged(RULED, i, "#"))));
        shapes.put("a few wide tags", Append.of(Event.of("A", names(56, 0, WIDE).toArray(String[]::new))));
        shapes.put("many wide tags", Append.of(list(8, i -> tagged("A", i, WIDE))));
        shapes.put("wide metadata", Append.of(list(8, _ -> LEAST.withMetadata(Map.of("m", WIDE.repeat(63))))));
        shapes.put("some data", Append.of(LEAST.withData("x".repeat(33 << 10))));
        shapes.put("most data", Append.of(list(8, _ -> LEAST.withData("x".repeat(Limits.DATA_BYTES - 1)))));
        shapes.put(
                "most clauses",
                Append.of(LEAST)
                        .onlyIf(new Condition(
                                list(Limits.QUERY_ITEMS, i -> Clause.noneEver(Query.tagged(name(i, "!")))))));
        shapes.put(
                "most empty clauses",
                Append.of(LEAST)
                        .onlyIf(new Condition(
                                list(Limits.QUERY_ITEMS, _ -> new Clause(Query.ALL, Position.START, 1 << 20)))));
        shapes.put(
                "most limits",
                new Append(
                        List.of(LEAST),
                        Condition.NONE,
                        list(Limits.QUERY_ITEMS, _ -> new Limit(Query.ofTypes("A"), Query.ALL, 1)),
                        "k",
                        false,
                        false));
        queries()
                .forEach((name, query) ->
                        shapes.put("a clause of " + name, Append.of(LEAST).onlyIf(Clause.noneEver(query))));
        return shapes;
    }

    static Map<String, Append> picks() {
        Map<String, Append> shapes = new LinkedHashMap<>();
        Append least = Append.of(LEAST.forEachPicked());
        shapes.put("a pick", least.picking(Pick.of(1, "p")));
        shapes.put("a pick of most pools", least.picking(new Pick(names(PoolLimits.POOLS_PER_PICK, 0, ""), 1)));
        shapes.put(
                "a pick of most types",
                Append.of(list(5000, i -> Event.of(name(i, "")).forEachPicked()))
                        .picking(Pick.of(1, "p")));
        return shapes;
    }

    /** The node has each, under its name as the key. */
    static List<Pool> pools() {
        return List.of(
                new Pool("wide-tags", "seats", List.of(names(WIDE_PICK, 0, SEAT))),
                new Pool("most-tags", "seats", List.of(names(PoolLimits.TAGS, 0, ""))),
                new Pool("most-rows", "seats", list(PoolLimits.TAGS, i -> List.of(name(i, "")))));
    }

    /** It has committed, so it is answered with all its tags. */
    static Append widestPick() {
        return Append.of(Event.of("Seated").forEachPicked())
                .picking(Pick.of(WIDE_PICK, "wide-tags"))
                .withKey("picked");
    }

    static Map<String, Group> groups() {
        Map<String, Group> shapes = new LinkedHashMap<>();
        for (int members : List.of(2, 4000, Limits.EVENTS_PER_APPEND))
            shapes.put(
                    members + " members",
                    new Group(
                            Condition.NONE, list(members, i -> Append.of(LEAST).withKey(name(i, "")))));
        shapes.put(
                "members without keys",
                new Group(
                        Condition.NONE,
                        list(Limits.EVENTS_PER_APPEND, _ -> Append.of(LEAST).withKey(""))));
        return shapes;
    }

    /** None matches a stored event. */
    static Map<String, Query> queries() {
        Map<String, Query> shapes = new LinkedHashMap<>();
        shapes.put("one tag", Query.tagged("!"));
        shapes.put(
                "most items",
                new Query(list(Limits.QUERY_ITEMS, i -> new Query.Item(List.of(), List.of(name(i, "!"))))));
        shapes.put("most types", new Query(List.of(new Query.Item(names(Limits.QUERY_NAMES, 0, ""), List.of()))));
        shapes.put(
                "most tags",
                new Query(list(Limits.QUERY_ITEMS, i -> new Query.Item(List.of(), names(16, 16 * i, "!")))));
        shapes.put(
                "items of many types and a tag",
                new Query(list(500, i -> new Query.Item(names(15, 15 * i, ""), List.of(name(i, "!"))))));
        shapes.put("wide names", new Query(List.of(new Query.Item(names(200, 0, WIDE), List.of()))));
        return shapes;
    }

    static Map<String, Read> reads() {
        Map<String, Read> shapes = new LinkedHashMap<>();
        queries().forEach((name, query) -> shapes.put(name, Read.of(Selection.events(query))));
        shapes.put(
                "most selections",
                new Read(list(Limits.QUERY_ITEMS, _ -> Selection.events(Query.ALL)), Consistency.FRESH));
        return shapes;
    }

    static Group closedKeys() {
        return new Group(Condition.NONE, list(CLOSED_KEYS, i -> Append.of(LEAST).withKey("closed" + i)));
    }

    static Append missing(String type) {
        return new Append(List.of(LEAST), Condition.of(Clause.noneEver(Query.ofTypes(type))), "missing", true);
    }

    /** Gives a node what the longest answers are made of. */
    static void fill(EventStore store, Administration admin) {
        Caller caller = Caller.within(0, Duration.ofMinutes(5));
        List<List<Event>> batches = List.of(
                Collections.nCopies(Limits.EVENTS_PER_APPEND, Event.of("Least")),
                Collections.nCopies(2000, tagged("Tags", 0, "")),
                Collections.nCopies(1000, described("Metadata", 0)),
                Collections.nCopies(25, Event.of("Data").withData("x".repeat(30_000))),
                List.of(Event.of("Escaped").withData(ESCAPED.repeat(Limits.DATA_BYTES))));
        for (List<Event> events : batches) {
            for (int i = 0; i < 8; i++) require(AppendResult.Committed.class, store, Append.of(events), caller);
        }
        for (int i = 0; i < 8; i++) {
            String row = "place:" + i + "x".repeat(1000);
            require(
                    AppendResult.Committed.class,
                    store,
                    Append.of(list(1000, place -> Event.of("Placed", row + place))),
                    caller);
        }
        admin.changeRule(RuleChange.set(Rule.onPrefix("places", "place:", 1, "Placed")), caller)
                .join();
        for (int i = 0; i < CLOSED_KEYS; i++) {
            String tag = name(i, "\u0100" + ESCAPED.repeat(Limits.NAME_BYTES - 8));
            var overTheLimit = new Append(
                    List.of(Event.of("A", tag)),
                    Condition.NONE,
                    List.of(new Limit(Query.tagged(tag), Query.ALL, 0)),
                    "closed" + i,
                    false,
                    false);
            require(AppendResult.Declined.class, store, overTheLimit, caller);
        }
        admin.changeRule(RuleChange.set(Rule.onPrefix("prefix", "#", 10, RULED)), caller)
                .join();
        admin.changeRule(RuleChange.set(Rule.onPrefix("seats", SEAT, 1, "Seated")), caller)
                .join();
        for (Pool pool : pools())
            admin.changePool(new PoolChange(pool.name(), pool, pool.name()), caller)
                    .join();
        require(AppendResult.Committed.class, store, widestPick(), caller);
        for (int i = 0; i < 100; i++)
            admin.changeRule(
                            RuleChange.set(new Rule("wide" + i, WIDE + i, false, WIDEST_RULE.taken(), List.of(), 1)),
                            caller)
                    .join();
    }

    private static void require(Class<?> outcome, EventStore store, Append append, Caller caller) {
        AppendResult answer;
        do answer = store.append(Group.of(append), caller).join().getFirst();
        while (caller.nanosLeft() > 0
                && (answer instanceof AppendResult.Refused || answer instanceof AppendResult.Unknown));
        if (!outcome.isInstance(answer)) throw new IllegalStateException(answer.toString());
    }

    private static Event tagged(String type, int event, String prefix) {
        return Event.of(
                type,
                names(Limits.TAGS_PER_EVENT, event * Limits.TAGS_PER_EVENT, prefix)
                        .toArray(String[]::new));
    }

    private static Event described(String type, int event) {
        return Event.of(type)
                .withMetadata(names(Limits.METADATA_ENTRIES, event % 16 * Limits.METADATA_ENTRIES, "").stream()
                        .collect(Collectors.toMap(name -> name, _ -> "v")));
    }

    private static List<String> names(int count, int first, String prefix) {
        return list(count, i -> name(first + i, prefix));
    }

    private static String name(int number, String prefix) {
        return prefix + Integer.toString(number, Character.MAX_RADIX);
    }

    private static <T> List<T> list(int count, IntFunction<T> element) {
        return IntStream.range(0, count).mapToObj(element).toList();
    }
}
