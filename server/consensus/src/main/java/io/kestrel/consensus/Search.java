package io.kestrel.consensus;

import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Voters;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A node's search for what it lacks: first a history, then a leader. For the supervisor's thread, once a tick. */
final class Search {
    private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
    /** For this long after losing its leader a node canvasses at every tick. */
    private static final long URGENT_NANOS = 1000 * MILLISECOND;

    private static final long SEARCHING_INTERVAL_NANOS = 50 * MILLISECOND;
    private static final long RESTING_INTERVAL_NANOS = 500 * MILLISECOND;

    private final Context context;
    private final Canvass canvass;
    private final Supplier<Report> ownReport;
    private final Chore standing;
    private final Elector elector;
    private volatile boolean removed;
    private long restedNanos = System.nanoTime();
    private long canvassedNanos = -RESTING_INTERVAL_NANOS;
    private long noHistoryHeardNanos;

    Search(Context context, Canvass canvass, Supplier<Report> ownReport, Chore standing) {
        this.context = context;
        this.canvass = canvass;
        this.ownReport = ownReport;
        this.standing = standing;
        elector = new Elector(context.quorum(), context.options().electionTimeout());
    }

    /** The search has shown that the cluster goes on without this node. Its own log may never say so. */
    boolean isRemoved() {
        return removed;
    }

    void forHistory(Founding founding, Chore files) {
        canvassEvery(SEARCHING_INTERVAL_NANOS);
        Report chosen = Founding.chooseHistory(
                Stream.concat(canvass.latest().values().stream(), Stream.ofNullable(canvass.lastCaller()))
                        .toList());
        long now = context.clock().nanos();
        if (chosen == null) {
            noHistoryHeardNanos = now;
            return;
        }
        if (founding.isRestored() && !founding.isPledgedTo(chosen)) return;
        // The first to answer could be on a foreign disk, so the others get a moment to disagree.
        if (founding.isPledgedTo(chosen) || now - noHistoryHeardNanos > 2 * SEARCHING_INTERVAL_NANOS) {
            files.start(() -> founding.takeUp(Objects.requireNonNull(chosen.history()), chosen.founders()));
        }
    }

    void forLeader(Raft raft, Runnable afterStanding) {
        long now = System.nanoTime();
        canvassEvery(now - restedNanos < URGENT_NANOS ? 0 : SEARCHING_INTERVAL_NANOS);
        // An older report could speak of a loss of leader that has been mended since.
        long oldest = now - 3 * context.options().electionTimeout().toNanos();
        Map<String, Report> peers = canvass.askedSince(oldest - restedNanos > 0 ? oldest : restedNanos);
        Report own = ownReport.get();
        if (Diagnosis.showsRemoval(own, peers.values())) removed = true;

        if (!elector.shouldStand(own, peers, context.clock().nanos())) return;
        long highestTerm = peers.values().stream().mapToLong(Report::term).reduce(own.term(), Math::max);
        standing.start(() -> {
            if (context.watch().wantsLeader()) raft.stand(highestTerm);
            afterStanding.run();
        });
    }

    /** There is a leader, or an election is under way. Boot ids, addresses and connections are still kept fresh. */
    void rest(Voters voters) {
        restedNanos = System.nanoTime();
        elector.reset();
        if (context.watch().leader() != null) removed = false;
        if (canvassEvery(RESTING_INTERVAL_NANOS)) canvass.keepConnected(voters.all());
    }

    private boolean canvassEvery(long intervalNanos) {
        long now = context.clock().nanos();
        if (now - canvassedNanos < intervalNanos) return false;
        canvassedNanos = now;
        canvass.ask(context.addresses().ids());
        UUID history = ownReport.get().history();
        // Also while it has a leader: a foreign disk from a cluster of one is its own.
        if (history != null) ForeignHistory.check(context.options(), context.network(), history);
        return true;
    }
}
