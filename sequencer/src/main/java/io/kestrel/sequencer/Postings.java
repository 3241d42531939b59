package io.kestrel.sequencer;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Ascending offsets of events in a {@link Slice}. */
final class Postings {
    private final List<String> typeAtOffset;
    private int[] offsets = new int[2];
    private int size;

    /** Made on first use, since few tags are ever asked about while they are in the window. */
    private @Nullable Map<String, Postings> byType;

    Postings(List<String> typeAtOffset) {
        this.typeAtOffset = typeAtOffset;
    }

    void add(int offset) {
        if (size == offsets.length) offsets = Arrays.copyOf(offsets, size * 2);
        offsets[size++] = offset;
        if (byType != null) addByType(byType, offset);
    }

    int size() {
        return size;
    }

    int get(int index) {
        return offsets[index];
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
        split.computeIfAbsent(typeAtOffset.get(offset), _ -> new Postings(typeAtOffset))
                .add(offset);
    }
}
