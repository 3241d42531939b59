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
    /** Below the ephemeral range, and the ranges of the other helpers, which would not respect these claims. */
    private static final int FIRST = 10_000;

    private static final int PAIRS = 1_000;

    private final List<ServerSocket> claims = new ArrayList<>();
    private int nextPair = new Random().nextInt(PAIRS);

    public String freeAddress() {
        for (int tries = 0; tries < PAIRS; tries++) {
            int even = FIRST + 2 * (nextPair++ % PAIRS);
            try {
                claims.add(listenOn(even));
                listenOn(even + 1).close();
                return "127.0.0.1:" + (even + 1);
            } catch (IOException _) {
                // Taken: try the next.
            }
        }
        throw new IllegalStateException("all " + PAIRS + " pairs of ports from " + FIRST + " on are claimed");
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
