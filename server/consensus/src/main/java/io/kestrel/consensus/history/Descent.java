package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Ancestor.Followers;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node that does not vote, or not yet, find out where another node's history came from. Every call blocks.
 *
 * @param limit for each answer
 */
public record Descent(PeerNetwork network, Duration limit) {
    /** What a read replica is to do about a node of another history. */
    public sealed interface Finding {
        /** That node is silent, or its history did not begin from the replica's. */
        record Unrelated() implements Finding {}

        /** It may follow, once that history has committed, and a node of it has compared the logs. */
        record Undecided() implements Finding {}

        record Follow(Lineage next) implements Finding {}

        /** It holds events that the new history lacks, or no operator has allowed readers to follow. */
        record Stop() implements Finding {}
    }

    /** Gives the consumer that history's lineage, if it has one. Returns whether a node of the history has answered. */
    public boolean askLineage(String address, UUID history, Consumer<Lineage> onLineage) {
        Optional<HistoryStatus> answer =
                statusAt(address, history).filter(peer -> peer.history().equals(history));
        answer.map(HistoryStatus::lineage).ifPresent(onLineage);
        return answer.isPresent();
    }

    /**
     * Only its batches count. An election among the last voters to die may have left it later entries, which no reader has seen.
     *
     * @param last the replica's last entry, which is committed
     */
    public Finding judge(String address, UUID own, Fingerprint last) {
        if (!(statusAt(address, own).orElse(null) instanceof HistoryStatus peer)
                || !(peer.lineage() instanceof Lineage next)
                || !(next.forkOfTheLogFrom(own) instanceof Fork fork)) return new Finding.Unrelated();
        if (fork.followers() == Followers.NOBODY || fork.endsBefore(last.chain())) return new Finding.Stop();
        if (!peer.hasCommitted()) return new Finding.Undecided();
        if (last.chain().equals(ChainHead.EMPTY)) return new Finding.Follow(next);
        return KeptBatches.ask(network, address, next.history(), last.chain(), limit)
                .map(kept -> kept ? new Finding.Follow(next) : (Finding) new Finding.Stop())
                .orElse(new Finding.Undecided());
    }

    /** For a read replica, whose children may reach no voter. It has its lineage only from a history that has committed. */
    public static void serve(PeerNetwork network, Supplier<@Nullable Lineage> lineage, SegmentLog log, Executor pool) {
        network.serve(
                ConsensusServices.HISTORY,
                _ -> CompletableFuture.supplyAsync(
                        () -> {
                            if (network.history() instanceof UUID own)
                                return ofNoVoter(network, own, lineage.get(), Standing.CONFIRMED)
                                        .toBytes();
                            throw new IllegalStateException("this node has no history");
                        },
                        pool));
        network.serve(
                ConsensusServices.KEPT_BATCHES,
                request -> CompletableFuture.supplyAsync(() -> KeptBatches.answer(request, lineage.get(), log), pool));
    }

    /** Whether a request to {@link ConsensusServices#HISTORY} claims nothing that a voter would act on. */
    public static boolean onlyAsks(byte[] request) {
        try {
            HistoryStatus caller = HistoryStatus.parse(request);
            return caller.lineage() == null && !caller.hasCommitted();
        } catch (MalformedException _) {
            return false;
        }
    }

    private Optional<HistoryStatus> statusAt(String address, UUID own) {
        // A caller that has no lineage changes nothing at a voter.
        byte[] request = ofNoVoter(network, own, null, Standing.UNCONFIRMED).toBytes();
        return network.callAcrossHistories(address, ConsensusServices.HISTORY, request, limit)
                .thenApply(answer -> Optional.of(HistoryStatus.parse(answer)))
                .exceptionally(_ -> Optional.empty())
                .join();
    }

    private static HistoryStatus ofNoVoter(
            PeerNetwork network, UUID history, @Nullable Lineage lineage, Standing standing) {
        return new HistoryStatus(
                network.self().id(),
                history,
                lineage,
                new Incarnation(0, standing),
                LogPoint.START,
                false,
                false,
                false);
    }
}
