package io.kestrel.index;

import static io.kestrel.model.Invariants.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where each position is to be found, at one moment. The parts hold everything after {@link #memoryStart()}, and the
 * files hold everything through {@code flushedThrough}, which is no earlier. A question picks one position in that
 * overlap, and asks the files up to it and the parts beyond it; so nothing is missed or counted twice.
 *
 * @param parts oldest first; the last is being written
 * @param keyHorizon speaks of the keys at or before {@link #memoryStart()}
 */
record Layers(List<MemoryPart> parts, long flushedThrough, KeyHorizon keyHorizon) {
    long memoryStart() {
        return parts.getFirst().after;
    }

    /** The index of the part that covers a position after {@link #memoryStart()}. */
    int partAt(long position) {
        int index = parts.size() - 1;
        while (parts.get(index).after >= position) index--;
        return index;
    }

    long endOf(int partIndex) {
        return partIndex + 1 < parts.size() ? parts.get(partIndex + 1).after : Long.MAX_VALUE;
    }

    Layers withNewPart(MemoryPart part) {
        return new Layers(Stream.concat(parts.stream(), Stream.of(part)).toList(), flushedThrough, keyHorizon);
    }

    Layers withFlushedThrough(long position) {
        return new Layers(parts, position, keyHorizon);
    }

    Layers withoutOldestPart(KeyHorizon newHorizon) {
        check(
                endOf(0) <= flushedThrough,
                "the part that ends at %d is needed: the files end at %d",
                endOf(0),
                flushedThrough);
        return new Layers(List.copyOf(parts.subList(1, parts.size())), flushedThrough, newHorizon);
    }
}
