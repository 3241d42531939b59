package io.kestrel.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A node leaves its port free while it is down. Holding the even port before it keeps other JVMs' tests away. */
public final class ClaimedPorts implements AutoCloseable {
    private final List<ServerSocket> claims = new ArrayList<>();

    /** Below the ephemeral range, which would steal a port from a node that restarts. */
    private int next = 10_000 + 2 * new Random().nextInt(950);

    public String freeAddress() {
        while (true) {
            int even = next;
            next += 2;
            try {
                claims.add(listenOn(even));
                listenOn(even + 1).close();
                return "127.0.0.1:" + (even + 1);
            } catch (IOException _) {
                // Taken: try the next.
            }
        }
    }

    private static ServerSocket listenOn(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    @Override
    public void close() {
        try {
            for (ServerSocket claim : claims) claim.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
