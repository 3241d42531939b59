package io.kestrel.lab.check;

import java.util.List;
import java.util.Set;

/** A rule: a {@link Cap} for one tag, or with {@code prefix} for each tag that begins with it. */
public record CapRule(
        String name, String tag, boolean prefix, Set<String> taken, Set<String> returned, long atMost, boolean sum) {
    public CapRule(String name, String tag, boolean prefix, Set<String> taken, Set<String> returned, long atMost) {
        this(name, tag, prefix, taken, returned, atMost, false);
    }

    boolean covers(String other) {
        return prefix ? other.startsWith(tag) : other.equals(tag);
    }

    Cap on(String covered) {
        return new Cap(filter(taken, covered), filter(returned, covered), atMost, sum);
    }

    private static Filter filter(Set<String> types, String tag) {
        return new Filter(
                types.isEmpty()
                        ? List.of()
                        : List.of(new Filter.Term(types.stream().sorted().toList(), List.of(tag))));
    }
}
