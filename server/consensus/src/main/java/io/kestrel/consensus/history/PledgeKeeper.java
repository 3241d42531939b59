package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.Departure;
import io.kestrel.consensus.folder.StoredPledge;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A voter's pledges. Each is on disk before it is answered, and keeps the voter from helping its history to commit. A new history has
 * those of a majority, none of whose logs was ahead of its base, so the old one can acknowledge nothing that the base lacks.
 *
 * <p>No timer or restart ends a pledge. It ends when the voter enters a later history, or on proof that its own never begins.
 */
final class PledgeKeeper {
    /** The voter that gives them. Calls may wait for its disk. */
    interface Giver {
        Departure departure();

        /** False, and nothing is stored, if its log ends beyond the pledge's base, or its disk is full. */
        boolean store(StoredPledge pledge);

        void release(UUID history);

        Incarnation incarnation();

        /** An entry that was written and committed during this call. Null unless this node leads, and can commit. */
        @Nullable
        LogPoint commitAnother();
    }

    private final String id;
    private final Giver giver;
    private final Pledge latest = new Pledge();
    /** The histories that an earlier process of this node was about to begin, and is known not to have entered. */
    private final Set<UUID> abandoned = ConcurrentHashMap.newKeySet();

    private volatile @Nullable UUID beginning;

    PledgeKeeper(String id, Giver giver) {
        this.id = id;
        this.giver = giver;
    }

    /** Comes before this node, as a base, asks for the first pledge to that history. It has given up any earlier one. */
    void setBeginning(@Nullable UUID history) {
        beginning = history;
    }

    synchronized boolean give(StoredPledge pledge, long commandedAtNanos, long nowNanos) {
        if (!latest.giveTo(pledge.history(), commandedAtNanos, nowNanos)) return false;
        if (giver.store(pledge)) return true;
        latest.release(pledge.history());
        return false;
    }

    /** Only for a history that never begins. */
    synchronized void release(UUID history) {
        latest.release(history);
        if (stored().stream().anyMatch(pledge -> pledge.history().equals(history))) giver.release(history);
    }

    /** Whether this node can prove that the history of that pledge, whoever gave it, has not begun and never will. */
    boolean provesVoid(StoredPledge pledge) {
        // A majority has just stored that entry, so none of those had pledged, or ever can. An earlier commit would not
        // do: the
        // history may have begun without it, on an accepted loss or a false word.
        return hasGivenUp(pledge)
                || (giver.commitAnother() instanceof LogPoint fresh && fresh.isAfter(pledge.through()));
    }

    private boolean hasGivenUp(StoredPledge pledge) {
        if (!pledge.base().equals(id)) return false;
        Incarnation own = giver.incarnation();
        if (own.boot() == pledge.baseBoot()) return !pledge.history().equals(beginning);
        // Without a seal, this may be a snapshot from before the node entered that history.
        if (own.standing().trusted() && stored().contains(pledge)) abandoned.add(pledge.history());
        return abandoned.contains(pledge.history());
    }

    List<StoredPledge> stored() {
        return giver.departure().pledges();
    }

    /** The history that this very process has agreed to. */
    @Nullable
    UUID latest() {
        return latest.history();
    }
}
