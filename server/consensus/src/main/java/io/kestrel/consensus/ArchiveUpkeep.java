package io.kestrel.consensus;

import io.kestrel.consensus.raft.ArchiveGate;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.log.batch.EntryFormat;
import java.util.concurrent.TimeUnit;

/** Keeps a voter's {@link ArchiveGate}, its seal and the log's note of the archive in step. */
final class ArchiveUpkeep {
    /** A proposal may be dropped, and a slow disk must not be sent one at every tick. */
    private static final long BETWEEN_PROPOSALS_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long BETWEEN_RENEWALS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final VoterContext context;
    private final BackgroundTask files;
    private volatile long nextRenewalNanos;
    private long nextProposalNanos;

    ArchiveUpkeep(VoterContext context, BackgroundTask files) {
        this.context = context;
        this.files = files;
        nextRenewalNanos = context.clock().nanos();
    }

    /**
     * For the ticker's thread. It does not block.
     *
     * @param term the one that this voter leads, or 0
     */
    void tick(ArchiveGate gate, Raft raft, long term) {
        if (context.self().standing().isAtLeast(Standing.CATCHING_UP)) gate.onNamedByALeader();
        if (gate.isCompared() && context.clock().nanos() - nextRenewalNanos >= 0) files.start(this::renewTheSeal);
        if (term == 0 || gate.isNoted() || !raft.hasStarted(term)) return;
        if (context.format().current() < EntryFormat.CHAINED_ENTRIES
                || context.clock().nanos() < nextProposalNanos) return;
        nextProposalNanos = context.clock().nanos() + BETWEEN_PROPOSALS_NANOS;
        // It gets the note on its way, as every barrier does.
        var _ = raft.propose(term, Barrier.PLAIN);
    }

    private void renewTheSeal() {
        nextRenewalNanos = context.clock().nanos() + BETWEEN_RENEWALS_NANOS;
        context.sealer().onCompared();
    }
}
