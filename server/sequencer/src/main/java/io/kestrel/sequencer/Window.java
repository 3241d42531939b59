package io.kestrel.sequencer;

import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tags and keys of every event in {@code (start, tip]}, in slices so that forgetting costs nothing an event. */
final class Window {
    private final WindowSize size;
    private final int hashMask;
    private final List<Slice> slices = new ArrayList<>();
    private long start;
    private long tip;
    private long indexed;
    private long names;

    Window(long head, WindowSize size, int hashMask) {
        this.hashMask = hashMask;
        this.size = size;
        this.start = head;
        this.tip = head;
    }

    long start() {
        return start;
    }

    long tip() {
        return tip;
    }

    boolean hasRoom() {
        // With everything indexed there is nothing left to wait for, however small the window is.
        return indexed >= tip || names < (long) size.keep() + size.most();
    }

    Committed add(Footprint append) {
        Slice slice = slices.isEmpty() ? null : slices.getLast();
        if (slice == null || slice.names() >= size.slice()) {
            slice = new Slice(tip, size.slice(), hashMask);
            slices.addLast(slice);
        }
        names -= slice.names();
        Committed positions = slice.add(append);
        names += slice.names();
        tip = slice.last();
        return positions;
    }

    /** The index has everything through {@code position}, so the window may let it go. */
    void forgetThrough(long position) {
        indexed = position;
        while (!slices.isEmpty()
                && slices.getFirst() instanceof Slice oldest
                && oldest.last() <= position
                && names - oldest.names() >= size.keep()) {
            slices.removeFirst();
            names -= oldest.names();
            start = oldest.last();
        }
    }

    /** The positions of the append's key, marked as a duplicate. It may overlook a key that lies through {@code after}. */
    @Nullable
    Committed lookUp(Footprint append, long after) {
        for (int i = slices.size() - 1; i >= 0 && slices.get(i).last() > after; i--) {
            if (slices.get(i).lookUp(append) instanceof Committed earlier) return earlier;
        }
        return null;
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
        long left = allowed;
        for (Slice slice : slices) {
            if (slice.last() <= after) continue;
            Slice.Found found = slice.find(query, after);
            if (found.count() > left) return found.newest();
            left -= found.count();
        }
        return 0;
    }
}
