package io.kestrel.sequencer;

import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Int128;
import io.kestrel.model.Query;
import io.kestrel.sequencer.flat.FlatGroup;
import io.kestrel.sequencer.flat.NameHash;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tags and keys of every event in {@code (start, tip]}, and the keys closed among them. It is in slices so that forgetting costs nothing an event. */
final class Window implements EventCounts {
    private final WindowSize size;
    private final int hashMask;
    private final List<Slice> slices = new ArrayList<>();
    private long start;
    private long tip;
    // These count closed keys from the start of the log, as the two above count events.
    private long closedAtStart;
    private long closedAtTip;

    private boolean allIndexed;
    private long names;
    private @Nullable NameChains spare;

    Window(long head, long closedKeys, WindowSize size, int hashMask) {
        this.closedAtStart = closedKeys;
        this.closedAtTip = closedKeys;
        this.hashMask = hashMask;
        this.size = size;
        this.start = head;
        this.tip = head;
    }

    /** Whether nothing lies between findings that reach so far and this window. */
    boolean meets(long position, long closedKeys) {
        return position >= start && closedKeys >= closedAtStart;
    }

    /** Each end of a slice is also known to its neighbour, so a flipped bit in one shows. */
    void requireIntact() {
        long position = start;
        long closedKeys = closedAtStart;
        for (int i = 0; i < slices.size(); i++) {
            Slice slice = slices.get(i);
            NameChains.requireIntact(slice.start() == position && slice.closedBefore() == closedKeys);
            position = slice.last();
            closedKeys = slice.closedThrough();
        }
        NameChains.requireIntact(position == tip && closedKeys == closedAtTip);
    }

    long tip() {
        return tip;
    }

    long closedAtTip() {
        return closedAtTip;
    }

    boolean hasRoom() {
        // With everything indexed there is nothing left to wait for, however small the window is.
        return allIndexed || names < (long) size.keep() + size.most();
    }

    Committed add(FlatGroup group, int member) {
        Slice slice = sliceWithRoom();
        names -= slice.names();
        Committed positions = slice.add(group, member);
        names += slice.names();
        tip = slice.last();
        return positions;
    }

    void close(String key, Declined answer) {
        Slice slice = sliceWithRoom();
        names -= slice.names();
        slice.close(key, answer);
        names += slice.names();
        closedAtTip = slice.closedThrough();
    }

    private Slice sliceWithRoom() {
        allIndexed = false;
        if (slices.isEmpty() || slices.getLast().names() >= size.slice()) {
            slices.addLast(new Slice(tip, closedAtTip, spare != null ? spare : new NameChains(size.slice(), hashMask)));
            spare = null;
        }
        return slices.getLast();
    }

    /** The index has everything through {@code position}, and so many closed keys, so the window may let those go. */
    void forgetThrough(long position, long closedKeys) {
        forgetThrough(position, closedKeys, _ -> {});
    }

    void forgetThrough(long position, long closedKeys, Consumer<Slice> beforeForgetting) {
        requireIntact();
        allIndexed = position >= tip && closedKeys >= closedAtTip;
        while (!slices.isEmpty()
                && slices.getFirst() instanceof Slice oldest
                && oldest.last() <= position
                && oldest.closedThrough() <= closedKeys
                && (names - oldest.names() >= size.keep() || !hasRoom() || isOversized(oldest))) {
            beforeForgetting.accept(slices.removeFirst());
            names -= oldest.names();
            start = oldest.last();
            closedAtStart = oldest.closedThrough();
            if (oldest.names() < 2L * size.slice()) spare = oldest.recycled();
        }
    }

    /** One append can make a slice several times as large as the whole window, which is too much to keep for speed. */
    private boolean isOversized(Slice slice) {
        return slice.names() > (long) size.slice() + size.most();
    }

    /** What became of the key, marked as a duplicate. It may overlook what findings that reach so far would know. */
    @Nullable
    AppendResult lookUp(FlatGroup group, int key, long after, long closedAfter) {
        for (int i = slices.size() - 1; i >= 0; i--) {
            Slice slice = slices.get(i);
            if (slice.last() <= after && slice.closedThrough() <= closedAfter) break;
            if (slice.lookUp(group, key) instanceof AppendResult earlier) return earlier;
        }
        return null;
    }

    @Override
    public long count(Query query, long after) {
        if (tip <= after) return 0;
        var hashed = new HashedQuery(query);
        long count = 0;
        for (int i = slices.size() - 1; i >= 0 && slices.get(i).last() > after; i--)
            count += slices.get(i).find(hashed, after).count();
        return count;
    }

    @Override
    public long balance(String tag, List<String> taken, List<String> returned, long after) {
        int hash = NameHash.of(tag);
        long balance = 0;
        for (int i = slices.size() - 1; i >= 0 && slices.get(i).last() > after; i--) {
            if (slices.get(i).mayHaveTag(hash, after)) balance += slices.get(i).balance(tag, taken, returned, after);
        }
        return balance;
    }

    @Override
    public Int128 sum(String tag, List<String> types, long after) {
        Int128 sum = Int128.ZERO;
        for (int i = slices.size() - 1; i >= 0 && slices.get(i).last() > after; i--)
            sum = sum.plus(slices.get(i).sum(tag, types, after));
        return sum;
    }

    /** False only if no event after {@code after} matches. That is the usual case, and it takes only hashes to tell. */
    boolean mayMatch(FlatGroup group, int query, long after) {
        for (int item = group.firstItem(query); item < group.end(query); item = group.next(item)) {
            if (group.tags(item) == 0 || mayHaveTag(group.hash(group.tag(item, 0)), after)) return true;
        }
        return !group.hasItems(query);
    }

    /** The slots of the first member's key and tags, which are nearly always those that it asks about too. */
    long touch(FlatGroup group, long after) {
        long sum = 0;
        for (int i = slices.size() - 1; i >= 0 && slices.get(i).last() >= after; i--)
            sum += slices.get(i).touch(group);
        return sum;
    }

    boolean mayHaveTag(int hash, long after) {
        for (int i = slices.size() - 1; i >= 0 && slices.get(i).last() > after; i--) {
            if (slices.get(i).mayHaveTag(hash, after)) return true;
        }
        return false;
    }

    /** A matching position by which more than {@code allowed} matches lie after {@code after}, or 0 if there is none. */
    long exceeds(Query query, long after, long allowed) {
        if (tip - after <= allowed) return 0;
        var hashed = new HashedQuery(query);
        long left = allowed;
        for (Slice slice : slices) {
            if (slice.last() <= after) continue;
            Slice.Found found = slice.find(hashed, after);
            if (found.count() > left) return found.newest();
            left -= found.count();
        }
        return 0;
    }
}
