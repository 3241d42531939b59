package io.kestrel.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NodeHttpTest {
    /** Linux connects a socket to itself about once in 7,000 attempts on such a port. */
    @EnabledOnOs(OS.LINUX)
    @Test
    void pollingANodeThatIsStartingLeavesNoSocketOnItsPort() throws IOException {
        int port = aPortOfOutgoingConnections();
        var node = new NodeHttp("127.0.0.1:" + port);

        for (int poll = 0; poll < 20_000; poll++) assertThat(node.status()).isEmpty();

        String connectedToItself = " *\\d+: (\\w+:%04X) \\1 .*".formatted(port);
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            if (Files.exists(table))
                assertThat(Files.readAllLines(table)).noneMatch(socket -> socket.matches(connectedToItself));
        }
    }

    /** A node loads its library for metrics at the first scrape, which can take seconds on busy cores. */
    @Test
    void aFirstScrapeMayTakeLongerThanAProbe() throws IOException {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/metrics", exchange -> {
            var loading = CompletableFuture.delayedExecutor(2_500, TimeUnit.MILLISECONDS);
            CompletableFuture.runAsync(() -> {}, loading).join();
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("kestrel_ready 1\n".getBytes(StandardCharsets.UTF_8));
            }
        });
        server.start();
        try {
            assertThat(new NodeHttp("127.0.0.1:" + server.getAddress().getPort()).metric("kestrel_ready"))
                    .hasValue(1);
        } finally {
            server.stop(0);
        }
    }

    /** Of the same range, Linux gives every other port to listeners, and the rest to outgoing connections. */
    private static int aPortOfOutgoingConnections() throws IOException {
        try (var listener = new ServerSocket(0)) {
            return listener.getLocalPort() - 1;
        }
    }
}
