package io.kestrel.consensus.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.Eventually;
import io.kestrel.consensus.Ports;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class LifelineTest {
    private static final UUID HISTORY = UUID.randomUUID();
    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(1);

    private final PeerOptions leader = optionsOf("leader");
    private final PeerNetwork follower = PeerNetwork.open(optionsOf("follower"));
    private final BlockingQueue<String> takenForDead = new LinkedBlockingQueue<>();

    @BeforeEach
    void observe() {
        assertThat(ThreadOwnedSocket.isSupported()).isTrue();
        follower.setHistory(HISTORY);
        follower.onControlLaneClosed(takenForDead::add);
    }

    @AfterEach
    void close() {
        follower.close();
    }

    @Test
    void itsThreadKeepsThatOneSocketOpenAndNoOther() throws IOException {
        try (var listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            SocketChannel[] near = new SocketChannel[3];
            Socket[] far = new Socket[near.length];
            for (int i = 0; i < near.length; i++) {
                near[i] = SocketChannel.open(listener.getLocalSocketAddress());
                far[i] = listener.accept();
            }
            var wanted = new AtomicBoolean(true);

            ThreadOwnedSocket.of(near[1]).holdWhile(wanted::get, "test");
            for (SocketChannel channel : near) channel.close();

            assertEnds(far[0]);
            assertEnds(far[2]);
            far[1].setSoTimeout(300);
            assertThatThrownBy(far[1].getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
            wanted.set(false);
            assertEnds(far[1]);
        }
    }

    @Test
    void itsSilenceMeansNothingAndItsEndMeansADeath() throws Exception {
        OutboundConnection control = openLifeline();

        assertThat(takenForDead.poll(2 * SILENCE_LIMIT.toMillis(), TimeUnit.MILLISECONDS))
                .isNull();
        control.close("died");

        assertThat(takenForDead.poll(Eventually.LIMIT.toSeconds(), TimeUnit.SECONDS))
                .isEqualTo("leader");
    }

    @Test
    void itsEndMeansNothingOnceItsControlConnectionHasEnded() throws Exception {
        OutboundConnection control = openLifeline();
        Thread.sleep(SILENCE_LIMIT);
        try (SocketChannel socket = SocketChannel.open()) {
            OutboundConnection.connect(
                    socket,
                    InetAddress.getLoopbackAddress(),
                    Sockets.resolve(follower.self().peerAddress()));
            new Link(socket, leader, () -> EntryFormat.OLDEST).exchange(helloOn(Lane.CONTROL), true);
        }
        assertThat(takenForDead.poll(Eventually.LIMIT.toSeconds(), TimeUnit.SECONDS))
                .isEqualTo("leader");

        control.close("a partition has healed");

        assertThat(takenForDead.poll(1, TimeUnit.SECONDS)).isNull();
    }

    private OutboundConnection openLifeline() throws IOException {
        var control = new OutboundConnection(follower.self().peerAddress(), leader, () -> EntryFormat.OLDEST);
        Lifeline.open(
                control,
                leader,
                InetAddress.getLoopbackAddress(),
                Sockets.resolve(follower.self().peerAddress()),
                helloOn(Lane.LIFELINE));
        return control;
    }

    private Hello helloOn(Lane lane) {
        return new Hello("test", HISTORY, leader.self(), lane, Versions.CURRENT, EntryFormat.OLDEST, "");
    }

    private static PeerOptions optionsOf(String id) {
        String address = Ports.freeAddress();
        return PeerOptions.of("test", new Member(id, address, "grpc", "http", true), address)
                .withSilenceLimit(SILENCE_LIMIT);
    }

    private static void assertEnds(Socket socket) throws IOException {
        try (socket) {
            socket.setSoTimeout((int) Eventually.LIMIT.toMillis());
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }
}
