package io.kestrel.sequencer;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Query;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The tags and keys of every event in {@code (start, tip]}, in slices so that forgetting costs nothing an event. */
final class Window {
    private final WindowSize size;
    private final ArrayDeque<Slice> slices = new ArrayDeque<>();
    private long start;
    private long tip;
    private long indexed;
    private long names;

    Window(long head, WindowSize size) {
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

    Committed add(Append append) {
        Slice slice = slices.peekLast();
        if (slice == null || slice.names() >= size.slice()) {
            slice = new Slice(tip, size.slice());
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
        while (slices.peekFirst() instanceof Slice oldest
                && oldest.last() <= position
                && names - oldest.names() >= size.keep()) {
            slices.removeFirst();
            names -= oldest.names();
            start = oldest.last();
        }
    }

    /** The positions of {@code key}, marked as a duplicate. It may overlook a key that lies through {@code after}. */
    @Nullable
    Committed lookUp(String key, long after) {
        for (Slice slice : slices) {
            if (slice.last() > after && slice.lookUp(key) instanceof Committed earlier) {
                return new Committed(earlier.first(), earlier.last(), true);
            }
        }
        return null;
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
