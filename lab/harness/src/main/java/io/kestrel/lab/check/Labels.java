package io.kestrel.lab.check;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;

/** What a query sees of an event, and its amounts. */
public record Labels(
        String type,
        List<String> tags,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> amounts) {
    public Labels(String type, List<String> tags) {
        this(type, tags, Map.of());
    }

    boolean match(Filter filter) {
        return filter.anyOf().isEmpty()
                || filter.anyOf().stream()
                        .anyMatch(
                                term -> (term.types().isEmpty() || term.types().contains(type))
                                        && tags.containsAll(term.tags()));
    }
}
