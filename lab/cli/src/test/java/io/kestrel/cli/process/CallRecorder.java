package io.kestrel.cli.process;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Stands in front of a gRPC port without TLS, and can send everything that passed through it again, as a slow network might. */
final class CallRecorder implements AutoCloseable {
    private static final int PREFACE_BYTES = 24;

    /** Of HTTP/2. */
    private record Frame(ByteBuffer bytes) {
        static final int HEADER_BYTES = 9;
        /** DATA, HEADERS, SETTINGS and CONTINUATION. The others would cancel the copies, or answer what was never sent. */
        static final Set<Integer> OF_CALLS = Set.of(0, 1, 4, 9);

        static Frame read(InputStream in) throws IOException {
            byte[] header = in.readNBytes(HEADER_BYTES);
            if (header.length < HEADER_BYTES) throw new EOFException();
            byte[] body = in.readNBytes(ByteBuffer.wrap(header).getInt() >>> 8);
            return new Frame(
                    ByteBuffer.allocate(HEADER_BYTES + body.length).put(header).put(body));
        }

        int type() {
            return bytes.get(3);
        }

        boolean isTrailers() {
            return type() == 1 && (bytes.get(4) & 1) != 0;
        }

        int stream() {
            return bytes.getInt(5);
        }
    }

    private record Recording(ByteArrayOutputStream sent, Set<Integer> answered) {}

    private interface Pump {
        void run() throws IOException;
    }

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Recording> recordings = new CopyOnWriteArrayList<>();
    private int nodePort;

    CallRecorder() throws IOException {}

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    void forwardTo(int port) {
        nodePort = port;
        inBackground(() -> {
            while (true) record(listener.accept(), new Socket(InetAddress.getLoopbackAddress(), port));
        });
    }

    private void record(Socket client, Socket node) {
        var recording = new Recording(new ByteArrayOutputStream(), ConcurrentHashMap.newKeySet());
        recordings.add(recording);
        inBackground(() -> {
            byte[] preface = client.getInputStream().readNBytes(PREFACE_BYTES);
            recording.sent().writeBytes(preface);
            node.getOutputStream().write(preface);
            forward(client, node, frame -> {
                if (Frame.OF_CALLS.contains(frame.type()))
                    recording.sent().writeBytes(frame.bytes().array());
            });
        });
        inBackground(() -> forward(node, client, frame -> {
            if (frame.isTrailers()) recording.answered().add(frame.stream());
        }));
    }

    private static void forward(Socket from, Socket to, Consumer<Frame> observer) throws IOException {
        try (from;
                to) {
            while (true) {
                Frame frame = Frame.read(from.getInputStream());
                observer.accept(frame);
                to.getOutputStream().write(frame.bytes().array());
            }
        }
    }

    /** Returns how many calls there were, once the node has answered each of them again. */
    int sendAllAgain(Duration patience) throws IOException {
        int calls = 0;
        for (Recording recording : recordings) {
            Set<Integer> awaited = new HashSet<>(recording.answered());
            calls += awaited.size();
            try (var node = new Socket(InetAddress.getLoopbackAddress(), nodePort)) {
                node.setSoTimeout((int) patience.toMillis());
                recording.sent().writeTo(node.getOutputStream());
                while (!awaited.isEmpty()) {
                    Frame frame = Frame.read(node.getInputStream());
                    if (frame.isTrailers()) awaited.remove(frame.stream());
                }
            }
        }
        return calls;
    }

    private static void inBackground(Pump pump) {
        Thread.startVirtualThread(() -> {
            try {
                pump.run();
            } catch (IOException _) {
                // One end has closed.
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
