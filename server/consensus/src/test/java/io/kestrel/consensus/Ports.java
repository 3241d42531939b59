package io.kestrel.consensus;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Free loopback ports below the ephemeral range, which would steal them from a node that restarts, and below those that
 * tests on real processes claim.
 */
public final class Ports {
    private static final AtomicInteger NEXT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(10_000));

    private Ports() {}

    public static String freeAddress() {
        while (true) {
            int port = 12_000 + NEXT.getAndIncrement() % 10_000;
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return "127.0.0.1:" + port;
            } catch (IOException e) {
                // Taken: try the next.
            }
        }
    }
}
