package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.disks.Noise;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A follower that falls behind refuses entries once they fill an eighth of its heap. The heap is that of a process of its own. */
@Tag("slow")
class BusyFollowerTest {
    /** An eighth is well under the 32 MiB that bound unapplied entries on any heap. */
    private static final int HEAP_MIB = 176;

    private static final int ENTRY_BYTES = 1_000_000;
    private static final int OFFERED = 40;

    enum Stuck {
        WRITING,
        APPLYING
    }

    @ParameterizedTest
    @EnumSource
    void itTakesNoMoreThanItsShare(Stuck stuck, @TempDir Path root) throws Exception {
        Path output = root.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Xmx" + HEAP_MIB + "m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Scenario.class.getName(),
                        root.toString(),
                        stuck.name())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        boolean ended = process.waitFor(5, TimeUnit.MINUTES);
        process.destroyForcibly();

        assertThat(ended && process.exitValue() == 0)
                .as(Files.readString(output))
                .isTrue();
    }

    static final class Scenario {
        private Scenario() {}

        static void main(String[] arguments) {
            try {
                run(Path.of(arguments[0]), Stuck.valueOf(arguments[1]));
                System.exit(0);
            } catch (IOException | RuntimeException | Error failure) {
                failure.printStackTrace(System.out);
                System.exit(1);
            }
        }

        private static void run(Path root, Stuck stuck) throws IOException {
            var disk = new SickDisk();
            try (var cluster = new TestCluster(root, 3)) {
                for (TestNode node : cluster.nodes)
                    node.disk = new FaultyDisk(root.resolve(node.id + "-undo"), disk, _ -> false)::wrap;
                cluster.startAndFound();
                cluster.commit("a");
                cluster.assertAllHold("a");
                TestNode leader = cluster.leader();
                TestNode follower = cluster.others(leader).getFirst();
                cluster.others(leader).getLast().kill();
                leader.kill();
                cluster.await(
                        "its disk",
                        () -> follower.raft().lastIndex() == follower.log().lastIndex());
                if (stuck == Stuck.WRITING) disk.state = SickDisk.State.STALLED;
                else follower.applyingHangs = true;

                long taken = feed(follower, leader.id, stuck);

                disk.state = SickDisk.State.WELL;
                follower.applyingHangs = false;
                long share = Runtime.getRuntime().maxMemory() / 8 / ENTRY_BYTES;
                assertThat(taken).isBetween(share - 2, share + 2);
            }
        }

        /** Returns how many entries it took before it was busy. They count as committed only if it is to apply them. */
        private static long feed(TestNode follower, String leader, Stuck stuck) {
            String address = Ports.freeAddress();
            try (var network =
                    PeerNetwork.open(PeerOptions.of("test", new Member("n9", address, "", "", true), address))) {
                network.setHistory(Objects.requireNonNull(follower.consensus().history()));
                long term = follower.consensus().term();
                ChainHead head = follower.log().head();
                for (int taken = 0; taken < OFFERED; taken++) {
                    LogPoint last = follower.raft().lastEntry();
                    Event event = Event.of("Large").withData(Data.wrap(Noise.bytes(0, ENTRY_BYTES)));
                    Batch batch = Batch.seal(head, term, 1, List.of(EncodedAppend.of("key-" + taken, List.of(event))));
                    byte[] request = AppendEntriesRequest.newBuilder()
                            .setGroupId("g")
                            .setServerId(leader + ":1")
                            .setPeerId(follower.id + ":1")
                            .setTerm(term)
                            .setPrevLogIndex(last.index())
                            .setPrevLogTerm(last.term())
                            .setCommittedIndex(stuck == Stuck.APPLYING ? last.index() + 1 : 0)
                            .addEntries(EntryMeta.newBuilder()
                                    .setTerm(term)
                                    .setType(EntryType.ENTRY_TYPE_DATA)
                                    .setDataLen(batch.bytes().length))
                            .setData(ByteString.copyFrom(batch.bytes()))
                            .build()
                            .toByteArray();
                    CompletableFuture<byte[]> answer =
                            network.call(follower.address, ConsensusServices.ENTRIES, request, Eventually.LIMIT);
                    Eventually.until(
                            "it to be taken or refused",
                            () -> answer.isDone()
                                    || (stuck == Stuck.WRITING
                                            && follower.raft().lastIndex() > last.index()));
                    if (answer.isCompletedExceptionally()) {
                        assertThat(answer.exceptionNow()).hasMessageContaining("busy");
                        return taken;
                    }
                    head = batch.head();
                }
                return OFFERED;
            }
        }
    }
}
