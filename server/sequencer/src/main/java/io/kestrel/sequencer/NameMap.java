package io.kestrel.sequencer;

import static io.kestrel.sequencer.NameChains.withParity;
import static io.kestrel.sequencer.NameChains.withoutParity;

import io.kestrel.sequencer.flat.NameHash;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a {@link Slice}'s values by their names. It keeps no key or hash, which could change unnoticed and hide its value: each
 * value reads its name from the {@link NameChains}, which check it.
 */
final class NameMap<V extends NameMap.Named> {
    interface Named {
        String name();
    }

    /** At most half are taken. */
    private @Nullable Named[] slots = new Named[2];

    private int size = withParity(0);

    int size() {
        return withoutParity(size);
    }

    @SuppressWarnings("unchecked")
    @Nullable
    V get(String name) {
        return size() == 0 ? null : (V) slots[slotOf(name)];
    }

    /** No other may have its name. */
    V add(V value) {
        size = withParity(size() + 1);
        if (2 * size() > slots.length) {
            Stream<V> earlier = values();
            slots = new Named[2 * slots.length];
            earlier.forEach(this::place);
        }
        place(value);
        return value;
    }

    @SuppressWarnings("unchecked")
    Stream<V> values() {
        return Arrays.stream(slots).filter(Objects::nonNull).map(value -> (V) value);
    }

    private void place(V value) {
        slots[slotOf(value.name())] = value;
    }

    private int slotOf(String name) {
        int at = NameHash.of(name) & (slots.length - 1);
        while (slots[at] instanceof Named other && !other.name().equals(name)) at = (at + 1) & (slots.length - 1);
        return at;
    }
}
