package io.kestrel.index.memtable;

import io.kestrel.index.encoding.Name;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** A memtable's keys are in no order. This sorts those of a family once somebody asks for one, and looks at each key only once. */
public final class KeysInOrder {
    private static final class Family {
        final NavigableSet<byte[]> names = new TreeSet<>(Arrays::compareUnsigned);
        int seen;
    }

    private final Memtable memtable;
    private final Map<String, Family> families = new HashMap<>();

    KeysInOrder(Memtable memtable) {
        this.memtable = memtable;
    }

    /** The names of the first keys that begin with both texts, one after the other. */
    public synchronized List<byte[]> find(String family, String start, int limit) {
        Family known = families.computeIfAbsent(family, _ -> new Family());
        Name ofFamily = Name.textKey(family);
        // Only its state tells a reader that a key has been written.
        for (; memtable.keyState(known.seen) != null; known.seen++) {
            byte[] name = memtable.keys.name(known.seen);
            if (ofFamily.isStartOf(name)) known.names.add(name);
        }
        Name prefix = Name.textKey(family + start);
        List<byte[]> found = new ArrayList<>();
        for (byte[] name = known.names.ceiling(prefix.bytes);
                name != null && found.size() < limit && prefix.isStartOf(name);
                name = known.names.higher(name)) found.add(name);
        return found;
    }
}
