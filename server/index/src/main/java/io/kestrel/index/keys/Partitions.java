package io.kestrel.index.keys;

import io.kestrel.index.encoding.Name;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Partitions that cover all names of keys, in order. The list never changes, so readers need no lock. */
final class Partitions {
    final List<Partition> all;

    /** The first eight bytes of each one's start, which decide most steps of a search. */
    private final long[] prefixes;

    /** @param inOrder whatever they leave out becomes a gap */
    Partitions(List<Partition> inOrder) {
        List<Partition> whole = new ArrayList<>();
        byte[] reached = {Name.TEXT_KEY};
        for (Partition next : inOrder) {
            if (!Arrays.equals(reached, next.from)) whole.add(new Partition(reached, next.from, null));
            whole.add(next);
            reached = next.to;
        }
        if (!Arrays.equals(reached, end())) whole.add(new Partition(reached, end(), null));
        all = List.copyOf(whole);
        prefixes = all.stream()
                .mapToLong(partition -> prefix(partition.from, 0, partition.from.length))
                .toArray();
    }

    /** Sorts after every key. */
    static byte[] end() {
        return new byte[] {Name.TIMED_KEY + 1};
    }

    /** The one that covers the name, unless a bit has flipped. */
    Partition find(byte[] name, int offset, int length) {
        long prefix = prefix(name, offset, length);
        int low = 0;
        for (int high = prefixes.length - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (prefixes[middle] < prefix
                    || (prefixes[middle] == prefix && all.get(middle).beginsAtOrBefore(name, offset, length)))
                low = middle;
            else high = middle - 1;
        }
        return all.get(low);
    }

    /** Never negative, since a name begins with its kind. */
    private static long prefix(byte[] name, int offset, int length) {
        long prefix = 0;
        for (int i = 0; i < Long.BYTES; i++)
            prefix = (prefix << Byte.SIZE) | (i < length ? name[offset + i] & 0xFF : 0);
        return prefix;
    }

    boolean mayHold(byte[] name, int length) {
        Partition partition = find(name, 0, length);
        return !(partition.page instanceof BloomPage page)
                || page.mayHold(page.hash(name, 0, length))
                || !partition.covers(name, 0, length);
    }

    long bytes() {
        return all.stream()
                .mapToLong(partition -> partition.page == null ? 0 : partition.page.bytes())
                .sum();
    }
}
