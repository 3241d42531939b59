package io.kestrel.consensus;

import io.kestrel.consensus.raft.ArchiveGate;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Standing;

/** Keeps a voter's {@link ArchiveGate}, its seal and the log's note of the archive in step. */
final class ArchiveUpkeep {
    private final VoterContext context;
    private final BackgroundTask files;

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
    }
}
