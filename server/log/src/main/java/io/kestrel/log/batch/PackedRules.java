package io.kestrel.log.batch;

import io.kestrel.log.batch.RuleChunk.Slot;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rules that have outgrown the heap. Each takes 32 bytes there, however large it is, and is decoded when it is asked for.
 * Immutable. A successor shares the {@link RuleChunk}s of the rules that it keeps.
 */
final class PackedRules implements RuleSet.Base {
    private static final long MOST_HEAP_BYTES = mostBytesOf(Runtime.getRuntime().maxMemory());

    private static final PackedRules NONE = new PackedRules(List.of(), new BitSet());

    private final Slot[] byName;
    private final Slot[] byTagHash;
    /** Every length that a rule's prefix has, and some that one had. */
    private final BitSet prefixLengths;

    private PackedRules(List<Slot> inOrderOfNames, BitSet prefixLengths) {
        this.byName = inOrderOfNames.toArray(Slot[]::new);
        this.byTagHash = byName.clone();
        Arrays.sort(byTagHash, Comparator.comparingInt(Slot::tagHash));
        this.prefixLengths = prefixLengths;
    }

    /**
     * With the heap of a node that has a machine to itself, 100,000 usual rules are never packed. However large the heap, those
     * packed at once must fit a chunk, whose offsets end at 2 GiB.
     */
    static long mostBytesOf(long heapBytes) {
        return Math.min(heapBytes / 48, 1 << 30);
    }

    /** The same rules, packed if they take too much of the heap. */
    static RuleSet withinHeap(RuleSet rules) {
        return rules.heapBytes() > MOST_HEAP_BYTES ? pack(rules) : rules;
    }

    static RuleSet pack(RuleSet rules) {
        PackedRules base = rules.base() == null ? NONE : (PackedRules) rules.base();
        return rules.keptIn(base.changedBy(rules.addedToBase(), rules.droppedFromBase()));
    }

    @Override
    public int size() {
        return byName.length;
    }

    @Override
    public @Nullable Rule named(String name) {
        int rank = rankOf(name);
        Rule rule = rank < byName.length ? byName[rank].rule() : null;
        return rule != null && rule.name().equals(name) ? rule : null;
    }

    @Override
    public Iterator<Rule> covering(String tag) {
        return new Covering(tag);
    }

    @Override
    public Iterator<Rule> after(String name) {
        int first = firstWhere(rank -> byName[rank].name().compareTo(name) > 0);
        return IntStream.range(first, byName.length)
                .mapToObj(rank -> byName[rank].rule())
                .iterator();
    }

    /** Goes through the starts of a tag, the shortest first. The rules on one are in the order of their names, as the sort is stable. */
    private final class Covering implements Iterator<Rule> {
        private final String tag;
        private int length = -1;
        private int hash;
        private int rank = byTagHash.length;
        private @Nullable Rule next;

        Covering(String tag) {
            this.tag = tag;
        }

        @Override
        public boolean hasNext() {
            while (next == null) {
                if (rank < byTagHash.length && byTagHash[rank].tagHash() == hash) {
                    Rule rule = byTagHash[rank++].sharedRule();
                    if (rule.tag().length() == length && rule.covers(tag)) next = rule;
                } else if (length < tag.length()) {
                    int longer = prefixLengths.nextSetBit(length + 1);
                    length = longer < 0 ? tag.length() : Math.min(longer, tag.length());
                    hash = tag.substring(0, length).hashCode();
                    rank = firstWhere(at -> byTagHash[at].tagHash() >= hash);
                } else {
                    return false;
                }
            }
            return true;
        }

        @Override
        public Rule next() {
            if (!hasNext() || !(next instanceof Rule rule)) throw new NoSuchElementException();
            next = null;
            return rule;
        }
    }

    /** @param added in the order of their names */
    private PackedRules changedBy(List<Rule> added, List<String> dropped) {
        var gone = new BitSet();
        dropped.forEach(name -> gone.set(rankOf(name)));
        var lengths = (BitSet) prefixLengths.clone();
        List<Slot> slots = new ArrayList<>(byName.length + added.size());
        Iterator<Slot> packed = RuleChunk.pack(added).iterator();
        int next = 0;
        for (Rule rule : added) {
            int rank = rankOf(rule.name());
            keep(next, rank, gone, slots);
            next = rank;
            slots.add(packed.next());
            if (rule.isPrefix()) lengths.set(rule.tag().length());
        }
        keep(next, byName.length, gone, slots);
        leaveSparseChunks(slots);
        return new PackedRules(slots, lengths);
    }

    private void keep(int from, int to, BitSet gone, List<Slot> slots) {
        for (int rank = from; rank < to; rank++) {
            if (!gone.get(rank)) slots.add(byName[rank]);
        }
    }

    /** Moves the rules out of each chunk that is mostly dropped ones, so that its memory is freed. */
    private static void leaveSparseChunks(List<Slot> slots) {
        Map<RuleChunk, Long> usedBytes = new HashMap<>();
        slots.forEach(slot -> usedBytes.merge(slot.chunk(), (long) slot.length(), Long::sum));
        usedBytes.forEach((chunk, used) -> {
            if (2 * used >= chunk.sizeBytes()) return;
            List<Integer> ranks = IntStream.range(0, slots.size())
                    .filter(rank -> slots.get(rank).chunk().equals(chunk))
                    .boxed()
                    .toList();
            Iterator<Slot> moved = RuleChunk.pack(
                            ranks.stream().map(rank -> slots.get(rank).rule()).toList())
                    .iterator();
            ranks.forEach(rank -> slots.set(rank, moved.next()));
        });
    }

    /** Where a rule of this name is, or would be. */
    private int rankOf(String name) {
        return firstWhere(rank -> byName[rank].name().compareTo(name) >= 0);
    }

    /** A binary search, for something that holds from some rank on. */
    private int firstWhere(IntPredicate holds) {
        int low = 0;
        for (int high = byName.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (holds.test(middle)) high = middle;
            else low = middle + 1;
        }
        return low;
    }
}
