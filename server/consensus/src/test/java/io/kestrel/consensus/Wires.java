package io.kestrel.consensus;

import io.kestrel.consensus.peer.Sockets;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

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
        return new Sockets() {
            @Override
            public ServerSocket newListener() throws IOException {
                return new ServerSocket();
            }

            @Override
            public Socket newSocket() {
                return new CuttableSocket(address);
            }
        };
    }

    private final class CuttableSocket extends Socket {
        private final String local;
        private String remote = "";

        CuttableSocket(String local) {
            super(java.net.Proxy.NO_PROXY);
            this.local = local;
        }

        @Override
        public void connect(SocketAddress target) throws IOException {
            remote = "127.0.0.1:" + ((InetSocketAddress) target).getPort();
            super.connect(target);
        }

        @Override
        public InputStream getInputStream() throws IOException {
            return new FilterInputStream(super.getInputStream()) {
                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    int read = in.read(bytes, offset, length);
                    waitWhileCut(remote, local);
                    waitWhile(() -> deaf.contains(local));
                    LockSupport.parkNanos(
                            delays.getOrDefault(local, Duration.ZERO).toNanos());
                    return read;
                }
            };
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            OutputStream out = super.getOutputStream();
            return new OutputStream() {
                @Override
                public void write(int value) throws IOException {
                    write(new byte[] {(byte) value}, 0, 1);
                }

                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    waitWhileCut(local, remote);
                    waitWhile(() -> length > PACKET_BYTES && (blackHoles.contains(local) || starved.contains(remote)));
                    out.write(bytes, offset, length);
                }
            };
        }

        private void waitWhileCut(String from, String to) throws IOException {
            waitWhile(() -> cuts.contains(List.of(from, to)) || shut.contains(remote));
        }

        private void waitWhile(BooleanSupplier blocked) throws IOException {
            while (blocked.getAsBoolean()) {
                if (isClosed()) throw new IOException("closed while cut");
                LockSupport.parkNanos(2_000_000);
            }
        }
    }
}
