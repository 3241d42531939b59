package io.kestrel.consensus;

import io.kestrel.consensus.raft.ArchiveGate;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.log.batch.EntryFormat;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps a voter's {@link ArchiveGate}, its seal and the log's note of the archive in step. */
final class ArchiveUpkeep {
    private final VoterContext context;
    private final BackgroundTask files;
    private final AtomicBoolean proposing = new AtomicBoolean();

    ArchiveUpkeep(VoterContext context, BackgroundTask files) {
        this.context = context;
        this.files = files;
    }

    /**
     * For the ticker's thread. It does not block.
     *
     * @param term the one that this voter leads, or 0
     */
    void tick(ArchiveGate gate, Raft raft, long term) {
        if (context.self().standing().isAtLeast(Standing.CATCHING_UP)) gate.onNamedByALeader();
        if (gate.isCompared() && !context.sealer().isCompared()) files.start(context.sealer()::onCompared);
        if (term == 0 || gate.isNoted() || !raft.hasStarted(term)) return;
        if (context.format().current() >= EntryFormat.CHAINED_ENTRIES && proposing.compareAndSet(false, true))
            raft.propose(term, Barrier.PLAIN).whenComplete((_, _) -> proposing.set(false));
    }
}
