package io.kestrel.lab.torture.load;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Keys;
import io.kestrel.model.Query;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Makes up events, keys and queries from few enough names that they keep meeting. */
public final class Vocabulary {
    static final List<String> TYPES =
            List.of("Held", "Sold", "Released", "Used", "Returned", "Viewed", "sold", "show:1");

    /** Near misses, for a store that folds, trims, shortens or normalises names. */
    private static final List<String> LOOK_ALIKES = List.of(
            "Show:1",
            "show:1 ",
            "show:10",
            "show:",
            "Sold",
            "caf\u00e9",
            "cafe\u0301",
            "x".repeat(1_023) + "a",
            "x".repeat(1_023) + "b");

    private static final int RECENT_KEYS = 512;

    private final String run;
    private final AtomicLong serial = new AtomicLong();
    private final AtomicReferenceArray<@Nullable String> recentKeys = new AtomicReferenceArray<>(RECENT_KEYS);

    Vocabulary() {
        // Not from the seed: a seed may be run twice against one cluster.
        run = Long.toString(ThreadLocalRandom.current().nextLong(1L << 40), 36);
    }

    String unique(String prefix) {
        return prefix + run + "-" + serial.incrementAndGet();
    }

    /** No two events are alike, which is how the checker knows who sent each. */
    Event event(Dice dice, String type, List<String> tags) {
        String data = unique("torture/") + "/" + "kestrel".repeat(dice.below(40));
        Event event = Event.of(type, tags, Data.of(data));
        if (dice.percent(5))
            event = event.withId(
                    new UUID(dice.random().nextLong(), dice.random().nextLong()));
        return dice.percent(5) ? event.withMetadata(Map.of("by", "fan " + dice.below(100), "via", "\u2603")) : event;
    }

    Event anyEvent(Dice dice) {
        return event(dice, dice.oneOf(TYPES), dice.several(0, 4, () -> anyTag(dice)));
    }

    /** Keys are in time order as our client makes them, or in none. */
    Append append(Dice dice, List<Event> events, Clause... clauses) {
        String key = dice.percent(70) ? Keys.next() : unique(dice.below(1_000) + "-");
        // Low slots turn over within moments and high ones hardly ever, so that there are keys of every age.
        recentKeys.set(
                Math.min(RECENT_KEYS - 1, (int) (-Math.log(1 - dice.random().nextDouble()) * 40)), key);
        return new Append(events, Condition.of(clauses), key, dice.percent(30));
    }

    /** A key that may be committed, conflicted, in flight or unused. */
    String usedKey(Dice dice) {
        String key = recentKeys.get(dice.below(RECENT_KEYS));
        return key == null ? unique("unused-") : key;
    }

    String hotSeat(Dice dice) {
        return "seat:" + dice.below(12);
    }

    String show(Dice dice) {
        return "show:" + dice.below(4);
    }

    String fan(Dice dice) {
        return "fan:" + dice.below(dice.percent(50) ? 50 : 20_000);
    }

    String anyTag(Dice dice) {
        return switch (dice.below(10)) {
            case 0 ->
                dice.oneOf(LOOK_ALIKES.subList(0, dice.percent(10) ? LOOK_ALIKES.size() : LOOK_ALIKES.size() - 2));
            case 1 -> hotSeat(dice);
            case 2, 3, 4 -> fan(dice);
            case 5, 6 -> "zone:" + dice.below(3);
            default -> show(dice);
        };
    }

    Query anyQuery(Dice dice) {
        if (dice.percent(5)) return Query.ALL;
        return new Query(dice.several(1, dice.percent(70) ? 1 : 3, () -> anyItem(dice)));
    }

    private Query.Item anyItem(Dice dice) {
        boolean typeOnly = dice.percent(15);
        List<String> types = typeOnly || dice.percent(40) ? dice.several(1, 2, () -> dice.oneOf(TYPES)) : List.of();
        return new Query.Item(
                types, typeOnly ? List.of() : dice.several(1, dice.percent(60) ? 1 : 3, () -> anyTag(dice)));
    }
}
