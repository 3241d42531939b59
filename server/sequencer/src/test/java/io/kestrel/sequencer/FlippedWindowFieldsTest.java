package io.kestrel.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Like {@link FlippedWindowTest}, for every number, set and map that a busy window has, whatever its name. */
class FlippedWindowFieldsTest {
    private static final RuleSet RULES = RuleSet.EMPTY.with(Rule.onTag("full", "show", 70, "Sold"));
    private static final History EMPTY_LOG = new PlainLog().asOf(0);
    private static final List<Integer> BITS = List.of(0, 1, 2, 5);

    private interface Flip {
        void of(int bit) throws ReflectiveOperationException;
    }

    private record Place(String name, Flip flip) {}

    @Test
    void noVerdictChanges() throws ReflectiveOperationException {
        List<AppendResult> right = answersOf(busy());
        int places = placesIn(busy()).size();
        Set<String> misleading = new TreeSet<>();

        for (int number = 0; number < places; number++) {
            for (int bit : BITS) {
                Sequencer sequencer = busy();
                Place place = placesIn(sequencer).get(number);
                place.flip.of(bit);
                try {
                    if (!answersOf(sequencer).equals(right)) misleading.add(place.name);
                } catch (IllegalStateException | IndexOutOfBoundsException _) {
                    // The leader stops.
                }
            }
        }

        assertThat(places).isGreaterThan(50);
        assertThat(misleading).isEmpty();
    }

    private static Sequencer busy() {
        var sequencer = new Sequencer(EMPTY_LOG, RULES, new WindowSize(160, 1000, 1000), new RuleActivity());
        for (int pair = 0; pair < 35; pair++) judge(sequencer, saleOf(pair));
        answersOf(sequencer, "early");
        return sequencer;
    }

    private static Append saleOf(int pair) {
        return Append.of(Event.of("Sold", "show", "card").withAmount("card", 5), Event.of("Sold", "show"))
                .withKey("pair" + pair);
    }

    private static List<AppendResult> answersOf(Sequencer sequencer) {
        return answersOf(sequencer, "late");
    }

    private static List<AppendResult> answersOf(Sequencer sequencer, String key) {
        Query both = Query.typeAndTags("Sold", "show", "card");
        Query onCard = Query.typeAndTags("Sold", "card");
        Append look = Append.of(Event.of("Seen"));
        List<Append> appends = new ArrayList<>(List.of(
                saleOf(3),
                saleOf(34),
                look.withKey("closed-early"),
                saleOf(0).withKey("closed-" + key),
                look.withKey("a" + key).onlyIf(new Clause(both, Position.START, 34)),
                look.withKey("b" + key).onlyIf(new Clause(both, Position.START, 35)),
                look.withKey("c" + key).onlyIf(new Clause(onCard, Position.START, 34)),
                Append.of(Event.of("Sold", "card").withAmount("card", 1))
                        .within(Limit.atMost(175, onCard).summing())
                        .withKey("d" + key)));
        if (key.equals("early")) appends.remove(2);
        return appends.stream().map(append -> judge(sequencer, append)).toList();
    }

    private static AppendResult judge(Sequencer sequencer, Append append) {
        return sequencer
                .admit(Groups.findingsOf(Group.of(append)).advance(EMPTY_LOG, RULES))
                .answers()
                .getFirst();
    }

    private static List<Place> placesIn(Sequencer sequencer) throws ReflectiveOperationException {
        Field window = Sequencer.class.getDeclaredField("window");
        window.setAccessible(true);
        List<Place> places = new ArrayList<>();
        collect("", window.get(sequencer), places, Collections.newSetFromMap(new IdentityHashMap<>()));
        return places;
    }

    @SuppressWarnings("unchecked")
    private static void collect(String name, @Nullable Object held, List<Place> places, Set<Object> seen)
            throws ReflectiveOperationException {
        if (held == null || !seen.add(held)) return;
        switch (held) {
            case int[] ints
            when !name.startsWith("NameChains") -> {
                for (int at : List.of(0, ints.length / 2)) places.add(new Place(name, bit -> ints[at] ^= 1 << bit));
            }
            case BitSet set -> {
                for (int at : set.stream().limit(3).toArray()) places.add(new Place(name, _ -> set.flip(at)));
            }
            case Map<?, ?> any -> {
                var map = (Map<String, Object>) any;
                // An entry whose key has changed is no longer found.
                for (String key : new TreeSet<>(map.keySet())) {
                    places.add(new Place(name, _ -> map.put(key + "?", map.remove(key))));
                    collect(name, map.get(key), places, seen);
                }
            }
            case Collection<?> all -> collect(name, all.toArray(), places, seen);
            case Object[] all -> {
                for (Object each : all) collect(name, each, places, seen);
            }
            default -> collectFields(held, places, seen);
        }
    }

    private static void collectFields(Object owner, List<Place> places, Set<Object> seen)
            throws ReflectiveOperationException {
        Class<?> type = owner.getClass();
        if (!type.getName().startsWith("io.kestrel") || type.isHidden()) return;
        for (Field field : type.getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers())) continue;
            field.setAccessible(true);
            String name = type.getSimpleName() + "." + field.getName();
            switch (field.get(owner)) {
                case Integer value
                when !type.isRecord() -> places.add(new Place(name, bit -> field.set(owner, value ^ (1 << bit))));
                case Long value
                when !type.isRecord() -> places.add(new Place(name, bit -> field.set(owner, value ^ (1L << bit))));
                case null -> {}
                case Object other -> collect(name, other, places, seen);
            }
        }
    }
}
