package io.kestrel.consensus;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.model.StartupException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Tells a node that its disk is from another history of a cluster with the same name. */
final class ForeignHistory {
    /** Long, because a cold process on a busy machine is slow to connect. Only voters that are silent use it up. */
    private static final Duration ASK_LIMIT = Duration.ofSeconds(5);

    private ForeignHistory() {}

    static void checkAtStart(ConsensusOptions options, PeerNetwork network) {
        UUID own = DataFolder.inspect(
                        options.directory(), network.cluster(), network.self().id())
                .history();
        if (own == null) return;
        CompletableFuture<Void> oneAgrees = new CompletableFuture<>();
        CompletableFuture<?>[] answers = options.voters().entrySet().stream()
                .filter(voter -> !voter.getKey().equals(network.self().id()))
                .map(voter -> network.call(voter.getValue(), ConsensusServices.NOTHING, new byte[0], ASK_LIMIT)
                        .handle((_, _) -> own.equals(network.historyAt(voter.getValue())) && oneAgrees.complete(null)))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.anyOf(oneAgrees, CompletableFuture.allOf(answers)).join();
        check(options, network, own);
    }

    /** Peers refuse each other anyway. The one that stops is the one that a majority of the voters disagree with. */
    static void check(ConsensusOptions options, PeerNetwork network, UUID own) {
        List<UUID> others = options.voters().values().stream()
                .map(network::historyAt)
                .filter(Objects::nonNull)
                .toList();
        for (UUID theirs : others) {
            if (!theirs.equals(own)
                    && Collections.frequency(others, theirs) > options.voters().size() / 2) {
                throw new StartupException(("%s holds history %s, but cluster %s has history %s. Nothing was changed. "
                                + "Mount this node's own disk, or start it on an empty folder and it will catch up.")
                        .formatted(options.directory(), own, network.cluster(), theirs));
            }
        }
    }
}
