package io.kestrel.consensus.peer;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection that carries nothing, and whose end tells a voter that this process has died. Linux frees a dead process's memory
 * before it closes its sockets, which takes longer than an election. This socket is a {@link ThreadOwnedSocket}, and closes first.
 *
 * <p>Each control connection has one, for as long as it lasts. Without one, the end of the control connection says the same, later.
 * See journal/new-leader.md.
 */
public final class Lifeline {
    private static final Logger LOG = LoggerFactory.getLogger(Lifeline.class);

    /** A process with less is gone at once, and has no memory to spare for more threads. */
    private static final long LEAST_HEAP_BYTES = 256 << 20;

    private static volatile boolean enabled;

    private Lifeline() {}

    /** For a process that is a node and nothing else. One inside an application leaves that one's descriptors alone. */
    public static void enable() {
        enabled = Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES && ThreadOwnedSocket.isSupported();
    }

    static boolean isWantedBy(Hello own) {
        return enabled && own.lane() == PeerNetwork.Lane.CONTROL && own.history() != null;
    }

    /** Blocks until the peer has introduced itself, or the control connection has ended. */
    static void open(
            OutboundConnection control, PeerOptions options, InetAddress from, InetSocketAddress to, Hello own) {
        try (SocketChannel socket = SocketChannel.open()) {
            var link = new Link(socket, options, own::formatInUse);
            var _ = control.ended.thenRun(link::close);
            OutboundConnection.connect(socket, from, to);
            // Before the peer knows whose it is, since its end would then be taken for a death.
            ThreadOwnedSocket owned = ThreadOwnedSocket.of(socket);
            link.exchange(own, true);
            owned.holdWhile(() -> !control.ended.isDone(), own.member().id() + "-peer-lifeline");
        } catch (IOException | RuntimeException e) {
            LOG.debug("A control connection has no lifeline: {}", e.getMessage());
        }
    }
}
