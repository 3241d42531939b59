package io.kestrel.consensus;

import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Voters;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A node's search for what it lacks: first a history, then a leader. For the ticker's thread, once a tick. */
final class Search {
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    /** For this long after losing its leader a node holds a pre-vote at every tick. */
    private static final long URGENT_NANOS = 1000 * MILLISECOND;

    private static final long SEARCHING_INTERVAL_NANOS = 50 * MILLISECOND;
    private static final long RESTING_INTERVAL_NANOS = 500 * MILLISECOND;

    private final VoterContext context;
    private final Canvass preVote;
    private final Supplier<Report> ownStatus;
    private final BackgroundTask standing;
    private final Elector electionPolicy;
    private volatile boolean removed;
    private long restedNanos = System.nanoTime();
    private long preVotedNanos = -RESTING_INTERVAL_NANOS;
    private long noHistoryHeardNanos;

    Search(VoterContext context, Canvass preVote, Supplier<Report> ownStatus, BackgroundTask standing) {
        this.context = context;
        this.preVote = preVote;
        this.ownStatus = ownStatus;
        this.standing = standing;
        electionPolicy = new Elector(context.quorum(), context.options().electionTimeout());
    }

    /** The search has shown that the cluster goes on without this node. Its own log may never say so. */
    boolean isRemoved() {
        return removed;
    }

    void forHistory(Bootstrap bootstrap, BackgroundTask files) {
        preVoteEvery(SEARCHING_INTERVAL_NANOS);
        Report chosen = Bootstrap.chooseHistory(
                Stream.concat(preVote.latest().values().stream(), Stream.ofNullable(preVote.lastCaller()))
                        .toList());
        long now = context.clock().nanos();
        if (chosen == null) {
            noHistoryHeardNanos = now;
            return;
        }
        if (bootstrap.isRestored() && !bootstrap.isPledgedTo(chosen)) return;
        // The first to answer could be on a foreign disk, so the others get a moment to disagree.
        if (bootstrap.isPledgedTo(chosen) || now - noHistoryHeardNanos > 2 * SEARCHING_INTERVAL_NANOS) {
            files.start(() -> bootstrap.takeUp(Objects.requireNonNull(chosen.history()), chosen.founders()));
        }
    }

    void forLeader(Raft raft, Runnable afterStanding) {
        long now = System.nanoTime();
        preVoteEvery(now - restedNanos < URGENT_NANOS ? 0 : SEARCHING_INTERVAL_NANOS);
        // An older report could speak of a loss of leader that has been mended since.
        long oldest = now - 3 * context.options().electionTimeout().toNanos();
        Map<String, Report> peers = preVote.askedSince(oldest - restedNanos > 0 ? oldest : restedNanos);
        Report own = ownStatus.get();
        if (NotReadyMessages.showsRemoval(own, peers.values())) removed = true;

        if (!electionPolicy.shouldStand(own, peers, context.clock().nanos())) return;
        long highestTerm = peers.values().stream().mapToLong(Report::term).reduce(own.term(), Math::max);
        standing.start(() -> {
            if (context.watch().wantsLeader()) raft.stand(highestTerm);
            afterStanding.run();
        });
    }

    /** There is a leader, or an election is under way. Boot ids, addresses and connections are still kept fresh. */
    void rest(Voters voters) {
        restedNanos = System.nanoTime();
        electionPolicy.reset();
        if (context.watch().leader() != null) removed = false;
        if (preVoteEvery(RESTING_INTERVAL_NANOS)) preVote.keepConnected(voters.all());
    }

    private boolean preVoteEvery(long intervalNanos) {
        long now = context.clock().nanos();
        if (now - preVotedNanos < intervalNanos) return false;
        preVotedNanos = now;
        preVote.ask(context.addresses().ids());
        UUID history = ownStatus.get().history();
        // Also while it has a leader: a foreign disk from a cluster of one is its own.
        if (history != null) ForeignHistory.check(context.options(), context.network(), history);
        return true;
    }
}
