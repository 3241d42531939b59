package io.kestrel.sequencer;

import static io.kestrel.sequencer.NameChains.requireIntact;
import static io.kestrel.sequencer.NameChains.withParity;
import static io.kestrel.sequencer.NameChains.withoutParity;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Ascending offsets of events in a {@link Slice}. They and their number have parity, as the {@link NameChains} do. */
final class Postings implements NameMap.Named {
    /** Fewer are quick to turn into bits again, and keeping those would take more memory than the window allows for. */
    private static final int LEAST_TO_KEEP_BITS = 32;

    private final IntFunction<String> typeAtOffset;
    private int[] offsets = new int[2];
    private int size = withParity(0);

    /** Made on first use, since few tags are ever asked about while they are in the window. */
    private @Nullable NameMap<Postings> byType;

    private @Nullable BitSet keptBits;

    Postings(IntFunction<String> typeAtOffset) {
        this.typeAtOffset = typeAtOffset;
    }

    void add(int offset) {
        int count = size();
        if (count == offsets.length) offsets = Arrays.copyOf(offsets, count * 2);
        offsets[count] = withParity(offset);
        size = withParity(count + 1);
        if (byType != null) addByType(byType, offset);
        if (keptBits != null) keptBits.set(offset);
    }

    int size() {
        return withoutParity(size);
    }

    private int offset(int index) {
        return withoutParity(offsets[index]);
    }

    /** The offsets as a set, which the caller must not change. */
    BitSet bits() {
        if (keptBits != null) {
            requireIntact(keptBits.cardinality() == size());
            return keptBits;
        }
        BitSet bits = new BitSet(newest() + 1);
        for (int i = 0; i < size(); i++) bits.set(offset(i));
        if (size() >= LEAST_TO_KEEP_BITS) keptBits = bits;
        return bits;
    }

    int newest() {
        return offset(size() - 1);
    }

    int countFrom(int offset) {
        int low = 0;
        for (int high = size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (offset(middle) < offset) low = middle + 1;
            else high = middle;
        }
        return size() - low;
    }

    @Nullable
    Postings ofType(String type) {
        if (byType == null) {
            byType = new NameMap<>();
            for (int i = 0; i < size(); i++) addByType(byType, offset(i));
        }
        return byType.get(type);
    }

    /** The type, of those that {@link #ofType} gives. */
    @Override
    public String name() {
        return typeAtOffset.apply(offset(0));
    }

    private void addByType(NameMap<Postings> split, int offset) {
        Postings known = split.get(typeAtOffset.apply(offset));
        Postings typed = known != null ? known : new Postings(typeAtOffset);
        typed.add(offset);
        if (known == null) split.add(typed);
    }
}
