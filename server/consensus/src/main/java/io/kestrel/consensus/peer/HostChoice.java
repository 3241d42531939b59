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

    private final List<Failure> ledToAnother = new ArrayList<>();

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
        remember(failures, new Failure(address, host), !succeeded);
    }

    synchronized void noteWhoAnswered(String address, InetSocketAddress host, boolean wasAnother) {
        remember(ledToAnother, new Failure(address, host), wasAnother);
    }

    /** Whether the last node that answered there is known not to be the one meant. */
    synchronized boolean ledToAnother(String address, InetSocketAddress host) {
        return ledToAnother.contains(new Failure(address, host));
    }

    private static void remember(List<Failure> latestLast, Failure failure, boolean holds) {
        latestLast.remove(failure);
        if (holds) latestLast.add(failure);
        if (latestLast.size() > MOST_REMEMBERED) latestLast.removeFirst();
    }

    /** False if it was given as an IP address. */
    static boolean isNamed(InetSocketAddress host) {
        return !host.getHostString().equals(host.getAddress().getHostAddress());
    }

    private synchronized int rankOf(String address, InetSocketAddress host) {
        return failures.indexOf(new Failure(address, host));
    }
}
