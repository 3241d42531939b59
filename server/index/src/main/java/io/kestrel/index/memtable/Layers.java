package io.kestrel.index.memtable;

import static io.kestrel.model.Invariants.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where each position is to be found, at one moment. The memtables hold everything after {@link #memoryStart()}, and the
 * files hold everything through {@code flushedThrough}, which is no earlier. A question picks one position in that
 * overlap, and asks the files up to it and the memtables beyond it; so nothing is missed or counted twice.
 *
 * @param memtables oldest first; the last is being written
 */
public record Layers(List<Memtable> memtables, long flushedThrough) {
    public long memoryStart() {
        return memtables.getFirst().after;
    }

    /** The index of the memtable that covers a position after {@link #memoryStart()}. */
    public int memtableAt(long position) {
        int index = memtables.size() - 1;
        while (memtables.get(index).after >= position) index--;
        return index;
    }

    public long endOf(int memtableIndex) {
        return memtableIndex + 1 < memtables.size() ? memtables.get(memtableIndex + 1).after : Long.MAX_VALUE;
    }

    /** Changes with any one of its positions. */
    long checksum() {
        long sum = flushedThrough;
        for (int i = 0; i < memtables.size(); i++) sum += memtables.get(i).after;
        return sum;
    }

    Layers withNewMemtable(Memtable memtable) {
        return new Layers(Stream.concat(memtables.stream(), Stream.of(memtable)).toList(), flushedThrough);
    }

    Layers withFlushedThrough(long position) {
        return new Layers(memtables, position);
    }

    Layers withoutOldestMemtable() {
        check(
                endOf(0) <= flushedThrough,
                "the memtable that ends at %d is needed: the files end at %d",
                endOf(0),
                flushedThrough);
        return new Layers(List.copyOf(memtables.subList(1, memtables.size())), flushedThrough);
    }
}
