package io.kestrel.cli.process;

import io.kestrel.cli.local.FreePorts;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Relays gRPC to the same port of several hosts, and holds back all answers until every host has given one. */
final class AnswersTogether implements AutoCloseable {
    private static final int FRAME_HEADER_BYTES = 9;
    private static final int TYPE_AT = 3;
    private static final int DATA = 0;

    /** On each of the hosts. */
    final int port = FreePorts.claim();

    private final List<ServerSocket> listeners = new ArrayList<>();
    private final Set<String> awaited = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> allHaveAnswered = new CompletableFuture<>();

    AnswersTogether(int nodesPort, String... hosts) throws IOException {
        awaited.addAll(List.of(hosts));
        for (String host : hosts) {
            var listener = new ServerSocket(port, 50, InetAddress.ofLiteral(host));
            listeners.add(listener);
            Thread.startVirtualThread(() -> accept(listener, host, nodesPort));
        }
    }

    private void accept(ServerSocket listener, String host, int nodesPort) {
        try {
            while (true) {
                Socket caller = listener.accept();
                Thread.startVirtualThread(() -> relay(caller, host, nodesPort));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private void relay(Socket caller, String host, int nodesPort) {
        try (caller;
                var node = new Socket(InetAddress.ofLiteral(host), nodesPort)) {
            Thread.startVirtualThread(() -> passRequests(caller, node));
            var frames = new DataInputStream(node.getInputStream());
            byte[] header = new byte[FRAME_HEADER_BYTES];
            while (true) {
                frames.readFully(header);
                byte[] payload = frames.readNBytes(ByteBuffer.wrap(header).getInt() >>> Byte.SIZE);
                if (header[TYPE_AT] == DATA) awaitOthersThan(host);
                caller.getOutputStream().write(header);
                caller.getOutputStream().write(payload);
            }
        } catch (IOException _) {
            // One side has left.
        }
    }

    private void awaitOthersThan(String host) {
        awaited.remove(host);
        if (awaited.isEmpty()) allHaveAnswered.complete(null);
        allHaveAnswered.join();
    }

    private static void passRequests(Socket caller, Socket node) {
        try (node) {
            caller.getInputStream().transferTo(node.getOutputStream());
        } catch (IOException _) {
            // One side has left.
        }
    }

    @Override
    public void close() throws IOException {
        allHaveAnswered.complete(null);
        for (ServerSocket listener : listeners) listener.close();
        FreePorts.release(port);
    }
}
