package io.kestrel.consensus.rejoin;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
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
    /** Before every entry, and yet not {@link LogPoint#START}, which is how an earlier release says nothing. */
    private static final LogPoint FOUNDING = new LogPoint(0, 1);

    /** Enough for every process that may still be catching up. */
    private static final int BARRIERS_REMEMBERED = 64;

    /** A follower that keeps up answers sooner, and is spared a write. */
    private static final long FLOOR_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    private final String id;
    private final Quorum quorum;
    private final Map<String, Long> knownBoots = new ConcurrentHashMap<>();
    private final UnsealedStarts starts = new UnsealedStarts();
    private final SequencedMap<Long, LogPoint> committedBarriers = new LinkedHashMap<>();
    private volatile Incarnation incarnation;
    private volatile VoteGrants grants = new VoteGrants(Long.MAX_VALUE);
    private volatile @Nullable Campaign<R> campaign;
    private volatile @Nullable LogPoint ownBarrier;
    private volatile boolean forfeited;
    private volatile Candidacy candidacy = Candidacy.ORDINARY;
    private volatile LogPoint forgotten = LogPoint.START;
    private volatile LogPoint ownStartAsTold = LogPoint.START;
    private volatile Standing withoutSeal = Standing.UNCONFIRMED;

    private volatile boolean withdrawn;
    private boolean withoutStoredFloor;
    private volatile boolean abstains;

    /** @param incarnation with a boot id that no process has had before (rule 1) */
    public Rejoin(String id, Incarnation incarnation, Quorum quorum) {
        this.id = id;
        this.incarnation = incarnation;
        this.quorum = quorum;
    }

    public String id() {
        return id;
    }

    public Incarnation incarnation() {
        return incarnation;
    }

    public Standing standing() {
        return incarnation.standing();
    }

    /** Before this process is confirmed. It has lost data, and stays so. */
    public synchronized void withdraw() {
        withdrawn = true;
        incarnation = incarnation.withStanding(Standing.LOST_DATA);
    }

    /** Before its disk is read. It then counts for no more than an empty disk, which has no floor either. */
    public synchronized void withdrawWithItsFloor() {
        withdraw();
        withoutStoredFloor = true;
    }

    /** @param provedOld a seal has shown that the disk went back, so that floor is from before, and always binds */
    public synchronized void onFloorRead(LogPoint floor, boolean provedOld) {
        if (provedOld || !withoutStoredFloor) raiseFloor(floor);
    }

    /** For a process that is older than its history, or a process that {@linkplain #isDueConfirmation is due}. */
    public void raiseTo(Standing standing) {
        raiseTo(standing, standing == Standing.CONFIRMED && ownBarrier instanceof LogPoint at ? at : FOUNDING);
    }

    /** A process's standing only ever rises, unless it finds that its node has run elsewhere. */
    public synchronized void raiseTo(Standing standing, LogPoint since) {
        if (withdrawn || forfeited || !standing.isAtLeast(standing())) return;
        LogPoint trustedSince = LogPoint.later(FOUNDING, LogPoint.later(since, incarnation.trustedSince()));
        incarnation = new Incarnation(incarnation.boot(), standing, trustedSince, incarnation.floor());
        forfeitIfSuperseded();
    }

    /** A peer's log has a barrier which says that this node started with no valid seal. */
    public synchronized void onToldOfOwnStart(LogPoint barrier) {
        ownStartAsTold = LogPoint.later(ownStartAsTold, barrier);
    }

    /**
     * This process has found that its standing rests on an old disk, and never counts again. Its node is to drop the seal
     * and start with a new boot id, since barriers that name this one are from before.
     */
    private void forfeit() {
        if (withdrawn || forfeited) return;
        if (standing().trusted()) incarnation = incarnation.withStanding(Standing.UNCONFIRMED);
        forfeited = true;
    }

    /** The same, for a log that may hold commits of its own making. Its node is to be marked as having lost data. */
    public synchronized void forfeitAsLost() {
        if (mayCount()) incarnation = incarnation.withStanding(Standing.LOST_DATA);
        forfeit();
    }

    public boolean hasForfeited() {
        return forfeited;
    }

    /** While it does, for the sake of a later history, this node neither votes, stands, nor promises anything to a leader. */
    public void setAbstains(boolean next) {
        abstains = next;
    }

    public boolean abstains() {
        return abstains;
    }

    /** Whether its standing can still rise. */
    public boolean mayCount() {
        return !withdrawn && !forfeited;
    }

    private void forfeitIfSuperseded() {
        boolean lateBarrier = ownBarrier instanceof LogPoint at
                && starts.supersede(id, incarnation.boot(), LogPoint.later(at, incarnation.trustedSince()));
        if (lateBarrier || starts.supersede(id, incarnation)) forfeit();
    }

    /** Rule 6: the disk is no older than the seal that this machine kept. */
    public synchronized void onSealMatched(LogPoint sealedAt) {
        if (standing() == Standing.UNCONFIRMED) countBySeal(sealedAt);
    }

    /** Rule 9: the same for a disk that is marked as having lost data, and was sealed after it had heard of its barrier. */
    public synchronized void onLaggardsSealMatched(LogPoint barrier) {
        if (standing() == Standing.LOST_DATA) countBySeal(barrier);
    }

    private void countBySeal(LogPoint sealedAt) {
        if (!mayCount()) return;
        withoutSeal = standing();
        incarnation = judged(new Incarnation(incarnation.boot(), Standing.SEALED, sealedAt, incarnation.floor()));
    }

    private Incarnation judged(Incarnation own) {
        Standing worth = starts.judge(id, own);
        return own.withStanding(own.standing() == Standing.SEALED && !worth.trusted() ? withoutSeal : worth);
    }

    /** Rule 6: a seal has proved that this node once stored that entry, and that its disk then lacked it. */
    public void recall(LogPoint stored) {
        forgotten = stored;
    }

    public LogPoint forgotten() {
        return forgotten;
    }

    /** Rule 7: the log, or a checkpoint of it, says that this node started with no valid seal. */
    public synchronized void onUnsealedStart(String node, UnsealedStart start) {
        starts.learn(node, start);
        forfeitIfSuperseded();
        incarnation = judged(incarnation);
    }

    /** For a checkpoint. */
    public Map<String, UnsealedStart> unsealedStarts() {
        return starts.toMap();
    }

    /** The standing that a process claims, unless this node's log shows that its node has run elsewhere since. */
    public Standing judge(String node, Incarnation process) {
        return starts.judge(node, process);
    }

    /**
     * Rule 5, for a leader: the entry that confirms these processes, by node id. To one that is superseded it only says so,
     * for the entry that showed that may have been cut from the log.
     */
    public Barrier barrierFor(Map<String, Incarnation> processes) {
        Set<Long> boots = new TreeSet<>();
        List<String> unsealed = new ArrayList<>();
        new TreeMap<>(processes).forEach((node, process) -> {
            if (!starts.supersede(node, process)) boots.add(process.boot());
            Standing standing = judge(node, process);
            if (standing != Standing.SEALED && !standing.isAtLeast(Standing.CATCHING_UP)) unsealed.add(node);
        });
        return new Barrier(boots, unsealed, Map.of(), 0);
    }

    /** Rules 8 and 9. It binds at once, but counts for others only when it is on disk and Raft's term has reached its term. */
    public synchronized void raiseFloor(LogPoint floor) {
        incarnation = new Incarnation(
                incarnation.boot(), standing(), incarnation.trustedSince(), LogPoint.later(floor, incarnation.floor()));
    }

    /** The disk has been read, and knows of this term. No vote leaves before. */
    public void onStart(long storedTerm) {
        grants = new VoteGrants(storedTerm);
    }

    public void onPeerHeard(String peer, Incarnation theirs) {
        knownBoots.put(peer, theirs.boot());
    }

    /** Rules 4, 8 and 11: whether a vote that Raft has granted, to a candidate whose log ends there, may leave this node. */
    public boolean mayGrant(long term, LogPoint candidatesLast) {
        return !abstains
                && candidacy.mayVote(standing())
                && !incarnation.floor().isAfter(candidatesLast)
                && grants.release(term);
    }

    /** Rule 2. Called before this node votes for itself, which it may only if this returns true. */
    public boolean beginCampaign(long term, LogPoint ownLast, Voters voters) {
        Standing own = standing();
        if (abstains || incarnation.floor().isAfter(ownLast) || !candidacy.mayStand(own, voters)) return false;
        // A sole voter wins with no reply that could be held, so it is judged here.
        boolean winsAlone = quorum.reached(voters, _ -> own) && !forfeited && !forgotten.isAfter(ownLast);
        // Trust that comes of hearing another leader is no reason to lead without it.
        boolean isLaggard =
                own == Standing.CATCHING_UP || (own == Standing.SEALED && withoutSeal == Standing.LOST_DATA);
        if (voters.all().equals(List.of(id)) && (!winsAlone || isLaggard)) return false;
        campaign = new Campaign<>(id, own, term, knownBoots, starts, quorum);
        return true;
    }

    /** Rule 11. It must be set before Raft starts. */
    public void setCandidacy(Candidacy next) {
        candidacy = next;
    }

    public Candidacy candidacy() {
        return candidacy;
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

    /** Rule 8, for the leader of {@code term}. Call it often. */
    public Campaign.@Nullable FloorRequest floorToAsk(long term, Voters voters, long nowNanos) {
        Campaign<R> own = campaignFor(term);
        return own == null ? null : own.floorToAsk(voters, nowNanos - FLOOR_AFTER_NANOS);
    }

    /** A peer has stored this floor, and had heard of no later term. */
    public List<R> onFloor(String peer, Incarnation from, LogPoint floor, Voters voters) {
        Campaign<R> own = campaignFor(floor.term());
        return own == null ? List.of() : own.onFloor(peer, from, floor.index(), voters);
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

    /** Comes before the barrier is written to this node's log, and for each one that is found there at the start. */
    public void onStored(Barrier barrier, LogPoint at) {
        barrier.unsealed().forEach(node -> onUnsealedStart(node, new UnsealedStart(at, barrier.boots())));
    }

    /** For the thread that applies. A leader may get here before its own disk has the entry. */
    public synchronized void onApplied(Barrier barrier, LogPoint at) {
        onStored(barrier, at);
        if (ownBarrier == null && barrier.boots().contains(incarnation.boot())) ownBarrier = at;
        forfeitIfSuperseded();
        for (long boot : barrier.boots()) {
            // A new leader may name a start again, which expires a seal from the first time. A superseded process gains
            // nothing.
            if (!(committedBarriers.get(boot) instanceof LogPoint first) || namesAgain(barrier, boot, first))
                committedBarriers.put(boot, at);
        }
        while (committedBarriers.size() > BARRIERS_REMEMBERED) committedBarriers.pollFirstEntry();
    }

    private boolean namesAgain(Barrier barrier, long boot, LogPoint first) {
        return !barrier.unsealed().isEmpty()
                && barrier.unsealed().stream().noneMatch(node -> starts.supersede(node, boot, first));
    }

    /** Rule 9, for a peer that asks: the committed entry that names its boot id, if this node has applied one lately. */
    public synchronized @Nullable LogPoint committedBarrierOf(long boot) {
        return committedBarriers.get(boot);
    }

    /** Rule 9: whether this process would gain by hearing that its barrier has committed. */
    public boolean awaitsOwnBarrier() {
        Incarnation own = incarnation;
        boolean namedAgain = own.standing() == Standing.CATCHING_UP && ownStartAsTold.isAfter(own.trustedSince());
        return !forfeited && (!own.standing().isAtLeast(Standing.CATCHING_UP) || namedAgain) && ownBarrier == null;
    }

    /** Rule 5. The barrier must be on disk too, or a restart now would leave an old disk that passed for a whole one. */
    public boolean isDueConfirmation(long durableIndex) {
        return standing() != Standing.CONFIRMED
                && ownBarrier instanceof LogPoint at
                && durableIndex >= at.index()
                && !withdrawn
                && !forfeited;
    }
}
