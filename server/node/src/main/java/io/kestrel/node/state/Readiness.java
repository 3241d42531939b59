package io.kestrel.node.state;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.work.Unavailable;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node may answer clients. An old copy of a disk looks like any other restart, so a node must first apply
 * an entry committed since it started, and index everything before that entry.
 *
 * <p>That makes its answers right. But the log has grown while it caught up, so it also waits until it has once been near
 * the head: until then, each fresh read that a client sent it would wait for seconds. For the same reason it is not ready while its
 * disk holds it back.
 */
public final class Readiness {
    private static final long NEAR_ENTRIES = 128;
    private static final long NEAR_EVENTS = 10_000;

    /** Under a second of indexing. A leader's window holds fewer, so its own load never makes it unfit. */
    private static final long FIT_EVENTS = 300_000;

    private final BooleanSupplier confirmed;
    private final BooleanSupplier chainAgreed;
    private final Supplier<@Nullable String> formatGate;
    private final LongSupplier entriesBehind;
    private final AppliedLog applied;
    private final IndexedLog indexed;
    private volatile @Nullable ChainHead mustReach;
    private volatile boolean hasBeenNear;
    private volatile boolean stopping;
    private volatile boolean defersToOthers;
    private volatile @Nullable String diskFault;

    public Readiness(
            BooleanSupplier confirmed,
            BooleanSupplier chainAgreed,
            Supplier<@Nullable String> formatGate,
            LongSupplier entriesBehind,
            AppliedLog applied,
            IndexedLog indexed) {
        this.entriesBehind = entriesBehind;
        this.confirmed = confirmed;
        this.chainAgreed = chainAgreed;
        this.formatGate = formatGate;
        this.applied = applied;
        this.indexed = indexed;
    }

    /** Whether this node takes part in the cluster, and lacks at most its index. */
    public boolean hasSoundLog() {
        return !stopping && confirmed.getAsBoolean() && chainAgreed.getAsBoolean() && formatFault() == null;
    }

    /** Null unless its cluster's entry format keeps this node from serving. */
    public @Nullable String formatFault() {
        return formatGate.get();
    }

    /** Null unless its disk keeps this node from serving. */
    public @Nullable String diskFault() {
        return diskFault;
    }

    public void setDiskFault(@Nullable String fault) {
        diskFault = fault;
        if (fault != null) indexed.refuseWaiters(refusal());
    }

    public boolean isReady() {
        if (diskFault != null || !hasSoundLog()) return false;
        if (mustReach == null) mustReach = applied.head();
        if (!(indexed.current() instanceof IndexView view) || view.end().chain().isBefore(mustReach)) return false;
        if (!hasBeenNear
                && entriesBehind.getAsLong() <= NEAR_ENTRIES
                && applied.head().position() - view.head() <= NEAR_EVENTS) hasBeenNear = true;
        return hasBeenNear;
    }

    /**
     * Whether this node could take appends as leader. Only a leader can confirm a node, so until then, as in a cold start
     * or before it is added, the index alone decides.
     */
    public boolean couldLead() {
        if (stopping || (confirmed.getAsBoolean() && !isReady())) return false;
        return indexed.current() instanceof IndexView view
                && applied.head().position() - view.head() <= (hasBeenNear ? FIT_EVENTS : NEAR_EVENTS);
    }

    /** Whether its clients would be better off at another voter. It still answers those that come. */
    public boolean defersToOthers() {
        return defersToOthers;
    }

    public void setDefersToOthers(boolean defers) {
        defersToOthers = defers;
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
