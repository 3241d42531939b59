package io.kestrel.node.config;

import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.model.Member;
import io.kestrel.model.StartupException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything a node is started with.
 *
 * @param peer who this node is and where it listens for its peers
 * @param consensus its data folder and its fellow voters
 * @param tree whether it is a read replica, and how many of those it feeds
 * @param archive null if the cluster keeps none
 * @param clock stamps events. Nothing else depends on it.
 * @param delayNanos the monotonic clock that measures the delays of follow-ups, and for how long the process stood still
 * @param onFatal hears of a failure after which this node cannot be trusted, and must stop it at once
 */
public record NodeConfig(
        PeerOptions peer,
        ConsensusOptions consensus,
        TreeOptions tree,
        NodeSize size,
        @Nullable ArchiveOptions archive,
        InstantSource clock,
        LongSupplier delayNanos,
        Consumer<Throwable> onFatal) {
    private static final Logger LOG = LoggerFactory.getLogger(NodeConfig.class);
    private static final int FATAL_EXIT_CODE = 70;

    public static NodeConfig of(PeerOptions peer, ConsensusOptions consensus) {
        return new NodeConfig(
                peer,
                consensus,
                TreeOptions.VOTER,
                NodeSize.forThisProcess(),
                null,
                InstantSource.system(),
                System::nanoTime,
                NodeConfig::halt);
    }

    public String id() {
        return peer.self().id();
    }

    public Path folder() {
        return consensus.directory();
    }

    /** What a spare runs as once it has joined. If it was given no voters by id, it is like any node that was added. */
    public NodeConfig asVoter() {
        Member self = peer.self();
        var voter = new Member(id(), self.peerAddress(), self.grpcAddress(), self.httpAddress(), true, self.zone());
        return withPeer(peer.withSelf(voter))
                .withTree(new TreeOptions(List.of(), null, tree.fanOut(), tree.pace(), null, true))
                .withConsensus(
                        consensus.votersAreNamed()
                                ? consensus
                                : consensus.withVoters(Map.of(id(), self.peerAddress())));
    }

    public NodeConfig withConsensus(ConsensusOptions options) {
        return new NodeConfig(peer, options, tree, size, archive, clock, delayNanos, onFatal);
    }

    public NodeConfig withPeer(PeerOptions options) {
        return new NodeConfig(options, consensus, tree, size, archive, clock, delayNanos, onFatal);
    }

    public NodeConfig withTree(TreeOptions options) {
        return new NodeConfig(peer, consensus, options, size, archive, clock, delayNanos, onFatal);
    }

    public NodeConfig withSize(NodeSize newSize) {
        return new NodeConfig(peer, consensus, tree, newSize, archive, clock, delayNanos, onFatal);
    }

    public NodeConfig withArchive(@Nullable ArchiveOptions options) {
        return new NodeConfig(peer, consensus, tree, size, options, clock, delayNanos, onFatal);
    }

    public NodeConfig withClock(InstantSource newClock) {
        return new NodeConfig(peer, consensus, tree, size, archive, newClock, delayNanos, onFatal);
    }

    public NodeConfig withDelayNanos(LongSupplier nanos) {
        return new NodeConfig(peer, consensus, tree, size, archive, clock, nanos, onFatal);
    }

    public NodeConfig withOnFatal(Consumer<Throwable> handler) {
        return new NodeConfig(peer, consensus, tree, size, archive, clock, delayNanos, handler);
    }

    /** No shutdown hook runs: a polite stop would go on writing to a disk, or from a state, that has just failed. */
    private static void halt(Throwable failure) {
        if (failure instanceof StartupException) LOG.error("This node is stopping. {}", failure.getMessage());
        else
            LOG.error(
                    "This node is stopping, so that it cannot give a wrong answer. Check its disk, then start it again.",
                    failure);
        Runtime.getRuntime().halt(FATAL_EXIT_CODE);
    }
}
