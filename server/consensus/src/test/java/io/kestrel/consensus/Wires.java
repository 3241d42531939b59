package io.kestrel.consensus;

import io.kestrel.consensus.peer.PeerSocket;
import io.kestrel.consensus.peer.Sockets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** Real sockets on which a direction between two addresses can be made to swallow everything, as a cut cable would. */
public final class Wires {
    private static final int PACKET_BYTES = 1400;

    private final Set<List<String>> cuts = ConcurrentHashMap.newKeySet();
    private final Set<String> blackHoles = ConcurrentHashMap.newKeySet();
    private final Set<String> starved = ConcurrentHashMap.newKeySet();
    private final Set<String> shut = ConcurrentHashMap.newKeySet();
    private final Set<String> deaf = ConcurrentHashMap.newKeySet();
    private final Map<String, Duration> delays = new ConcurrentHashMap<>();

    /** As with a broken MTU: a write by this address of more than a packet's worth hangs, and all behind it. */
    public void dropLargePacketsFrom(String address) {
        blackHoles.add(address);
    }

    /** The same, for writes to this address. */
    public void dropLargePacketsTo(String address) {
        starved.add(address);
    }

    /** As a firewall does: nothing passes on connections that are made to this address, and its own still work. */
    public void shutPort(String address) {
        shut.add(address);
    }

    public void cutOneWay(String from, String to) {
        cuts.add(List.of(from, to));
    }

    /** Holds up all that arrives in answer to this address's calls. */
    public void slowAnswersTo(String address, Duration delay) {
        delays.put(address, delay);
    }

    /** The same, until the result is run. */
    public Runnable holdAnswersTo(String address) {
        deaf.add(address);
        return () -> deaf.remove(address);
    }

    public void mend() {
        deaf.clear();
        delays.clear();
        cuts.clear();
        blackHoles.clear();
        starved.clear();
        shut.clear();
    }

    /** Both directions are policed at the end that connects, which knows both addresses. */
    public Sockets socketsOf(String address) {
        return (connected, outgoing) -> outgoing ? new CuttableSocket(address, connected) : connected;
    }

    private final class CuttableSocket extends PeerSocket.Layer {
        private final String local;
        private final String remote;
        private volatile boolean closed;

        CuttableSocket(String local, PeerSocket connected) {
            super(connected);
            this.local = local;
            remote = "127.0.0.1:" + connected.peerAddress().getPort();
        }

        @Override
        public int read(ByteBuffer into) throws IOException {
            int read = below.read(into);
            while (isCut(remote, local)) nap();
            while (deaf.contains(local)) nap();
            LockSupport.parkNanos(delays.getOrDefault(local, Duration.ZERO).toNanos());
            return read;
        }

        @Override
        public boolean write(ByteBuffer bytes) throws IOException {
            boolean isTooLarge =
                    bytes.remaining() > PACKET_BYTES && (blackHoles.contains(local) || starved.contains(remote));
            return !isCut(local, remote) && !isTooLarge && below.write(bytes);
        }

        @Override
        public void awaitRoom() throws IOException {
            nap();
            below.awaitRoom();
        }

        @Override
        public void close() {
            closed = true;
            below.close();
        }

        private boolean isCut(String from, String to) {
            return cuts.contains(List.of(from, to)) || shut.contains(remote);
        }

        private void nap() throws IOException {
            if (closed) throw new IOException("closed while cut");
            LockSupport.parkNanos(2_000_000);
        }
    }
}
