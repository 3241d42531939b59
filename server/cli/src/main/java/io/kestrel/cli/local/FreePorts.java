package io.kestrel.cli.local;

import io.kestrel.cli.common.ClusterException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds TCP ports that stay free while a node restarts. They lie below the range that outgoing connections draw from,
 * and each is claimed by holding the UDP port of the same number, which other processes using this class respect.
 */
public final class FreePorts {
    private static final int COUNT = 10_768;
    private static final int USUAL_END = 32_768;
    private static final int LOWEST = 2_048;
    private static final int END = endBelow(Path.of("/proc/sys/net/ipv4/ip_local_port_range"));
    private static final int FIRST = Math.max(LOWEST, END - COUNT);
    private static final Map<Integer, DatagramSocket> CLAIMS = new ConcurrentHashMap<>();

    /** The claims that last for as long as a folder does. */
    private static final Map<Integer, Path> OF_FOLDERS = new ConcurrentHashMap<>();

    private FreePorts() {}

    /** A port that is ours until {@link #release} or the end of this process. */
    public static int claim() {
        return claimConsecutive(1);
    }

    /** Returns the first. Each is released by itself. */
    public static int claimConsecutive(int count) {
        OF_FOLDERS.forEach((port, folder) -> {
            if (!Files.exists(folder) && OF_FOLDERS.remove(port, folder)) release(port);
        });
        int offset = ThreadLocalRandom.current().nextInt(END - FIRST);
        for (int i = 0; i < END - FIRST; i++) {
            int port = FIRST + (offset + i) % (END - FIRST);
            if (port + count <= END && tryClaimAll(port, count)) return port;
        }
        throw new ClusterException("No port between " + FIRST + " and " + END + " is free.");
    }

    /** A stopped cluster's folder names its ports, and may be started on them again. */
    static void releaseOnceGone(int port, Path folder) {
        if (isClaimedHere(port)) OF_FOLDERS.putIfAbsent(port, folder);
    }

    static boolean isClaimedHere(int port) {
        return CLAIMS.containsKey(port);
    }

    public static void release(int port) {
        OF_FOLDERS.remove(port);
        DatagramSocket claim = CLAIMS.remove(port);
        if (claim != null) claim.close();
    }

    /** Where this machine's outgoing ports begin, unless that is unknown or leaves hardly any room below. */
    static int endBelow(Path outgoingRange) {
        try {
            int firstOutgoing = Integer.parseInt(
                    Files.readAllLines(outgoingRange).getFirst().split("\\s+", 2)[0]);
            return firstOutgoing < 2 * LOWEST ? USUAL_END : Math.min(firstOutgoing, USUAL_END);
        } catch (IOException notLinux) {
            return USUAL_END;
        }
    }

    private static boolean tryClaimAll(int first, int count) {
        for (int port = first; port < first + count; port++) {
            if (tryClaim(port)) continue;
            IntStream.range(first, port).forEach(FreePorts::release);
            return false;
        }
        return true;
    }

    static boolean tryClaim(int port) {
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
