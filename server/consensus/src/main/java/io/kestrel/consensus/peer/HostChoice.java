package io.kestrel.consensus.peer;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Chooses among the addresses of a peer's name: one that has not failed, or else the one that failed longest ago. */
final class HostChoice {
    private static final int MOST_REMEMBERED = 256;

    private record Failure(String address, InetSocketAddress host) {}

    /** The latest is last. */
    private final List<Failure> failures = new ArrayList<>();

    /** @param from where the connection leaves from. Unless that is a wildcard, it reaches only its own family. */
    InetSocketAddress next(String address, InetAddress from) throws UnknownHostException {
        Comparator<InetSocketAddress> ownFamilyFirst = Comparator.comparing(
                host -> !from.isAnyLocalAddress() && !from.getClass().isInstance(host.getAddress()));
        return Collections.min(
                Sockets.resolveAll(address), ownFamilyFirst.thenComparingInt(host -> rankOf(address, host)));
    }

    /** Whether the name no longer has this host, or has another that has not failed. */
    boolean hasBetter(String address, InetSocketAddress current) {
        try {
            List<InetSocketAddress> hosts = Sockets.resolveAll(address);
            return !hosts.contains(current)
                    || hosts.stream().anyMatch(host -> !host.equals(current) && rankOf(address, host) < 0);
        } catch (UnknownHostException _) {
            return false;
        }
    }

    /** @param succeeded whether the peer that was meant introduced itself there */
    synchronized void note(String address, InetSocketAddress host, boolean succeeded) {
        var failure = new Failure(address, host);
        failures.remove(failure);
        if (!succeeded) failures.add(failure);
        if (failures.size() > MOST_REMEMBERED) failures.removeFirst();
    }

    /** False if it was given as an IP address. */
    static boolean isNamed(InetSocketAddress host) {
        return !host.getHostString().equals(host.getAddress().getHostAddress());
    }

    private synchronized int rankOf(String address, InetSocketAddress host) {
        return failures.indexOf(new Failure(address, host));
    }
}
