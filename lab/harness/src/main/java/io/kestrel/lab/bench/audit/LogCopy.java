package io.kestrel.lab.bench.audit;

import io.kestrel.model.StoredEvent;
import java.util.function.Consumer;

/** One node's copy of the log. */
public interface LogCopy {
    String name();

    /** The head, by a fresh read. */
    long head();

    /** Passes on what this node holds in {@code (after, through]}, oldest first. Several calls may run at once. */
    void read(long after, long through, Consumer<StoredEvent> reader);
}
