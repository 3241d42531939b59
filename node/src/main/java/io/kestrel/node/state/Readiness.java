package io.kestrel.node.state;

import io.kestrel.index.IndexView;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.work.Unavailable;
import java.util.function.BooleanSupplier;

/**
 * Whether this node may answer clients. An old copy of a disk looks like any other restart, so a node must first apply
 * an entry committed since it started, and index everything before that entry.
 */
public final class Readiness {
    private static final long UNCONFIRMED = -1;

    private final BooleanSupplier confirmed;
    private final AppliedLog applied;
    private final IndexedLog indexed;
    private volatile long mustReach = UNCONFIRMED;
    private volatile boolean stopping;

    public Readiness(BooleanSupplier confirmed, AppliedLog applied, IndexedLog indexed) {
        this.confirmed = confirmed;
        this.applied = applied;
        this.indexed = indexed;
    }

    public boolean isReady() {
        if (stopping || !confirmed.getAsBoolean()) return false;
        if (mustReach == UNCONFIRMED) mustReach = applied.head().position();
        return indexed.current() instanceof IndexView view && view.head() >= mustReach;
    }

    /** The view to answer from. */
    public IndexView require() {
        if (!isReady()) throw refusal();
        return indexed.view();
    }

    public UnavailableException refusal() {
        return stopping ? Unavailable.stopping() : Unavailable.notReady();
    }

    public void stop() {
        stopping = true;
    }
}
