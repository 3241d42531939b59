package io.kestrel.sequencer;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A run of consecutive events in the window, known by their offsets in it. It keeps none of their data. */
final class Slice {
    private static final int CHARS_A_NAME = 64;

    record Found(int count, long newest) {
        static final Found NOTHING = new Found(0, 0);
    }

    private final long first;
    private final List<String> types = new ArrayList<>();
    private final Postings everything = new Postings(types);
    private final Map<String, Postings> byTag;
    private final Map<String, Committed> byKey;
    private long names;

    Slice(long after, int expectedNames) {
        this.first = after + 1;
        this.byTag = HashMap.newHashMap(expectedNames * 3 / 4);
        this.byKey = HashMap.newHashMap(expectedNames / 4);
    }

    long last() {
        return first + types.size() - 1;
    }

    long names() {
        return names;
    }

    Committed add(Append append) {
        long from = last() + 1;
        for (Event event : append.events()) {
            int offset = types.size();
            types.add(counted(event.type()));
            everything.add(offset);
            for (String tag : event.tags()) {
                Postings postings = byTag.get(counted(tag));
                if (postings == null) {
                    postings = new Postings(types);
                    byTag.put(tag, postings);
                }
                postings.add(offset);
            }
        }
        Committed positions = new Committed(Position.of(from), Position.of(last()), false);
        byKey.put(counted(append.key()), positions);
        return positions;
    }

    @Nullable
    Committed lookUp(String key) {
        return byKey.get(key);
    }

    /** The matches after position {@code after}, which must lie before this slice's end. */
    Found find(Query query, long after) {
        int from = (int) Math.max(0, after + 1 - first);
        if (query.matchesEverything()) return new Found(types.size() - from, last());

        List<Query.Item> items = query.items();
        if (items.size() == 1 && items.getFirst().tags().size() <= 1)
            return countWithoutWalking(items.getFirst(), from);

        // Items may overlap, and an event that matches two still counts once.
        BitSet matches = new BitSet(0);
        for (Query.Item item : items) {
            if (candidates(item) instanceof Postings rarest && rarest.newest() >= from)
                matches.or(matching(item, rarest));
        }
        matches.clear(0, from);
        return matches.isEmpty() ? Found.NOTHING : new Found(matches.cardinality(), first + matches.length() - 1);
    }

    /** The shape of a limit. In a rush thousands of its events are in flight, and each buyer needs their count. */
    private Found countWithoutWalking(Query.Item item, int from) {
        Postings candidates = candidates(item);
        if (candidates == null || candidates.newest() < from) return Found.NOTHING;
        if (item.types().isEmpty()) return new Found(candidates.countFrom(from), first + candidates.newest());

        int count = 0;
        int newest = 0;
        for (String type : item.types()) {
            if (candidates.ofType(type) instanceof Postings typed) {
                count += typed.countFrom(from);
                newest = Math.max(newest, typed.newest());
            }
        }
        return new Found(count, first + newest);
    }

    /**
     * This is the serial step, and one append may bring a thousand items. So no event is looked at: each name in the item
     * costs a machine word for 64 of them.
     */
    private BitSet matching(Query.Item item, Postings rarest) {
        BitSet matches = new BitSet(types.size());
        if (item.types().isEmpty()) matches.or(rarest.bits());
        for (String type : item.types()) {
            if (rarest.ofType(type) instanceof Postings typed) matches.or(typed.bits());
        }
        for (String tag : item.tags()) {
            if (byTag.get(tag) instanceof Postings other && other != rarest) matches.and(other.bits());
        }
        return matches;
    }

    /** The events with the item's rarest tag, or null if one of its tags is absent. */
    private @Nullable Postings candidates(Query.Item item) {
        Postings rarest = everything;
        for (String tag : item.tags()) {
            Postings postings = byTag.get(tag);
            if (postings == null) return null;
            if (postings.size() <= rarest.size()) rarest = postings;
        }
        return rarest;
    }

    private String counted(String name) {
        names += 1 + name.length() / CHARS_A_NAME;
        return name;
    }
}
