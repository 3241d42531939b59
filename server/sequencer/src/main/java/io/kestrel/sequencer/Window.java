package io.kestrel.sequencer;

import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.List;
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

    long tip() {
        return tip;
    }

    boolean hasRoom() {
        // With everything indexed there is nothing left to wait for, however small the window is.
        return allIndexed || names < (long) size.keep() + size.most();
    }

    Committed add(Footprint append) {
        Slice slice = sliceWithRoom();
        names -= slice.names();
        Committed positions = slice.add(append);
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
        if (slices.isEmpty() || slices.getLast().names() >= size.slice())
            slices.addLast(new Slice(tip, closedAtTip, size.slice(), hashMask));
        return slices.getLast();
    }

    /** The index has everything through {@code position}, and so many closed keys, so the window may let those go. */
    void forgetThrough(long position, long closedKeys) {
        allIndexed = position >= tip && closedKeys >= closedAtTip;
        while (!slices.isEmpty()
                && slices.getFirst() instanceof Slice oldest
                && oldest.last() <= position
                && oldest.closedThrough() <= closedKeys
                && (names - oldest.names() >= size.keep() || isOversized(oldest))) {
            slices.removeFirst();
            names -= oldest.names();
            start = oldest.last();
            closedAtStart = oldest.closedThrough();
        }
    }

    /** One append can make a slice several times as large as the whole window, which is too much to keep for speed. */
    private boolean isOversized(Slice slice) {
        return slice.names() > (long) size.slice() + size.most();
    }

    /** What became of the append's key, marked as a duplicate. It may overlook what findings that reach so far would know. */
    @Nullable
    AppendResult lookUp(Footprint append, long after, long closedAfter) {
        for (int i = slices.size() - 1; i >= 0; i--) {
            Slice slice = slices.get(i);
            if (slice.last() <= after && slice.closedThrough() <= closedAfter) break;
            if (slice.lookUp(append) instanceof AppendResult earlier) return earlier;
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
        int hash = Footprint.hash(tag);
        long balance = 0;
        for (int i = slices.size() - 1; i >= 0 && slices.get(i).last() > after; i--) {
            if (slices.get(i).mayHaveTag(hash, after)) balance += slices.get(i).balance(tag, taken, returned, after);
        }
        return balance;
    }

    /** False only if no event after {@code after} matches any clause of the append. That is the usual case, and it takes no string to tell. */
    boolean mayRival(Footprint append, long after) {
        if (!append.watchesTagsOnly) return true;
        for (int i = slices.size() - 1; i >= 0 && slices.get(i).last() > after; i--) {
            for (int watched = append.names.length; watched < append.hashes.length; watched++) {
                if (slices.get(i).mayHaveTag(append.hashes[watched], after)) return true;
            }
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
