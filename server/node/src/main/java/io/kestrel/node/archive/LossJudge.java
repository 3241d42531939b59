package io.kestrel.node.archive;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.ForkedArchiveException;
import io.kestrel.archive.LogComparison;
import io.kestrel.consensus.Consensus;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.Caller;
import io.kestrel.node.read.FreshHead;
import io.kestrel.node.read.ReadIndex;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether an archive proves that the cluster has lost entries. Only committed entries are archived, and all that an
 * archive showed was committed before the cluster is asked here. So the cluster must have it. Calls block.
 */
record LossJudge(LogComparison comparison, SegmentLog log, Consensus consensus, ReadIndex readIndex) {
    private static final Duration TIME_TO_ASK = Duration.ofSeconds(1);

    enum Finding {
        LOST,
        NO_PROOF,
        NO_LEADER
    }

    Finding judge(ArchiveEnd archived) {
        try {
            comparison.isOwn(archived.lastListed());
        } catch (ForkedArchiveException _) {
            return Finding.LOST;
        }
        if (archived.index() <= consensus.durableIndex()) return Finding.NO_PROOF;
        return askTheLeader(archived)
                .thenApply(lacks -> lacks ? Finding.LOST : Finding.NO_PROOF)
                .exceptionally(_ -> Finding.NO_LEADER)
                .completeOnTimeout(Finding.NO_LEADER, TIME_TO_ASK.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Whether this log, committed or not, ends before that or has another entry there. Damage there proves nothing. */
    boolean lacks(ArchiveEnd archived) {
        Fingerprint listed = archived.lastListed();
        return archived.index() > log.lastIndex()
                || (listed.index() > 0
                        && log.repair()
                                .readableFingerprint(listed.index())
                                .filter(own -> !own.equals(listed))
                                .isPresent());
    }

    /** Whether this log has got back all that was found to be lost. */
    boolean isMadeGood(ArchiveEnd proof) {
        try {
            return proof.index() <= consensus.durableIndex() && comparison.isOwn(proof.lastListed());
        } catch (ForkedArchiveException _) {
            return false;
        }
    }

    /**
     * An archive that is ahead of this voter usually means that the voter lags. A fresh head shows every lost batch, also one that
     * took no position. Only the leader can count entries, and so notice those that are no batch.
     */
    private CompletableFuture<Boolean> askTheLeader(ArchiveEnd archived) {
        if (consensus.role() == NodeStatus.Role.LEADER)
            return consensus.confirmLeadership().thenApply(committed -> committed < archived.index());
        return readIndex
                .get(Caller.within(0, TIME_TO_ASK))
                .thenApply(head -> isBefore(head, archived.lastListed().chain()));
    }

    private static boolean isBefore(FreshHead head, ChainHead archived) {
        return new ChainHead(head.position(), archived.hash(), head.timestampMillis()).isBefore(archived);
    }
}
