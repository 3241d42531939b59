package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The appends that limits and rules judge, and the keys that they close. Balances are kept small, so that they are at one
 * end of their range much of the time, and a balance that is off by one changes the answer.
 */
final class Quotas {
    static final List<String> TAKING = List.of("Held", "Sold");
    static final List<String> RETURNING = List.of("Released", "Refunded");

    private static final int KEEPERS = 3;
    private static final int SHARED_TAGS = 4;

    private final Doors doors;
    private final Calls calls;
    private final Vocabulary words;
    private final Readers readers;

    /** Tags that only the appends' own limits guard. */
    private final String limited;

    /** Tags that a rule guards from the start of the run to its end, whatever else the keepers set on them. */
    private final String ruled;

    private final List<RuleKeeper> keepers;

    Quotas(Doors doors, Calls calls, Vocabulary words, Readers readers, HistoryWriter history) {
        this.doors = doors;
        this.calls = calls;
        this.words = words;
        this.readers = readers;
        limited = words.unique("quota:") + ":";
        ruled = words.unique("lot:") + ":";
        keepers = Stream.generate(() -> new RuleKeeper(doors, calls, words, history, ruled))
                .limit(KEEPERS)
                .toList();
    }

    /** The work of the admins, each of which lasts as long as the run. */
    List<Runnable> admins(BooleanSupplier running, Dice source) {
        List<Runnable> admins = new ArrayList<>();
        Dice first = source.split();
        var standing =
                new Rule(words.unique("standing-") + "-few", ruled, true, List.of("Sold"), List.of("Refunded"), 4);
        admins.add(() -> keepers.getFirst().apply(RuleChange.set(standing), first));
        for (RuleKeeper keeper : keepers) {
            Dice dice = source.split();
            admins.add(() ->
                    keeper.run(running, tag -> send(words.append(dice, order(dice, List.of(tag))), dice), dice));
        }
        return admins;
    }

    void anyErrand(Dice dice) {
        int roll = dice.below(100);
        if (roll < 35) send(anyAppend(dice), dice);
        else if (roll < 45) limitALongHistory(dice);
        else if (roll < 57) sendAGroup(dice);
        else if (roll < 67) resendOnceThereIsRoom(dice);
        else if (roll < 77) sendWithTheMark(dice);
        else if (roll < 89) sendWithoutKey(dice);
        else if (roll < 96) abandonInFlight(dice);
        else if (roll < 98) abandonAnyKey(dice);
        else sendAMalformedLimit(dice);
    }

    /** Twice as many buyers as a new tag has room for, all at once, so that only the window can keep its limit. */
    void rushALimit(Dice dice) {
        String tag = words.unique(limited);
        Stream.generate(dice::split)
                .limit(8)
                .map(own -> CompletableFuture.runAsync(
                        () -> send(
                                words.append(own, List.of(words.event(own, "Sold", List.of(tag))))
                                        .within(limitOn(tag, 4, own)),
                                own),
                        Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Sets a rule on a new tag, and as soon as that is acknowledged sells more than it allows. */
    void overdrawANewRule(String node, Dice dice) {
        String tag = words.unique("last:");
        var rule = new Rule(words.unique("last-") + "-few", tag, false, List.of("Sold"), List.of(), 1);
        if (!keepers.getFirst().apply(RuleChange.set(rule), dice)) return;
        var order = new Exchange(words.append(dice, dice.several(2, 2, () -> words.event(dice, "Sold", List.of(tag)))));
        calls.sendUntilJudged(doors.to(node, dice), order, dice);
    }

    /** A rush whose buyers are sure to meet in the window, even if the leader takes calls one by one. */
    void overdrawInAGroup(Dice dice) {
        String tag = words.unique(limited);
        List<Append> sales = dice.several(
                8,
                8,
                () -> words.append(dice, List.of(words.event(dice, "Sold", List.of(tag))))
                        .within(limitOn(tag, 4, dice)));
        calls.sendUntilJudged(doors.any(dice), new Exchange(new Group(Condition.NONE, sales), -1), dice);
    }

    /** One or two tags, of which some have limits, some rules and some both. A few have a condition too. */
    private Append anyAppend(Dice dice) {
        List<String> tags = dice
                .several(1, dice.percent(70) ? 1 : 2, () -> dice.percent(50) ? limitedTag(dice) : ruledTag(dice))
                .stream()
                .distinct()
                .toList();
        List<Event> events = order(dice, tags);
        List<Limit> limits = tags.stream()
                .filter(tag -> tag.startsWith(limited) || dice.percent(20))
                .map(tag -> limitOn(tag, dice.percent(80) ? 4 : dice.below(7), dice))
                .toList();
        Append append = words.append(dice, events).within(limits);
        if (dice.percent(85)) return append;
        return append.onlyIf(
                new Clause(Query.tagged(tags.getFirst()), Position.of(calls.highestSeen()), dice.below(2)));
    }

    /** Balances of the tags that every other errand writes, and that reach from the window into the index's files. */
    private void limitALongHistory(Dice dice) {
        List<String> tags = dice.several(1, dice.percent(70) ? 1 : 2, () -> words.anyTag(dice));
        Query taken = new Query(List.of(
                new Query.Item(List.of("Held", "Used"), tags), new Query.Item(List.of("Viewed"), tags.subList(0, 1))));
        Query returned = Query.of(new Query.Item(List.of("Released"), tags));
        Read counts = Read.of(Selection.count(taken), Selection.count(returned)).with(readers.consistency(dice));
        calls.read(counts, dice).ifPresent(read -> {
            boolean comesBack = dice.percent(70);
            long balance =
                    read.first().count() - (comesBack ? read.matches().get(1).count() : 0);
            List<Event> events = dice.several(1, 3, () -> words.event(dice, "Held", tags));
            Limit limit = Limit.atMost(Math.max(0, balance + events.size() + dice.between(-1, 2)), taken);
            send(words.append(dice, events).within(comesBack ? limit.less(returned) : limit), dice);
        });
    }

    /** A member's balance includes the members before it. */
    private void sendAGroup(Dice dice) {
        calls.send(new Exchange(new Group(Condition.NONE, dice.several(2, 5, () -> anyAppend(dice))), -1), dice);
    }

    /** What a copy that was held up would find: its request was Declined, but the balance has fallen since. */
    private void resendOnceThereIsRoom(Dice dice) {
        boolean byRule = dice.percent(50);
        String tag = words.unique(byRule ? ruled : limited);
        List<Limit> limits = byRule ? List.of() : List.of(limitOn(tag, 4, dice));
        BiFunction<String, Integer, Append> units = (type, count) -> words.append(
                        dice, dice.several(count, count, () -> words.event(dice, type, List.of(tag))))
                .within(limits);
        send(units.apply("Sold", 4), dice);
        Append late = units.apply("Sold", 1);
        var exchange = new Exchange(late);
        calls.attempt(exchange, doors.any(dice), Calls.timeout(dice));
        if (dice.percent(50)) calls.lookUp(late.key(), Consistency.FRESH, dice);
        send(units.apply("Refunded", 2), dice);
        // Long enough, now and then, for the leader to change.
        if (dice.percent(15)) dice.pause(500, 3_000);
        if (dice.percent(30)) send(units.apply("Sold", 1).withKey(late.key()), dice);
        calls.send(exchange, dice);
    }

    /** Its key stays out of the vocabulary, since nobody else may have seen it. */
    private void sendWithTheMark(Dice dice) {
        var exchange = Exchange.neverSent(anyAppend(dice).withKey(Keys.next()));
        calls.attempt(exchange, dice.percent(70) ? doors.anyDirect(dice) : doors.anyClient(dice), Calls.timeout(dice));
        calls.settle(exchange, dice);
        calls.record(exchange);
    }

    private void sendWithoutKey(Dice dice) {
        List<Event> events = order(dice, List.of(ruledTag(dice)));
        calls.sendWithoutKey(
                events.stream()
                        .map(event -> Event.of(event.type(), event.tags(), event.data()))
                        .toList(),
                dice);
    }

    /** Either may win. Whichever does, both must say so. */
    private void abandonInFlight(Dice dice) {
        Append append = dice.percent(50) ? anyAppend(dice) : words.append(dice, List.of(words.anyEvent(dice)));
        Dice own = dice.split();
        var sending = CompletableFuture.runAsync(() -> send(append, own), Thread::startVirtualThread);
        if (dice.percent(50)) dice.pause(0, 10);
        calls.abandon(append.key(), dice);
        calls.lookUp(append.key(), Consistency.FRESH, dice);
        sending.join();
    }

    private void abandonAnyKey(Dice dice) {
        String key = words.usedKey(dice);
        calls.abandon(key, dice);
        send(anyAppend(dice).withKey(key), dice);
    }

    private void sendAMalformedLimit(Dice dice) {
        String tag = limitedTag(dice);
        Limit limit = switch (dice.below(3)) {
            case 0 -> Limit.atMost(4, Query.ALL);
            case 1 -> Limit.atMost(4, Query.tagged(tag)).less(Query.tagged(tag));
            default -> limitOn(tag + "?", 4, dice);
        };
        send(Append.of(order(dice, List.of(tag))).within(limit), dice);
    }

    /** Takes some units, gives some back, or swaps. */
    private List<Event> order(Dice dice, List<String> tags) {
        int kind = dice.below(10);
        Function<List<String>, List<Event>> units =
                types -> dice.several(1, dice.percent(60) ? 1 : 3, () -> words.event(dice, dice.oneOf(types), tags));
        if (kind < 8) return units.apply(kind < 5 ? TAKING : RETURNING);
        return dice.shuffled(Stream.concat(units.apply(TAKING).stream(), units.apply(RETURNING).stream())
                .toList());
    }

    /** The same balance, written as one item or as several. */
    private static Limit limitOn(String tag, long atMost, Dice dice) {
        Function<List<String>, Query> query = types -> dice.percent(70)
                ? Query.of(new Query.Item(types, List.of(tag)))
                : new Query(types.stream()
                        .map(type -> new Query.Item(List.of(type), List.of(tag)))
                        .toList());
        return Limit.atMost(atMost, query.apply(TAKING)).less(query.apply(RETURNING));
    }

    private String limitedTag(Dice dice) {
        return limited + dice.below(SHARED_TAGS);
    }

    private String ruledTag(Dice dice) {
        return dice.percent(80) ? dice.oneOf(keepers).tag(dice) : ruled + dice.below(SHARED_TAGS);
    }

    private void send(Append append, Dice dice) {
        calls.send(new Exchange(append), dice);
    }
}
