package io.kestrel.junit;

import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.peer.Sockets;
import io.kestrel.gateway.Gateway;
import io.kestrel.gateway.GatewayOptions;
import io.kestrel.log.io.Disk;
import io.kestrel.model.Member;
import io.kestrel.model.Query;
import io.kestrel.model.StartupException;
import io.kestrel.node.KestrelNode;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** A cluster of one in this process, on loopback and in a temporary folder. It is the same code as any other node. */
public final class EmbeddedKestrel implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final long HEAP_SHARE_BYTES = 256L << 20;
    private static final int ATTEMPTS = 3;

    private final Deque<Runnable> undo = new ArrayDeque<>();
    private final AtomicReference<Throwable> fatal = new AtomicReference<>();
    private final Member self = new Member("n1", freeAddress(), freeAddress(), freeAddress(), true);
    private final KestrelClient client;

    private EmbeddedKestrel() {
        try {
            Path dir = temporaryFolder();
            undo.push(() -> delete(dir));
            KestrelNode node = KestrelNode.start(configIn(dir));
            undo.push(node::close);
            GatewayOptions doors =
                    GatewayOptions.of(Sockets.resolve(self.grpcAddress()), Sockets.resolve(self.httpAddress()));
            undo.push(Gateway.start(node.store(), node.administration(), doors.withEventLoops(1))::close);
            node.administration()
                    .found()
                    .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();

            client = KestrelClient.connect(self.grpcAddress());
            undo.push(client::close);
            // A fresh read is answered only once the node leads.
            client.withTimeout(TIMEOUT).count(Query.ALL);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Returns once it takes appends. */
    public static EmbeddedKestrel start() {
        for (int attempt = 1; ; attempt++) {
            try {
                return new EmbeddedKestrel();
            } catch (StartupException e) {
                // Another program may have taken a port since it was found free.
                if (attempt == ATTEMPTS) throw e;
            }
        }
    }

    /** It is closed with the node. */
    public KestrelClient client() {
        return client;
    }

    /** {@code host:port}, for an application that makes its own client. */
    public String grpcAddress() {
        return self.grpcAddress();
    }

    public String httpAddress() {
        return self.httpAddress();
    }

    /** Deletes its events. Throws if the node met a failure that would have stopped a real one. */
    @Override
    public synchronized void close() {
        while (!undo.isEmpty()) undo.pop().run();
        Throwable failure = fatal.getAndSet(null);
        if (failure != null) throw new IllegalStateException("the embedded node failed", failure);
    }

    private NodeConfig configIn(Path dir) {
        return NodeConfig.of(
                        PeerOptions.of("embedded-" + UUID.randomUUID(), self, self.peerAddress()),
                        ConsensusOptions.of(dir, Map.of(self.id(), self.peerAddress())))
                .withSize(NodeSize.of(HEAP_SHARE_BYTES, 2))
                .withOnFatal(this::stopFor);
    }

    /** A real node halts its process, which here would take every other test with it. */
    private void stopFor(Throwable failure) {
        if (!fatal.compareAndSet(null, failure)) return;
        Thread.ofPlatform().daemon().name("kestrel-embedded-stop").start(() -> {
            synchronized (this) {
                while (!undo.isEmpty()) undo.pop().run();
            }
        });
    }

    private static String freeAddress() {
        try (var probe = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            return "127.0.0.1:" + probe.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path temporaryFolder() {
        try {
            return Files.createTempDirectory("kestrel-embedded");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void delete(Path dir) {
        try {
            Disk.deleteTree(dir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
