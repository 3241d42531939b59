package io.kestrel.consensus.peer;

import static io.kestrel.consensus.Eventually.result;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.Eventually;
import io.kestrel.consensus.Ports;
import io.kestrel.consensus.Wires;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.model.Member;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PeerNetworkTest {
    private static final int ECHO = 20;
    private static final int NEVER = 21;
    private static final byte[] HI = {1, 2, 3};

    private final Wires wires = new Wires();
    private final List<PeerNetwork> opened = new ArrayList<>();
    private final AtomicInteger handled = new AtomicInteger();

    private PeerNetwork open(String cluster, String address, UnaryOperator<PeerOptions> tuning) {
        return open(cluster, address, true, tuning);
    }

    private PeerNetwork open(String cluster, String address, boolean voter, UnaryOperator<PeerOptions> tuning) {
        Member self = new Member("n" + opened.size(), address, "grpc", "http", voter);
        PeerNetwork network = PeerNetwork.open(
                tuning.apply(PeerOptions.of(cluster, self, address).withSockets(wires.socketsOf(address))));
        network.serve(ECHO, request -> {
            handled.incrementAndGet();
            return CompletableFuture.completedFuture(request);
        });
        network.serve(NEVER, _ -> {
            handled.incrementAndGet();
            return new CompletableFuture<>();
        });
        opened.add(network);
        return network;
    }

    private PeerNetwork open() {
        return open("test", Ports.freeAddress(), UnaryOperator.identity());
    }

    private static String at(PeerNetwork network) {
        return network.self().peerAddress();
    }

    private static CompletableFuture<byte[]> call(PeerNetwork from, PeerNetwork to, int service) {
        return from.call(at(to), service, HI, Eventually.LIMIT);
    }

    private static PeerCallException failureOf(CompletableFuture<byte[]> call) {
        return (PeerCallException) Objects.requireNonNull(result(call.handle((_, failure) -> failure)));
    }

    private static void awaitEcho(PeerNetwork from, PeerNetwork to) {
        Eventually.until("an echo", () -> result(call(from, to, ECHO).handle((reply, _) -> reply != null)));
    }

    @AfterEach
    void closeAll() {
        opened.forEach(PeerNetwork::close);
    }

    @Test
    void callsArriveInOrderAndEachGetsItsOwnAnswer() {
        PeerNetwork a = open();
        PeerNetwork b = open();
        List<Integer> arrived = Collections.synchronizedList(new ArrayList<>());
        b.serve(ECHO, request -> {
            arrived.add(request.length);
            return CompletableFuture.supplyAsync(() -> request);
        });

        var calls = IntStream.range(0, 3000)
                .mapToObj(size -> a.call(at(b), ECHO, new byte[size], Eventually.LIMIT))
                .toList();

        for (int size = 0; size < calls.size(); size++)
            assertThat(result(calls.get(size))).hasSize(size);
        assertThat(arrived).isSorted();
        assertThat(a.memberAt(at(b))).isEqualTo(b.self());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aNodeCanListenOnAPortThatAnotherNodesOutgoingConnectionWasGiven() throws IOException {
        try (var callee = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var _ = open().call("127.0.0.1:" + callee.getLocalPort(), ECHO, HI, Eventually.LIMIT);
            try (Socket accepted = callee.accept()) {
                PeerNetwork restarted = open("test", "127.0.0.1:" + accepted.getPort(), UnaryOperator.identity());

                awaitEcho(open(), restarted);
            }
        }
    }

    @Test
    void eightyMebibytesPassWhole() {
        byte[] large = new byte[80 << 20];
        new SplittableRandom(1).nextBytes(large);

        assertThat(Arrays.equals(result(open().call(at(open()), Lane.BULK, ECHO, large, Eventually.LIMIT)), large))
                .isTrue();
    }

    @Test
    void aOneWayCallIsHandledAndNotAnswered() {
        PeerNetwork a = open();
        PeerNetwork b = open();

        a.tell(at(b), Lane.CALLS, ECHO, new byte[1000]);
        result(call(a, b, ECHO));

        assertThat(handled).hasValue(2);
        assertThat(b.sentBytes()).isEqualTo(Frame.HEADER_BYTES + HI.length);
    }

    @Test
    void aHandlerMayKeepARequestThatArrivedInPartsOnTheLaneThatReusesItsBuffer() {
        PeerNetwork a = open();
        PeerNetwork b = open();
        CompletableFuture<Void> gate = new CompletableFuture<>();
        b.serve(NEVER, request -> gate.thenApply(_ -> request));
        List<ByteBuffer> tail = List.of(ByteBuffer.wrap(HI, 1, 2), ByteBuffer.allocateDirect(1));

        var kept = a.call(at(b), Lane.ENTRIES, NEVER, HI, tail, Eventually.LIMIT);
        result(a.call(at(b), Lane.ENTRIES, ECHO, new byte[6], Eventually.LIMIT));
        gate.complete(null);

        assertThat(result(kept)).containsExactly(1, 2, 3, 2, 3, 0);
    }

    @Test
    void aBlockedLaneHoldsUpNoOther() {
        PeerNetwork a = open();
        PeerNetwork b = open();
        CompletableFuture<byte[]> gate = new CompletableFuture<>();
        b.serve(NEVER, _ -> CompletableFuture.completedFuture(gate.join()));
        CompletableFuture<byte[]> bulk = a.call(at(b), Lane.BULK, NEVER, HI, Eventually.LIMIT);

        assertThat(result(a.call(at(b), Lane.CONTROL, ECHO, HI, Eventually.LIMIT)))
                .isEqualTo(HI);
        gate.complete(HI);
        assertThat(result(bulk)).isEqualTo(HI);
    }

    @Test
    void aFailureSaysWhetherTheRequestMayHaveArrived() {
        PeerNetwork a = open();
        PeerNetwork b = open();
        b.serve(22, _ -> CompletableFuture.failedFuture(new IllegalStateException("half done")));

        assertThat(failureOf(a.call(Ports.freeAddress(), ECHO, HI, Eventually.LIMIT))
                        .mayHaveArrived())
                .isFalse();
        assertThat(failureOf(call(a, b, 99)).mayHaveArrived()).isFalse();
        assertThat(failureOf(call(a, b, 22)))
                .hasMessageContaining("half done")
                .matches(failure -> PeerCallException.mayHaveArrived(failure));
        CompletableFuture<byte[]> waiting = call(a, b, NEVER);
        Eventually.until("the request", () -> handled.get() == 1);
        b.close();
        assertThat(failureOf(waiting).mayHaveArrived()).isTrue();
    }

    @Test
    void aRequestThatIsSaidNeverToHaveLeftIsNotSentLater() {
        PeerNetwork a = open(
                "test",
                Ports.freeAddress(),
                options -> options.withSilenceLimit(Eventually.LIMIT).withMaxQueuedBytes(100));
        PeerNetwork b = open();
        wires.cutOneWay(at(a), at(b));

        assertThat(failureOf(a.call(at(b), NEVER, HI, Duration.ofMillis(50))).mayHaveArrived())
                .isFalse();
        call(a, b, ECHO);
        assertThat(failureOf(a.call(at(b), NEVER, new byte[100], Eventually.LIMIT)))
                .hasMessageContaining("too much waiting")
                .matches(failure -> !failure.mayHaveArrived());
        b.serve(ECHO, CompletableFuture::completedFuture);
        wires.mend();

        awaitEcho(a, b);
        assertThat(handled).hasValue(0);
    }

    @Test
    void aSilentConnectionIsDroppedAndMadeAgain() {
        PeerNetwork a = open();
        PeerNetwork b = open();
        awaitEcho(a, b);

        wires.cutOneWay(at(b), at(a));

        assertThat(failureOf(a.call(at(b), ECHO, HI, Duration.ofDays(1))).mayHaveArrived())
                .isTrue();
        wires.mend();
        awaitEcho(a, b);
    }

    @Test
    void anotherClusterOrHistoryReachesNoHandler() {
        PeerNetwork a = open();
        PeerNetwork b = open();
        PeerNetwork empty = open();
        a.setHistory(UUID.randomUUID());
        awaitEcho(a, b);
        handled.set(0);

        b.setHistory(UUID.randomUUID());
        b.serveWithinHistory(22, CompletableFuture::completedFuture);

        Eventually.until(
                "the refusal",
                () -> String.valueOf(failureOf(call(a, b, ECHO)).getMessage()).contains("holds history"));
        assertThat(failureOf(call(open("other", Ports.freeAddress(), UnaryOperator.identity()), b, ECHO)))
                .hasMessageContaining("cluster test, not other");
        assertThat(failureOf(call(empty, b, 22)).mayHaveArrived()).isFalse();
        assertThat(handled).hasValue(0);
    }

    @Test
    void aPeerThatSkipsTheHandshakeIsCutOffAndHarmsNobody() throws IOException {
        PeerNetwork b = open();
        try (Socket socket = new Socket()) {
            socket.connect(Sockets.resolve(at(b)));
            Hello.readFrom(socket.getInputStream());
            new Frame(Frame.Type.REQUEST, ECHO, 1, new byte[0]).writeTo(socket.getOutputStream());

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(handled).hasValue(0);
        awaitEcho(open(), b);
    }

    @Test
    void onlyAFewReadReplicasMayCopyFilesAtOnceButAVoterAlwaysMay() {
        PeerNetwork source = open();
        List<PeerNetwork> replicas = IntStream.rangeClosed(0, PeerNetwork.MAX_COPYING_REPLICAS)
                .mapToObj(_ -> open("test", Ports.freeAddress(), false, UnaryOperator.identity()))
                .toList();
        PeerNetwork last = replicas.getLast();
        for (PeerNetwork replica : replicas)
            assertThat(getsAFile(replica, source)).isEqualTo(!replica.equals(last));

        assertThat(getsAFile(open(), source)).isTrue();
        awaitEcho(last, source);

        replicas.getFirst().hangUp(at(source), PeerNetwork.Lane.FILES);
        Eventually.until("its turn", () -> getsAFile(last, source));
    }

    private static boolean getsAFile(PeerNetwork from, PeerNetwork to) {
        return result(from.call(at(to), PeerNetwork.Lane.FILES, ECHO, HI, Eventually.LIMIT)
                .handle((reply, _) -> reply != null));
    }

    @Test
    void aTakenPortSaysWhatToDo() {
        String address = at(open());

        assertThatThrownBy(() -> open("test", address, UnaryOperator.identity()))
                .isInstanceOf(StartupException.class)
                .hasMessageContainingAll(address, "--peer");
    }
}
