package io.kestrel.lab.bench.audit;

import java.util.ArrayList;
import java.util.List;

/** What an audit found wrong. It keeps the first few, since one fault can spoil millions of events. Thread-safe. */
final class Violations {
    private static final int KEPT = 20;

    private final List<String> kept = new ArrayList<>();
    private long count;

    synchronized void add(String violation) {
        if (count++ < KEPT) kept.add(violation);
    }

    synchronized List<String> list() {
        List<String> all = new ArrayList<>(kept);
        if (count > KEPT) all.add("and " + (count - KEPT) + " more");
        return all;
    }
}
