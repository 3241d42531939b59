package io.kestrel.model;

import java.util.Objects;

/** Holds when at most {@code tolerate} events matching {@code query} lie after position {@code after}. */
public record Clause(Query query, Position after, long tolerate) {
    public Clause {
        Objects.requireNonNull(query, "query");
        Objects.requireNonNull(after, "after");
        if (tolerate < 0) throw InvalidRequestException.malformed("tolerate", "must be 0 or more, but is " + tolerate);
    }

    /** The plain DCB condition: nothing that matches has happened since {@code after}. */
    public static Clause noneAfter(Query query, Position after) {
        return new Clause(query, after, 0);
    }

    public static Clause noneEver(Query query) {
        return noneAfter(query, Position.START);
    }
}
