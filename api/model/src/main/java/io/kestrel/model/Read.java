package io.kestrel.model;

import java.util.List;
import java.util.Objects;

/** Several selections, all answered as of one head. */
public record Read(List<Selection> selections, Consistency consistency) {
    public Read {
        Objects.requireNonNull(consistency, "consistency");
        selections = List.copyOf(selections);
    }

    public static Read of(Selection... selections) {
        return new Read(List.of(selections), Consistency.FRESH);
    }

    public Read with(Consistency newConsistency) {
        return new Read(selections, newConsistency);
    }
}
