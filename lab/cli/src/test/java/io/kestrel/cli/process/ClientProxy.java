package io.kestrel.cli.process;

import io.kestrel.cli.local.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A TCP proxy in front of each node's gRPC port. A fault waits for a request that contains some text, such as a tag, so it
 * strikes at the same step of a call whatever the client and however busy the machine.
 */
final class ClientProxy implements AutoCloseable {
    enum Effect {
        NONE,
        /** The request arrives. Nothing more comes back on its connection, which stays open. */
        LOSE_REPLY,
        /** The request waits for {@link Fault#deliver}. What follows it on the connection is lost, a cancellation too. */
        DELAY_REQUEST
    }

    private final Map<String, ServerSocket> listeners = new ConcurrentHashMap<>();
    private final Map<String, String> targets = new ConcurrentHashMap<>();
    private final Set<String> unreachable = ConcurrentHashMap.newKeySet();
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
    private final List<Fault> faults = new CopyOnWriteArrayList<>();
    private final AtomicLong bytesUntilBreak = new AtomicLong();
    private volatile long nanosAByte;

    /** Puts the proxy in front of a node, which then names it to clients as its own address. */
    NodeSpec before(NodeSpec spec) {
        try {
            var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
            listeners.put(spec.id(), listener);
            targets.put(spec.id(), spec.grpc());
            Thread.startVirtualThread(() -> accept(spec.id(), listener));
            return spec.plusArguments("--advertise-grpc", addressOf(spec.id()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String addressOf(String node) {
        return "127.0.0.1:" + Objects.requireNonNull(listeners.get(node)).getLocalPort();
    }

    /** Strikes the first request that contains the text. */
    Fault once(Effect effect, String text) {
        return add(new Fault(effect, text, 1));
    }

    Fault always(Effect effect, String text) {
        return add(new Fault(effect, text, Integer.MAX_VALUE));
    }

    /** Breaks one connection, when this many more bytes have come from the nodes. */
    void breakAfter(long replyBytes) {
        bytesUntilBreak.set(replyBytes);
    }

    /** For each connection, each way. */
    void slowDownTo(long bytesASecond) {
        nanosAByte = TimeUnit.SECONDS.toNanos(1) / bytesASecond;
    }

    boolean hasBroken() {
        return bytesUntilBreak.get() <= 0;
    }

    /** Closes every connection to the other nodes, now and until {@link #reachAll}. */
    void reachOnly(String node) {
        listeners.keySet().stream().filter(other -> !other.equals(node)).forEach(unreachable::add);
        connections.stream().filter(each -> unreachable.contains(each.node)).forEach(Connection::close);
    }

    void reachAll() {
        unreachable.clear();
    }

    void redirect(String node, String address) {
        targets.put(node, address);
        connections.stream().filter(each -> each.node.equals(node)).forEach(Connection::close);
    }

    /** Ends every fault and every connection. */
    void reset() {
        faults.clear();
        nanosAByte = 0;
        reachAll();
        breakAfter(0);
        connections.forEach(Connection::close);
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners.values()) listener.close();
        reset();
    }

    private Fault add(Fault fault) {
        faults.add(fault);
        return fault;
    }

    private void accept(String node, ServerSocket listener) {
        try {
            while (true) {
                var connection = new Connection(node, listener.accept());
                connections.add(connection);
                Thread.startVirtualThread(connection::carryRequests);
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }

    final class Fault {
        private final Effect effect;
        private final String text;
        private final int most;
        private final List<Connection> struck = new CopyOnWriteArrayList<>();

        private Fault(Effect effect, String text, int most) {
            this.effect = effect;
            this.text = text;
            this.most = most;
        }

        /** The nodes for which the struck requests were meant, in order. */
        List<String> nodes() {
            return struck.stream().map(connection -> connection.node).toList();
        }

        /** Spares further requests, and breaks the connections that it has struck. */
        void end() {
            faults.remove(this);
            for (Connection connection : struck) connection.dropClient();
        }

        /** Hands the delayed requests to their nodes, and gives each a second to answer. */
        void deliver() {
            for (Connection connection : struck) connection.deliver();
        }

        private synchronized boolean strikes(Connection connection, String request) {
            return struck.size() < most && request.contains(text) && struck.add(connection);
        }
    }

    private final class Connection {
        private final String node;
        private final Socket client;
        private final Socket server = new Socket();
        private volatile boolean losesReplies;
        private volatile byte @Nullable [] delayed;
        private volatile CompletableFuture<Boolean> replied = new CompletableFuture<>();

        Connection(String node, Socket client) {
            this.node = node;
            this.client = client;
        }

        void carryRequests() {
            try {
                if (unreachable.contains(node)) return;
                int port = NodeSpec.port(Objects.requireNonNull(targets.get(node)));
                server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
                server.setTcpNoDelay(true);
                client.setTcpNoDelay(true);
                Thread.startVirtualThread(this::carryReplies);
                InputStream in = client.getInputStream();
                byte[] buffer = new byte[1 << 16];
                for (int length = in.read(buffer); length > 0; length = in.read(buffer)) {
                    LockSupport.parkNanos(length * nanosAByte);
                    if (delayed == null) carry(Arrays.copyOf(buffer, length));
                }
            } catch (IOException broken) {
                // The other end learns of it below.
            } finally {
                if (delayed == null) close();
            }
        }

        private void carry(byte[] request) throws IOException {
            String text = new String(request, StandardCharsets.ISO_8859_1);
            for (Fault fault : faults) {
                if (!fault.strikes(this, text)) continue;
                losesReplies |= fault.effect != Effect.NONE;
                if (fault.effect == Effect.DELAY_REQUEST) delayed = request;
            }
            if (delayed == null) server.getOutputStream().write(request);
        }

        private void carryReplies() {
            try {
                InputStream in = server.getInputStream();
                byte[] buffer = new byte[1 << 16];
                for (int length = in.read(buffer); length > 0; length = in.read(buffer)) {
                    replied.complete(true);
                    LockSupport.parkNanos(length * nanosAByte);
                    long allowed = bytesUntilBreak.getAndAdd(-length);
                    if (allowed > 0 && allowed <= length) break;
                    if (!losesReplies) client.getOutputStream().write(buffer, 0, length);
                }
            } catch (IOException broken) {
                // The other end learns of it below.
            }
            close();
        }

        void deliver() {
            replied = new CompletableFuture<>();
            try {
                server.getOutputStream().write(Objects.requireNonNull(delayed));
                replied.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
            } catch (IOException nodeHungUp) {
                // So this copy can never commit.
            }
        }

        void dropClient() {
            try {
                client.close();
            } catch (IOException alreadyBroken) {
                // There is nothing left to release.
            }
        }

        void close() {
            connections.remove(this);
            try (client;
                    server) {
                // Both are closed on the way out, even if the first throws.
            } catch (IOException alreadyBroken) {
                // There is nothing left to release.
            }
        }
    }
}
