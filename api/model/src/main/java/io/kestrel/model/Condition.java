package io.kestrel.model;

import java.util.List;

/** What must be true of the log at the moment an append commits: every one of its clauses. */
public record Condition(List<Clause> clauses) {
    public static final Condition NONE = new Condition(List.of());

    public Condition {
        clauses = List.copyOf(clauses);
    }

    public static Condition of(Clause... clauses) {
        return new Condition(List.of(clauses));
    }
}
