package io.kestrel.model;

import java.util.LinkedHashSet;
import java.util.List;

/** Lists of tags and of types, which behave as sets. */
final class Names {
    private static final int PAIRWISE_LIMIT = 8;

    private Names() {}

    static List<String> distinct(List<String> names) {
        List<String> copy = List.copyOf(names);
        if (copy.size() <= PAIRWISE_LIMIT && !hasRepeat(copy)) return copy;
        return List.copyOf(new LinkedHashSet<>(copy));
    }

    private static boolean hasRepeat(List<String> names) {
        for (int i = 1; i < names.size(); i++) {
            for (int j = 0; j < i; j++) {
                if (names.get(i).equals(names.get(j))) return true;
            }
        }
        return false;
    }
}
