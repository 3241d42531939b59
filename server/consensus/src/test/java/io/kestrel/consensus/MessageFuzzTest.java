package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.core.Heartbeat;
import io.kestrel.consensus.core.HeartbeatResponse;
import io.kestrel.consensus.core.HeartbeatResponse.Calls;
import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.disks.Mutations;
import io.kestrel.model.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MessageFuzzTest {
    private static final Incarnation INCARNATION = new Incarnation(7, Standing.VOUCHED);
    private static final PeerStatus PEER_STATUS = new PeerStatus(
            "n9",
            INCARNATION,
            new PeerStatus.Profile(
                    new UUID(1, 2),
                    Map.of("n1", "a:1"),
                    6,
                    new Quorum(1),
                    new SealEvidence(true, Map.of("n2", new LogPoint(8, 2)), new LogPoint(9, 2))),
            3,
            new LogPoint(4, 2),
            new Voters(List.of("n1"), List.of("n2")),
            "n1",
            true,
            Health.FIT);

    private static <T> void fuzz(T message, Function<T, byte[]> encoder, Function<byte[], T> decoder) {
        byte[] bytes = encoder.apply(message);
        assertThat(decoder.apply(bytes)).isEqualTo(message);
        int refused = 0;
        for (long seed = 0; seed < 30_000; seed++) {
            try {
                T decoded = decoder.apply(Mutations.of(bytes, seed));
                assertThat(decoder.apply(encoder.apply(decoded)))
                        .as("seed %d", seed)
                        .isEqualTo(decoded);
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1000, 29_000);
    }

    @Test
    void aMangledMessageIsReadOrRefusedAndNothingElse() {
        fuzz(PEER_STATUS, PeerStatus::toBytes, PeerStatus::parse);
        fuzz(new Heartbeat("n1", "n2", 3, 4, false), Heartbeat::toBytes, Heartbeat::parse);
        fuzz(
                new HeartbeatResponse(INCARNATION, 3, 4, Health.STALLED, false, true, 5, Calls.REACH_NEITHER, true),
                HeartbeatResponse::toBytes,
                HeartbeatResponse::parse);
    }

    /** Raft trusts its peers' terms, so a mangled request may well depose the leader. It must not stop the node. */
    @Test
    void aRunningVoterSurvivesMangledRequestsToEveryService(@TempDir Path directory) {
        try (var cluster = TestCluster.founded(directory, 1);
                var attacker = attacker()) {
            TestNode node = cluster.leader();
            cluster.commit("a");
            attacker.setHistory(Objects.requireNonNull(node.consensus().history()));
            byte[] entries = AppendEntriesRequest.newBuilder()
                    .setGroupId("g")
                    .setServerId("n9:1")
                    .setPeerId("n1:1")
                    .setTerm(1)
                    .setPrevLogIndex(1L << 40)
                    .setPrevLogTerm(1)
                    .setCommittedIndex(0)
                    .addEntries(EntryMeta.newBuilder()
                            .setTerm(1)
                            .setType(EntryType.ENTRY_TYPE_DATA)
                            .setDataLen(3))
                    .setData(ByteString.copyFromUtf8("abc"))
                    .build()
                    .toByteArray();
            List<byte[]> samples =
                    List.of(entries, PEER_STATUS.toBytes(), new Heartbeat("n9", "n1", 0, 1, false).toBytes());

            for (int seed = 0; seed < 6000; seed++) {
                byte[] request = Mutations.of(samples.get(seed % samples.size()), seed);
                int service = seed / samples.size() % PeerNetwork.FIRST_NODE_SERVICE;
                Eventually.result(attacker.call(node.address, service, request, Eventually.LIMIT)
                        .exceptionally(_ -> request));
            }

            node.stop();
            node.start();
            cluster.commit("b");
            cluster.assertAllHold("a", "b");
        }
    }

    private static PeerNetwork attacker() {
        String address = Ports.freeAddress();
        return PeerNetwork.open(PeerOptions.of("test", new Member("n9", address, "", "", true), address));
    }
}
