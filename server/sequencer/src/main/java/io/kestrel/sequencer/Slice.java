package io.kestrel.sequencer;

import static io.kestrel.sequencer.NameChains.withParity;
import static io.kestrel.sequencer.NameChains.withoutParity;

import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Int128;
import io.kestrel.model.Position;
import io.kestrel.sequencer.flat.FlatGroup;
import io.kestrel.sequencer.flat.NameHash;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A run of consecutive events in the window, known by their offsets in it. It keeps none of their data. */
final class Slice {
    record Found(int count, long newest) {
        static final Found NOTHING = new Found(0, 0);
    }

    /** A tag that a clause has asked about: its events among the entries through {@code throughEntry}. */
    private static final class Asked {
        final Postings postings;
        int throughEntry = withParity(NameChains.NONE);

        Asked(Postings postings) {
            this.postings = postings;
        }
    }

    /** In the names of {@link WindowSize}: an answer, its reason and its place in a list. */
    private static final int CLOSED_KEY_WEIGHT = 2;

    /** The same for the first amount of a tag and type: a map, two entries and the sums. */
    private static final int SUMS_WEIGHT = 6;

    private static final int BYTES_A_NAME = 64;

    /** Beyond every event's offset. */
    private static final int FIRST_CLOSED = 1 << 29;

    /** A balance of up to this many events is found by looking at them. */
    private static final int MOST_WALKED = 4;

    private final long first;
    private final long closedBefore;
    private final List<Declined> closed = new ArrayList<>(0);

    /**
     * A tag's value is its event's offset. A key's is the complement of its append's last offset, or of {@link #FIRST_CLOSED} plus
     * its place in {@link #closed}.
     */
    private final NameChains chains;

    private final Postings everything = new Postings(this::typeAt);
    private final Map<String, Asked> asked = new HashMap<>();

    private final SliceAmounts amounts;

    /** For each event, its type's entry in the chains, and then whether it begins an append. With parity. */
    private int[] typeEntries = new int[16];

    private int events;
    private long names;

    Slice(long after, long closedBefore, NameChains empty) {
        this.closedBefore = closedBefore;
        this.first = after + 1;
        this.chains = empty;
        this.amounts = new SliceAmounts(empty);
    }

    /** Ends this slice, so that another can have its memory. */
    NameChains recycled() {
        return chains.cleared();
    }

    long start() {
        return first - 1;
    }

    long closedBefore() {
        return closedBefore;
    }

    long last() {
        return first + events - 1;
    }

    long names() {
        return names;
    }

    /** How many keys the log has closed by the end of this slice. */
    long closedThrough() {
        return closedBefore + closed.size();
    }

    void close(String key, Declined answer) {
        byte[] utf8 = key.getBytes(StandardCharsets.UTF_8);
        chains.link(chains.add(utf8, 0, utf8.length), NameHash.of(key), ~(FIRST_CLOSED + closed.size()));
        closed.add(answer);
        names += CLOSED_KEY_WEIGHT
                + weightOf(key.length())
                + weightOf(answer.tag().length());
    }

    Committed add(FlatGroup group, int member) {
        long from = last() + 1;
        for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
            int typeEntry = copy(group, group.type(event, 0));
            beginEvent(typeEntry, event == group.firstEvent(member));
            for (int number = 0; number < group.tags(event); number++) {
                int tag = group.tag(event, number);
                int tagEntry = copy(group, tag);
                chains.link(tagEntry, group.hash(tag), events - 1);
                if (group.amount(tag) != FlatGroup.NO_AMOUNT) addAmount(tagEntry, typeEntry, group.amount(tag));
            }
        }

        int key = group.key(member);
        chains.link(copy(group, key), group.hash(key), ~(events - 1));
        return new Committed(Position.of(from), Position.of(last()), false);
    }

    private void addAmount(int tagEntry, int typeEntry, long amount) {
        names += amounts.add(tagEntry, typeEntry, last(), amount) ? SUMS_WEIGHT : 1;
    }

    /** See {@link EventCounts#sum}. */
    Int128 sum(String tag, List<String> types, long after) {
        return amounts.sum(tag, types, after, last());
    }

    private int copy(FlatGroup group, int name) {
        names += weightOf(group.length(name));
        return chains.add(group, name);
    }

    private static int weightOf(int nameBytes) {
        return 1 + nameBytes / BYTES_A_NAME;
    }

    private void beginEvent(int typeEntry, boolean beginsAppend) {
        if (events == typeEntries.length) typeEntries = Arrays.copyOf(typeEntries, 2 * events);
        typeEntries[events] = withParity((typeEntry << 1) | (beginsAppend ? 1 : 0));
        everything.add(events++);
    }

    /** What became of the key, marked as a duplicate. */
    @Nullable
    AppendResult lookUp(FlatGroup group, int key) {
        for (int entry = chains.newest(group.hash(key)); entry != NameChains.NONE; entry = chains.previous(entry)) {
            if (chains.value(entry) >= 0 || !chains.is(entry, group, key)) continue;
            int lastOffset = ~chains.value(entry);
            if (lastOffset >= FIRST_CLOSED) return closed.get(lastOffset - FIRST_CLOSED);
            int firstOffset = lastOffset;
            while ((withoutParity(typeEntries[firstOffset]) & 1) == 0) firstOffset--;
            return new Committed(Position.of(first + firstOffset), Position.of(first + lastOffset), true);
        }
        return null;
    }

    long touch(FlatGroup group) {
        long sum = chains.touch(group.hash(group.key(0)));
        for (int event = group.firstEvent(0); event < group.endOfEvents(0); event = group.next(event)) {
            for (int number = 0; number < group.tags(event); number++)
                sum += chains.touch(group.hash(group.tag(event, number)));
        }
        return sum;
    }

    /** False only if no event after position {@code after} has a tag with this hash. */
    boolean mayHaveTag(int hash, long after) {
        int entry = chains.newest(hash);
        return entry != NameChains.NONE && (chains.value(entry) < 0 || first + chains.value(entry) > after);
    }

    /** The matches after position {@code after}, which must lie before this slice's end. */
    Found find(HashedQuery query, long after) {
        if (events == 0) return Found.NOTHING;
        int from = (int) Math.max(0, after + 1 - first);
        if (query.matchesEverything) return new Found(events - from, last());

        @Nullable Postings[] byTag = new Postings[query.hashes.length];
        for (int tag = 0; tag < byTag.length; tag++) byTag[tag] = tagged(query.tags.get(tag), query.hashes[tag]);
        List<HashedQuery.Item> items = query.items;
        if (items.size() == 1 && items.getFirst().tags.length <= 1)
            return countWithoutWalking(items.getFirst(), byTag, from);

        // Items may overlap, and an event that matches two still counts once.
        BitSet matches = new BitSet(0);
        for (HashedQuery.Item item : items) {
            if (candidates(item, byTag) instanceof Postings rarest && rarest.newest() >= from)
                matches.or(matching(item, byTag, rarest));
        }
        matches.clear(0, from);
        return matches.isEmpty() ? Found.NOTHING : new Found(matches.cardinality(), first + matches.length() - 1);
    }

    /**
     * In a rush thousands of a hot tag's events are in flight, and each buyer needs their count. So none is looked at. But a
     * rule asks about every tag that it covers, and postings for each would take several times the window's memory.
     */
    int balance(String tag, List<String> taken, List<String> returned, long after) {
        int from = (int) Math.max(0, after + 1 - first);
        int balance = 0;
        int hash = NameHash.of(tag);
        int entry = chains.newest(hash);
        int mostWalked = asked.containsKey(tag) ? 0 : MOST_WALKED;
        for (int left = mostWalked; left > 0 && entry != NameChains.NONE; left--, entry = chains.previous(entry)) {
            int offset = chains.value(entry);
            if (offset < 0) continue;
            if (offset < from) return balance;
            if (!chains.name(entry).equals(tag)) continue;
            if (taken.contains(typeAt(offset))) balance++;
            if (returned.contains(typeAt(offset))) balance--;
        }
        if (entry == NameChains.NONE) return balance;
        return tagged(tag, hash) instanceof Postings postings
                ? count(postings, taken, from) - count(postings, returned, from)
                : 0;
    }

    /** How many tags have postings of their own. */
    int tagsAskedAbout() {
        return asked.size();
    }

    private static int count(Postings postings, List<String> types, int from) {
        int count = 0;
        for (int i = 0; i < types.size(); i++) {
            if (postings.ofType(types.get(i)) instanceof Postings typed) count += typed.countFrom(from);
        }
        return count;
    }

    private Found countWithoutWalking(HashedQuery.Item item, @Nullable Postings[] byTag, int from) {
        Postings candidates = candidates(item, byTag);
        if (candidates == null || candidates.newest() < from) return Found.NOTHING;
        if (item.types.isEmpty()) return new Found(candidates.countFrom(from), first + candidates.newest());

        int count = 0;
        int newest = 0;
        for (String type : item.types) {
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
    private BitSet matching(HashedQuery.Item item, @Nullable Postings[] byTag, Postings rarest) {
        BitSet matches = new BitSet(events);
        if (item.types.isEmpty()) matches.or(rarest.bits());
        for (String type : item.types) {
            if (rarest.ofType(type) instanceof Postings typed) matches.or(typed.bits());
        }
        for (int tag : item.tags) {
            if (byTag[tag] instanceof Postings other && other != rarest) matches.and(other.bits());
        }
        return matches;
    }

    /** The events with the item's rarest tag, or null if one of its tags is absent. */
    private @Nullable Postings candidates(HashedQuery.Item item, @Nullable Postings[] byTag) {
        Postings rarest = everything;
        for (int tag : item.tags) {
            Postings postings = byTag[tag];
            if (postings == null) return null;
            if (postings.size() <= rarest.size()) rarest = postings;
        }
        return rarest;
    }

    /** Null if no event has the tag. Only the entries that came since it was last asked for are looked at. */
    private @Nullable Postings tagged(String tag, int hash) {
        int newest = chains.newest(hash);
        if (newest == NameChains.NONE) return null;
        Asked known = asked.computeIfAbsent(tag, _ -> new Asked(new Postings(this::typeAt)));
        int[] offsets = {};
        int found = 0;
        for (int entry = newest; entry > withoutParity(known.throughEntry); entry = chains.previous(entry)) {
            if (chains.value(entry) < 0 || !chains.name(entry).equals(tag)) continue;
            if (found == offsets.length) offsets = Arrays.copyOf(offsets, 2 * found + 2);
            offsets[found++] = chains.value(entry);
        }
        while (found > 0) known.postings.add(offsets[--found]);
        known.throughEntry = withParity(newest);
        if (known.postings.size() > 0) return known.postings;
        asked.remove(tag);
        return null;
    }

    private String typeAt(int offset) {
        return chains.name(withoutParity(typeEntries[offset]) >> 1);
    }
}
