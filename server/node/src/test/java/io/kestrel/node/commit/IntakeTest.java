package io.kestrel.node.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.StartupException;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.bundle.Bundle;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.bundle.Note;
import io.kestrel.node.bundle.Verdicts;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Workers;
import io.kestrel.protocol.Wire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private final MemoryAccount memory = new MemoryAccount(64 << 20, 0);
    private final Workers workers = Workers.start(NodeEnvironment.SYSTEM, 2, new Failures(_ -> {}), _ -> {});
    private final PeerNetwork leader = open("n1");
    private final PeerNetwork follower = open("n2");
    private final BlockingQueue<PendingAppend> arrived = new LinkedBlockingQueue<>();

    private final IndexedLog indexed = new IndexedLog(workers.deadlines(), Runnable::run);
    private final Uplink uplink = new Uplink(
            following(), follower, indexed, () -> true, _ -> {}, workers, new BundleWindow(1, () -> {}), () -> {});

    @BeforeEach
    void serve() {
        var callers = new RemoteCallers(leader, memory, workers.deadlines());
        var replies = new Replies(leader, workers.deadlines(), workers.verdicts(), () -> 1);
        var none = new Intake.Claims() {
            @Override
            public boolean isAnotherVoter(String front) {
                return false;
            }

            @Override
            public AppendState.@Nullable Claimed claimOf(String front, Forwarded.Resolved found, @Nullable Note note) {
                return null;
            }
        };
        new Intake(NodeSize.tiny().commit(), callers, replies, none, () -> 0, arrived::addAll, arrived::add, workers)
                .serve(leader);
    }

    @AfterEach
    void stop() {

        follower.close();
        leader.close();
        workers.close();
    }

    @Test
    void theLeaderHearsThatAPatientCallerHasGoneAndOnlyThatOne() throws InterruptedException {

        MemoryAccount.Share connection = memory.newGroup(false).newShare();
        Caller leaves = onTheLeader(1, connection);
        Caller stays = onTheLeader(2, memory.newGroup(false).newShare());

        connection.close();

        for (Caller test = Caller.within(0, Duration.ofSeconds(60));
                !leaves.charge().isAbandoned() && test.nanosLeft() > 0; ) Thread.sleep(1);
        assertThat(leaves.charge().isAbandoned()).isTrue();
        assertThat(stays.charge().isAbandoned()).isFalse();
    }

    @Test
    void theLeaderKnowsATokenWhicheverNodeItCameThrough() throws InterruptedException {

        long client = Caller.clientOf(0x1234_5678_9abc_def0L, 1);

        Caller forwarded = onTheLeader(client, memory.newGroup(false).newShare());

        assertThat(forwarded.token()).isEqualTo(new Caller(client, 0).token()).isNotZero();
    }

    @Test
    void aTokenThatHasFilledItsPartOfTheLeaderLeavesRoomForAnother() throws InterruptedException {

        MemoryAccount.Share connection = memory.newGroup(false).newShare();
        onTheLeader(Caller.clientOf(1L << 60, 1), connection).charge().resize(memory.totalBytes() / 2);

        var sale = new PendingAppend(
                FlatGroup.of(Group.of(Append.of(Event.of("Sold")))),
                Caller.within(Caller.clientOf(2L << 60, 2), Duration.ofHours(1)),
                System.nanoTime());
        send(sale);

        while (arrived.isEmpty() && !sale.isAnswered()) Thread.sleep(1);
        assertThat(arrived).hasSize(1);
    }

    /** Its last tag is not UTF-8, so the call would fail if it were decoded. */
    @Test
    void aGroupForWhichThereIsNoRoomIsRefusedBeforeItIsDecoded() throws IOException {

        var event = Wire.Event.newBuilder().addAllTags(Collections.nCopies(500_000, "t"));
        byte[] group = Wire.Group.newBuilder()
                .addMembers(Wire.Append.newBuilder().addEvents(event))
                .build()
                .toByteArray();
        group[group.length - 1] = (byte) 0xFF;
        Duration patience = Duration.ofSeconds(60);
        var request = new Forwarded(1, patience.toNanos(), Forwarded.Kind.GROUP, ByteBuffer.wrap(group), null);
        List<AppendResult> answers = new ArrayList<>();

        byte[] reply = follower.call(
                        leader.self().peerAddress(),
                        PeerServices.BUNDLE,
                        new Bundle("n2", 0, List.of(request)).encode(),
                        patience)
                .join();

        assertThat(Verdicts.read(reply, (ofRequest, _) -> answers.addAll(ofRequest)))
                .isEqualTo(Verdicts.COMPLETE);
        assertThat(((AppendResult.Refused) answers.getFirst()).reason()).contains("-Xmx");
    }

    private Caller onTheLeader(long client, MemoryAccount.Share connection) throws InterruptedException {
        Caller caller = Caller.within(client, Duration.ofHours(1)).holding(connection.open());
        send(new PendingAppend(FlatGroup.of(Group.of(Append.of(Event.of("Sold")))), caller, System.nanoTime()));
        return Objects.requireNonNull(arrived.poll(60, TimeUnit.SECONDS)).caller;
    }

    private void send(PendingAppend pending) {
        uplink.takeUnresolved(pending);
        uplink.ship();
    }

    private Consensus following() {
        return (Consensus) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Consensus.class},
                (_, method, _) -> switch (method.getName()) {
                    case "term" -> 1L;
                    case "members" -> List.of();
                    case "role" -> NodeStatus.Role.FOLLOWER;
                    case "upstream" -> leader.self();
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private static PeerNetwork open(String id) {
        while (true) {
            try {
                String address = freeAddress();
                return PeerNetwork.open(PeerOptions.of("test", new Member(id, address, "", "", true), address));
            } catch (StartupException _) {
                // Another test took the port meanwhile.
            }
        }
    }

    private static String freeAddress() {
        try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return "127.0.0.1:" + free.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
