package io.kestrel.lab.bench.fleet;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.common.ClusterException;
import io.kestrel.lab.bench.measure.Pacer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the machines wait for each other. Each sends the first a line of findings, and gets an empty line back once all
 * have. Nothing else ever travels, and a machine that loses the others stops.
 */
final class HostBarrier implements AutoCloseable {
    static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private record Line(Socket socket, BufferedReader in) {
        static Line over(Socket socket) throws IOException {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            return new Line(
                    socket, new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8)));
        }

        void send(String text) throws IOException {
            socket.getOutputStream().write((text + "\n").getBytes(StandardCharsets.UTF_8));
        }

        String receive() throws IOException {
            String text = in.readLine();
            if (text == null) throw new IOException(socket.getInetAddress() + " has stopped; see its output");
            return text;
        }
    }

    private final boolean chairs;
    private final List<Line> lines = new ArrayList<>();

    HostBarrier(FleetPlan plan, int host) {
        chairs = host == 0;
        try {
            if (!chairs) lines.add(Line.over(connect(plan)));
            else if (plan.hosts().size() > 1) welcome(plan);
        } catch (IOException e) {
            throw new ClusterException(
                    "The machines cannot meet at port %d of %s: %s"
                            .formatted(plan.basePort(), plan.hosts().getFirst(), e),
                    e);
        }
        if (gather(plan, FleetPlan.class).stream().anyMatch(other -> !other.equals(plan)))
            throw new ClusterException(
                    "The machines were given different options. Give each the same, --seed included.");
    }

    void waitForAll() {
        gather("", String.class);
    }

    /** Returns when all have come: on the first machine with everyone's findings, elsewhere with none. */
    <T> List<T> gather(T own, Class<T> type) {
        try {
            if (!chairs) {
                lines.getFirst().send(JSON.writeValueAsString(own));
                lines.getFirst().receive();
                return List.of();
            }
            List<T> all = new ArrayList<>(List.of(own));
            for (Line line : lines) all.add(JSON.readValue(line.receive(), type));
            for (Line line : lines) line.send("");
            return all;
        } catch (IOException e) {
            throw new ClusterException("Another machine has left the run: " + e.getMessage(), e);
        }
    }

    private void welcome(FleetPlan plan) throws IOException {
        try (var listener = new ServerSocket(plan.basePort(), 256)) {
            listener.setSoTimeout((int) TIMEOUT.toMillis());
            while (lines.size() < plan.hosts().size() - 1) lines.add(Line.over(listener.accept()));
        }
    }

    private static Socket connect(FleetPlan plan) throws IOException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            try {
                return new Socket(plan.hosts().getFirst(), plan.basePort());
            } catch (IOException notYet) {
                if (System.nanoTime() - deadlineNanos > 0) throw notYet;
                Pacer.sleep(Duration.ofMillis(200));
            }
        }
    }

    @Override
    public void close() {
        try {
            for (Line line : lines) line.socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
