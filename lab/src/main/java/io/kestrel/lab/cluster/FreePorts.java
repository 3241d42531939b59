package io.kestrel.lab.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds TCP ports that stay free while a node restarts. They lie below the range that outgoing connections draw from,
 * and each is claimed by holding the UDP port of the same number, which other processes using this class respect.
 */
public final class FreePorts {
    private static final int FIRST = 22_000;
    private static final int END = 32_768;
    private static final Map<Integer, DatagramSocket> CLAIMS = new ConcurrentHashMap<>();

    private FreePorts() {}

    /** A port that is ours until {@link #release} or the end of this process. */
    public static int claim() {
        int offset = ThreadLocalRandom.current().nextInt(END - FIRST);
        for (int i = 0; i < END - FIRST; i++) {
            int port = FIRST + (offset + i) % (END - FIRST);
            if (tryClaim(port)) return port;
        }
        throw new ClusterException("No port between " + FIRST + " and " + END + " is free.");
    }

    public static void release(int port) {
        DatagramSocket claim = CLAIMS.remove(port);
        if (claim != null) claim.close();
    }

    private static boolean tryClaim(int port) {
        try {
            CLAIMS.put(port, new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        } catch (IOException claimedAlready) {
            return false;
        }
        try {
            new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            return true;
        } catch (IOException inUse) {
            release(port);
            return false;
        }
    }
}
