package io.kestrel.lab.check;

import java.util.List;

/** What a query sees of an event. */
public record Labels(String type, List<String> tags) {
    boolean match(Filter filter) {
        return filter.anyOf().isEmpty()
                || filter.anyOf().stream()
                        .anyMatch(
                                term -> (term.types().isEmpty() || term.types().contains(type))
                                        && tags.containsAll(term.tags()));
    }
}
