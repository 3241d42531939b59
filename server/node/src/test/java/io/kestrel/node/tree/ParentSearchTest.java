package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Member;
import io.kestrel.node.ClaimedPorts;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.TreeOptions;
import io.kestrel.node.heal.Incidents;
import io.kestrel.node.heal.Resync;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParentSearchTest {
    /** For some seconds a voter with no leader can pass for a current parent. */
    @ParameterizedTest
    @CsvSource({"superseded, false", "superseded, true", "behindArchive, false", "behindArchive, true"})
    void aReplicaThatHasStoppedServesAgainOnlyUnderAParentWithALeader(
            String cause, boolean hasLeader, @TempDir Path data) throws ReflectiveOperationException {
        try (var ports = new ClaimedPorts();
                var log = SegmentLog.open(data.resolve("log"), LogOptions.tiny())) {
            var self = new Member("r2", ports.freeAddress(), "", "", false);
            var voter = new Member("n1", ports.freeAddress(), "", "", true);
            var config = NodeConfig.of(
                    PeerOptions.of("test", self, self.peerAddress()), ConsensusOptions.of(data, Map.of()));
            try (var network = PeerNetwork.open(config.peer())) {
                var position = new TreePosition(
                        "r2", new ReplicaLog(log, new AgreedFormat(data, network), 1 << 20, Assertions::fail));
                var view = new ClusterView(
                        UUID.randomUUID(),
                        1,
                        hasLeader ? voter : null,
                        List.of(voter),
                        List.of("n1"),
                        SubtreeSummary.merge(List.of(), new Random(1)));
                position.moveUnder(new FeedResponse(
                        FeedResponse.Verdict.SAME,
                        voter,
                        position.tip(),
                        0,
                        view,
                        List.of(),
                        List.of(),
                        null,
                        position.tip()));
                ParentSearch search = searchOf(config, network, log, position);
                Field stoppedBy = ParentSearch.class.getDeclaredField(cause);
                stoppedBy.setAccessible(true);
                stoppedBy.set(search, "a test says so");

                Method turn = ParentSearch.class.getDeclaredMethod("turn");
                turn.setAccessible(true);
                turn.invoke(search);

                assertThat(search.whySuperseded()).isEqualTo(hasLeader ? null : "a test says so");
            }
        }
    }

    private static ParentSearch searchOf(
            NodeConfig config, PeerNetwork network, SegmentLog log, TreePosition position) {
        return new ParentSearch(
                network,
                ReplicaFile.inspect(config),
                new FirstBatch(network, log),
                position,
                new Feeder(
                        network.self(),
                        TreeOptions.VOTER,
                        position,
                        unused(Consensus.class),
                        () -> true,
                        () -> true,
                        1 << 20,
                        Assertions::fail),
                new DivergenceResolver(network, position, new Incidents(), unused(Resync.class)),
                _ -> {},
                Assertions::fail);
    }

    private static <T> T unused(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> Assertions.fail(method.getName())));
    }
}
