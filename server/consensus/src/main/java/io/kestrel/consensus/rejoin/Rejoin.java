package io.kestrel.consensus.rejoin;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One process's side of the rejoin rules. The adapter around Raft asks it about every vote and acknowledgement, and decides
 * nothing itself. Thread-safe, because acknowledgements are judged on the thread that read them.
 *
 * <p>A method that returns a list of replies returns those that may now reach Raft.
 *
 * @param <R> a peer's reply to Raft
 */
public final class Rejoin<R> {
    private static final long NO_BARRIER = Long.MAX_VALUE;

    private final String id;
    private final Quorum quorum;
    private final Map<String, Long> knownBoots = new ConcurrentHashMap<>();
    private volatile Incarnation incarnation;
    private volatile VoteGrants grants = new VoteGrants(Long.MAX_VALUE);
    private volatile @Nullable Campaign<R> campaign;
    private volatile long ownBarrierIndex = NO_BARRIER;

    /** @param incarnation with a boot id that no process has had before (rule 1) */
    public Rejoin(String id, Incarnation incarnation, Quorum quorum) {
        this.id = id;
        this.incarnation = incarnation;
        this.quorum = quorum;
    }

    public Incarnation incarnation() {
        return incarnation;
    }

    public Standing standing() {
        return incarnation.standing();
    }

    /** A process's standing only ever rises. */
    public synchronized void raiseTo(Standing standing) {
        if (standing.compareTo(standing()) > 0) incarnation = new Incarnation(incarnation.boot(), standing);
    }

    /** The disk has been read, and knows of this term. No vote leaves before. */
    public void onStart(long storedTerm) {
        grants = new VoteGrants(storedTerm);
    }

    public void onPeerHeard(String peer, Incarnation theirs) {
        knownBoots.put(peer, theirs.boot());
    }

    /** Rule 4: whether a vote that Raft has granted may leave this node. */
    public boolean mayGrant(long term) {
        return grants.release(term);
    }

    /** Rule 2. Called before this node votes for itself, which it may only if this returns true. */
    public boolean beginCampaign(long term, Voters voters) {
        Standing own = standing();
        // A sole voter wins with no reply that could be held, so it is judged here.
        if (voters.all().equals(List.of(id)) && !quorum.reached(voters, _ -> own)) return false;
        campaign = new Campaign<>(id, own, term, knownBoots, quorum);
        return true;
    }

    /** Null unless that is the last term for which this process stood. */
    public @Nullable Campaign<R> campaignFor(long term) {
        Campaign<R> last = campaign;
        return last != null && last.term() == term ? last : null;
    }

    /** A peer has granted its vote. */
    public List<R> onVote(long term, String peer, Incarnation from, R reply, Voters voters, long nowNanos) {
        Campaign<R> own = campaignFor(term);
        return own == null ? List.of() : own.onVote(peer, from, reply, voters, nowNanos);
    }

    /** A peer has stored entries through {@code last}, which is not yet committed, for this node as leader of {@code term}. */
    public List<R> onAck(
            long term, String peer, Incarnation from, LogPoint last, R reply, Voters voters, long nowNanos) {
        // Entries of earlier terms commit nothing by being counted.
        if (last.term() != term) return List.of(reply);
        Campaign<R> own = campaignFor(term);
        return own == null ? List.of() : own.onAck(peer, from, last.index(), reply, voters, nowNanos);
    }

    /** This node's own disk has synced through {@code last}. */
    public List<R> onFlushed(LogPoint last, Voters voters) {
        Campaign<R> own = campaignFor(last.term());
        return own == null ? List.of() : own.onFlushed(last.index(), voters);
    }

    /** Call it often: this node's own standing may have risen, which can complete a quorum. */
    public List<R> review(Voters voters) {
        Campaign<R> last = campaign;
        return last == null ? List.of() : last.onOwnStanding(standing(), voters);
    }

    /** Gives up the replies held since before this time, and returns them. Raft must see them as lost. */
    public List<R> expire(long beforeNanos) {
        Campaign<R> last = campaign;
        return last == null ? List.of() : last.expire(beforeNanos);
    }

    /** Rule 5: the entry with which a leader confirms these processes, by node id. */
    public Barrier barrierFor(Map<String, Incarnation> processes) {
        return new Barrier(
                processes.values().stream().map(Incarnation::boot).collect(Collectors.toCollection(TreeSet::new)),
                Map.of());
    }

    /** For the thread that applies. */
    public void onApplied(Barrier barrier, long index) {
        if (ownBarrierIndex == NO_BARRIER && barrier.boots().contains(incarnation.boot())) ownBarrierIndex = index;
    }

    /** Rule 5. The barrier must be on disk too, or a restart now would leave an old disk that passed for a whole one. */
    public boolean isDueConfirmation(long durableIndex) {
        return standing() != Standing.CONFIRMED && durableIndex >= ownBarrierIndex;
    }
}
