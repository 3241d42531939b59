package io.kestrel.consensus;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Free loopback ports below the ephemeral range, which would steal them from a node that restarts, and below those that
 * tests on real processes claim. A node leaves its port free while it is down, so this JVM holds the UDP port of the
 * same number until it ends, which keeps other JVMs' tests away.
 */
public final class Ports {
    private static final AtomicInteger NEXT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(10_000));
    private static final Queue<DatagramSocket> CLAIMS = new ConcurrentLinkedQueue<>();

    private Ports() {}

    public static String freeAddress() {
        while (true) {
            int port = 12_000 + NEXT.getAndIncrement() % 10_000;
            try {
                CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                return "127.0.0.1:" + port;
            } catch (IOException e) {
                // Taken: try the next.
            }
        }
    }
}
