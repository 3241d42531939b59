package io.kestrel.sequencer;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Ascending offsets of events in a {@link Slice}. */
final class Postings {
    /** Fewer are quick to turn into bits again, and keeping those would take more memory than the window allows for. */
    private static final int LEAST_TO_KEEP_BITS = 32;

    private final IntFunction<String> typeAtOffset;
    private int[] offsets = new int[2];
    private int size;

    /** Made on first use, since few tags are ever asked about while they are in the window. */
    private @Nullable Map<String, Postings> byType;

    private @Nullable BitSet keptBits;

    Postings(IntFunction<String> typeAtOffset) {
        this.typeAtOffset = typeAtOffset;
    }

    void add(int offset) {
        if (size == offsets.length) offsets = Arrays.copyOf(offsets, size * 2);
        offsets[size++] = offset;
        if (byType != null) addByType(byType, offset);
        if (keptBits != null) keptBits.set(offset);
    }

    int size() {
        return size;
    }

    /** The offsets as a set, which the caller must not change. */
    BitSet bits() {
        if (keptBits != null) return keptBits;
        BitSet bits = new BitSet(newest() + 1);
        for (int i = 0; i < size; i++) bits.set(offsets[i]);
        if (size >= LEAST_TO_KEEP_BITS) keptBits = bits;
        return bits;
    }

    int newest() {
        return offsets[size - 1];
    }

    int countFrom(int offset) {
        int found = Arrays.binarySearch(offsets, 0, size, offset);
        return size - (found >= 0 ? found : -found - 1);
    }

    @Nullable
    Postings ofType(String type) {
        if (byType == null) {
            byType = new HashMap<>();
            for (int i = 0; i < size; i++) addByType(byType, offsets[i]);
        }
        return byType.get(type);
    }

    private void addByType(Map<String, Postings> split, int offset) {
        split.computeIfAbsent(typeAtOffset.apply(offset), _ -> new Postings(typeAtOffset))
                .add(offset);
    }
}
