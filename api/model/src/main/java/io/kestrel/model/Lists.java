package io.kestrel.model;

import java.util.List;
import java.util.stream.Stream;

/** What the model's records need of their lists. */
final class Lists {
    private Lists() {}

    /** Most first lists are empty, and then nothing is copied. */
    static <T> List<T> concat(List<T> first, List<T> second) {
        return first.isEmpty()
                ? second
                : Stream.concat(first.stream(), second.stream()).toList();
    }
}
