package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks that ordinary runs never need, because something earlier usually keeps a node from getting that far. Each test
 * goes round that earlier defence, with JRaft and real sockets, and fails if its check is taken out.
 */
class SafetyChecksTest {
    @TempDir
    Path directory;

    /** No pre-vote would let it stand, but a handover or a late reply can. */
    @Test
    void twoRestartedVotersOfThreeElectNobodyEvenIfOneStands() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            cluster.assertAllHold("a");
            cluster.nodes.forEach(cluster::isolate);
            cluster.nodes.forEach(TestNode::kill);
            cluster.wires.mend();
            List<TestNode> two = cluster.nodes.subList(0, 2);
            two.forEach(TestNode::start);
            cluster.await(
                    "them to meet",
                    () -> two.stream().allMatch(node -> node.waitingFor().contains("n1, n2 restarted")));

            for (TestNode candidate : two) {
                long term = two.stream()
                        .mapToLong(node -> node.consensus().term())
                        .max()
                        .orElseThrow();
                candidate.raft().stand(term);
                Eventually.throughout(
                        TestCluster.A_WHILE,
                        () -> assertThat(candidate.raft().isInOffice()).isFalse());
            }
        }
    }

    /** The candidate could have been rolled back between its two requests. */
    @Test
    void aVoteIsNotRepeatedEvenToTheSameCandidate() throws InvalidProtocolBufferException {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode voter = cluster.nodes.get(0);
            TestNode candidate = cluster.nodes.get(1);
            cluster.nodes.get(2).kill();
            candidate.consensus().close();
            long term = voter.consensus().term() + 10;

            assertThat(grants(voter, candidate, term)).isTrue();
            assertThat(grants(voter, candidate, term)).isFalse();

            voter.kill();
            voter.start();
            cluster.await("Raft to start", () -> voter.consensus().details().containsKey("lastIndex"));
            assertThat(grants(voter, candidate, term)).isFalse();
        }
    }

    private static boolean grants(TestNode voter, TestNode candidate, long term) throws InvalidProtocolBufferException {
        byte[] request = RequestVoteRequest.newBuilder()
                .setGroupId("g")
                .setServerId(candidate.id + ":1")
                .setPeerId(voter.id + ":1")
                .setPreVote(false)
                .setTerm(term)
                .setLastLogTerm(term - 1)
                .setLastLogIndex(1000)
                .build()
                .toByteArray();
        AtomicReference<byte[]> reply = new AtomicReference<>(new byte[0]);
        // A connection to the voter's last process may have to fail first.
        Eventually.until("an answer", () -> {
            reply.set(Eventually.result(candidate
                    .network()
                    .call(voter.address, ConsensusServices.VOTE, request, Eventually.LIMIT)
                    .exceptionally(_ -> new byte[0])));
            return Objects.requireNonNull(reply.get()).length > 0;
        });
        byte[] bytes = Objects.requireNonNull(reply.get());
        return RequestVoteResponse.parser()
                .parseFrom(bytes, Incarnation.BYTES, bytes.length - Incarnation.BYTES)
                .getGranted();
    }

    @Test
    void aBarrierThatWasAppliedFromMemoryConfirmsNobody() throws IOException {
        try (var cluster = new TestCluster(directory, 3)) {
            cluster.startAndFound();
            // A founding may take several terms, and a stalled disk could not cut an entry that one of them left.
            cluster.commit("a");
            cluster.assertAllHold("a");
            TestNode restarted = cluster.others(cluster.leader()).getFirst();
            restarted.kill();
            cluster.isolate(restarted);
            SickDisk disk = new SickDisk();
            restarted.disk = new FaultyDisk(directory.resolve("undo"), disk, _ -> false)::wrap;
            restarted.start();
            cluster.await("Raft to start", () -> restarted.consensus().details().containsKey("lastIndex"));
            long before = cluster.leader().raft().lastIndex();
            disk.state = SickDisk.State.STALLED;
            cluster.wires.mend();

            try {
                cluster.await("it to apply its barrier", () -> restarted.raft().appliedIndex() > before);
                Eventually.throughout(
                        TestCluster.A_WHILE,
                        () -> assertThat(restarted.consensus().confirmed()).isFalse());
            } finally {
                disk.state = SickDisk.State.WELL;
            }
            cluster.awaitAllConfirmed();
        }
    }

    /** Until its first entry commits, a leader's commit index can be behind what its predecessor acknowledged. */
    @Test
    void aNewLeaderAnswersNoFreshReadBeforeItHasCommitted() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            TestNode old = cluster.leader();
            List<TestNode> rest = cluster.others(old);
            rest.forEach(node -> node.network().stopServing(ConsensusServices.ENTRIES));
            old.kill();

            cluster.await(
                    "an election",
                    () -> rest.stream().anyMatch(node -> node.consensus().role() == NodeStatus.Role.LEADER));
            for (TestNode node : rest) {
                assertThatThrownBy(() -> Eventually.result(node.consensus().confirmLeadership()))
                        .hasCauseInstanceOf(UnavailableException.class);
            }
        }
    }
}
