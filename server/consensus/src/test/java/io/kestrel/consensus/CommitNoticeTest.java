package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import io.kestrel.consensus.core.Heartbeat;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a follower applies when it is told of a commit. The other two voters are dead, and the test speaks for them. */
class CommitNoticeTest {
    private final SickDisk disk = new SickDisk();

    private TestCluster cluster;
    private TestNode follower;
    private PeerNetwork network;
    private Leader first;
    private Leader second;
    private LogPoint base;
    private ChainHead head;

    private record Leader(String id, long term) {}

    @BeforeEach
    void leaveOneFollower(@TempDir Path root) throws IOException {
        cluster = new TestCluster(root, 3);
        for (TestNode node : cluster.nodes)
            node.disk = new FaultyDisk(root.resolve(node.id + "-undo"), disk, _ -> false)::wrap;
        cluster.startAndFound();
        cluster.commit("a");
        cluster.assertAllHold("a");
        TestNode leader = cluster.leader();
        follower = cluster.others(leader).getFirst();
        TestNode third = cluster.others(leader).getLast();
        third.kill();
        leader.kill();
        cluster.await(
                "its disk", () -> follower.raft().lastIndex() == follower.log().lastIndex());
        first = new Leader(leader.id, follower.consensus().term() + 1);
        second = new Leader(third.id, first.term + 1);
        base = follower.raft().lastEntry();
        head = follower.log().head();
        network = networkIn(Objects.requireNonNull(follower.consensus().history()));
    }

    @AfterEach
    void close() {
        disk.state = SickDisk.State.WELL;
        network.close();
        cluster.close();
    }

    @Test
    void aNoticeWithNoReplyHasTheEntryApplied() {
        Eventually.result(send(first, base, TestNode.batch(head, first.term, "b"), 0));
        assertNothingNewIsCommitted();

        announce(network, first, base.index() + 1);

        awaitApplied("a", "b");
    }

    @Test
    void alsoIfItOvertakesTheEntry() {
        announce(network, first, base.index() + 1);
        assertNothingNewIsCommitted();

        Eventually.result(send(first, base, TestNode.batch(head, first.term, "b"), 0));

        awaitApplied("a", "b");
    }

    @Test
    void aRequestTellsOfACommitBeforeItsOwnEntriesAreSynced() {
        Batch committed = TestNode.batch(head, first.term, "b");
        Eventually.result(send(first, base, committed, 0));
        disk.state = SickDisk.State.STALLED;

        var answer = send(first, afterBase(first), TestNode.batch(committed.head(), first.term, "c"), base.index() + 1);

        awaitApplied("a", "b");
        assertThat(follower.raft().commitIndex()).isEqualTo(base.index() + 1);
        assertThat(answer).isNotDone();
    }

    @Test
    void aLaterLeadersCommitIsNotTakenForTheEntryThatADeposedOneLeftThere() {
        Eventually.result(send(first, base, TestNode.batch(head, first.term, "never"), 0));
        Batch real = TestNode.batch(head, second.term, "b");

        announce(network, second, base.index() + 1);
        Eventually.result(
                send(second, afterBase(second), TestNode.batch(real.head(), second.term, "c"), base.index() + 1));
        assertNothingNewIsCommitted();

        Eventually.result(send(second, base, real, base.index() + 1));
        awaitApplied("a", "b");
    }

    @Test
    void norIfItsRequestMatchesUpToTheEntryBeforeThat() {
        Batch shared = TestNode.batch(head, first.term, "b");
        Eventually.result(send(first, base, shared, 0));
        Eventually.result(send(first, afterBase(first), TestNode.batch(shared.head(), first.term, "never"), 0));

        Eventually.result(send(second, base, shared, base.index() + 2));
        announce(network, second, base.index() + 2);
        assertThat(follower.raft().commitIndex()).isLessThanOrEqualTo(base.index() + 1);

        Eventually.result(
                send(second, afterBase(first), TestNode.batch(shared.head(), second.term, "c"), base.index() + 2));
        awaitApplied("a", "b", "c");
    }

    /** Another history may use the same terms and indexes for other entries. */
    @Test
    void aNoticeFromAnotherHistoryCountsForNothing() {
        Eventually.result(send(first, base, TestNode.batch(head, first.term, "never"), 0));

        try (PeerNetwork other = networkIn(UUID.randomUUID())) {
            announce(other, first, base.index() + 1);
        }

        Eventually.throughout(TestCluster.A_WHILE, this::assertNothingNewIsCommitted);
    }

    private static PeerNetwork networkIn(UUID history) {
        String address = Ports.freeAddress();
        var opened = PeerNetwork.open(PeerOptions.of("test", new Member("n9", address, "", "", true), address));
        opened.setHistory(history);
        return opened;
    }

    private LogPoint afterBase(Leader writer) {
        return new LogPoint(base.index() + 1, writer.term);
    }

    /** Returns once it has been handled: a heartbeat that tells of no commit follows it, and has a reply. */
    private void announce(PeerNetwork through, Leader from, long commitIndex) {
        through.tell(
                follower.address,
                Lane.CONTROL,
                ConsensusServices.HEARTBEAT,
                new Heartbeat(from.id, follower.id, from.term, commitIndex, false).toBytes());
        byte[] plain = new Heartbeat(from.id, follower.id, from.term, 0, false).toBytes();
        Eventually.result(through.call(
                        follower.address, Lane.CONTROL, ConsensusServices.HEARTBEAT, plain, List.of(), Eventually.LIMIT)
                .exceptionally(_ -> plain));
    }

    private CompletableFuture<byte[]> send(Leader from, LogPoint previous, Batch batch, long commitIndex) {
        var request = AppendEntriesRequest.newBuilder()
                .setGroupId("g")
                .setServerId(from.id + ":1")
                .setPeerId(follower.id + ":1")
                .setTerm(from.term)
                .setPrevLogIndex(previous.index())
                .setPrevLogTerm(previous.term())
                .setCommittedIndex(commitIndex)
                .addEntries(EntryMeta.newBuilder()
                        .setTerm(batch.term())
                        .setType(EntryType.ENTRY_TYPE_DATA)
                        .setDataLen(batch.bytes().length))
                .setData(ByteString.copyFrom(batch.bytes()));
        return network.call(
                follower.address, ConsensusServices.ENTRIES, request.build().toByteArray(), Eventually.LIMIT);
    }

    private void assertNothingNewIsCommitted() {
        assertThat(follower.raft().commitIndex()).isLessThanOrEqualTo(base.index());
    }

    private void awaitApplied(String... names) {
        cluster.await("them to be applied", () -> follower.applied().keys.size() >= names.length);
        assertThat(follower.applied().keys).containsExactly(names);
    }
}
