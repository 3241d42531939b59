package io.kestrel.model;

/** Checks on our own logic that stay on in production. Bad requests get an answer instead. */
public final class Invariants {
    private Invariants() {}

    public static void check(boolean holds, String message) {
        if (!holds) throw new IllegalStateException(message);
    }

    /** Takes primitives, so that a check that passes allocates nothing. */
    public static void check(boolean holds, String format, long first, long second) {
        if (!holds) throw new IllegalStateException(String.format(format, first, second));
    }
}
