package io.kestrel.lab.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;

/**
 * A TCP proxy in front of each node's peer port. Node {@code i} listens for peers on {@link #hostOf}{@code (i)} and
 * advertises its proxy. A node's outgoing connections come from its own listening host, which is how the proxy knows
 * the sender.
 */
public final class FaultyNetwork implements AutoCloseable {
    private static final int FIRST_HOST = 11;

    private final List<Trouble> troubles = new CopyOnWriteArrayList<>();
    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
    private final Set<Relay> relays = ConcurrentHashMap.newKeySet();

    /** The loopback address on which node {@code node}, counted from 0, must listen for peers. */
    public static String hostOf(int node) {
        return "127.0.0." + (FIRST_HOST + node);
    }

    /** Relays {@code proxyPort} to {@code peerPort}, both on the node's host, and returns the address to advertise. */
    public String proxy(int node, int proxyPort, int peerPort) throws IOException {
        var listener = new ServerSocket();
        listeners.add(listener);
        listener.setReuseAddress(true);
        listener.bind(new InetSocketAddress(hostOf(node), proxyPort));
        var target = new InetSocketAddress(hostOf(node), peerPort);
        Thread.ofPlatform().daemon().name("proxy-" + node).start(() -> accept(listener, node, target));
        return hostOf(node) + ":" + listener.getLocalPort();
    }

    /** Cuts a node off from all its peers, both ways. */
    public Trouble isolate(int node) {
        return disturb((from, to) -> from == node || to == node, Link.CUT);
    }

    /** Applies {@code link} to every (sender, receiver) that {@code affects} accepts, on top of other troubles. */
    public Trouble disturb(BiPredicate<Integer, Integer> affects, Link link) {
        return add(new Trouble((from, to, _) -> affects.test(from, to), link));
    }

    /** Applies {@code link} both ways to the connections that others open to a node, and not to those that it opens. */
    public Trouble disturbCallsTo(int node, Link link) {
        return add(new Trouble((_, _, callee) -> callee == node, link));
    }

    /** Whichever of the two opens the connection. */
    public boolean isCut(int from, int to) {
        return troubles.stream()
                .anyMatch(trouble -> trouble.link.cut()
                        && trouble.affects.test(from, to, from)
                        && trouble.affects.test(from, to, to));
    }

    @Override
    public void close() throws IOException {
        troubles.clear();
        for (ServerSocket listener : listeners) listener.close();
        relays.forEach(Relay::close);
    }

    /** The state of a link that has something to carry. */
    Link use(int from, int to, int callee) {
        Link link = Link.CLEAR;
        for (Trouble trouble : troubles) {
            if (!trouble.affects.test(from, to, callee)) continue;
            trouble.metTraffic = true;
            link = link.and(trouble.link);
        }
        return link;
    }

    private Trouble add(Trouble trouble) {
        troubles.add(trouble);
        return trouble;
    }

    private void accept(ServerSocket listener, int node, InetSocketAddress target) {
        while (!listener.isClosed()) {
            try {
                Socket caller = listener.accept();
                var relay = new Relay(this, caller, nodeAt(caller.getInetAddress()), target, node);
                relays.removeIf(Relay::isClosed);
                relays.add(relay);
                relay.start();
            } catch (IOException closedOrOutOfSockets) {
                LockSupport.parkNanos(1_000_000);
            }
        }
    }

    private static int nodeAt(InetAddress address) {
        byte[] bytes = address.getAddress();
        return (bytes[bytes.length - 1] & 0xFF) - FIRST_HOST;
    }

    /** Picks out bytes by their sender, their receiver, and which of those two took the connection. */
    interface Traffic {
        boolean test(int from, int to, int callee);
    }

    /** A disturbance of some links, which lasts until it is mended. */
    public final class Trouble {
        private final Traffic affects;
        private final Link link;
        private volatile boolean metTraffic;

        private Trouble(Traffic affects, Link link) {
            this.affects = affects;
            this.link = link;
        }

        /** False if nothing was sent over these links, so that the fault missed. */
        public boolean metTraffic() {
            return metTraffic;
        }

        /** What was held back now arrives, late, as it does when TCP outlives a partition. */
        public void mend() {
            troubles.remove(this);
        }

        /** What was held back is lost with its connections, as it is when TCP gives up. */
        public void mendAndReset() {
            for (Relay relay : relays) {
                if (relay.crosses(affects)) relay.close();
            }
            mend();
        }
    }
}
