package io.kestrel.lab.bench.hosts;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.common.ClusterException;
import io.kestrel.lab.bench.measure.Pacer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the machines wait for each other. Each sends the first a line of findings, and gets an answer once all have. Nothing
 * else ever travels, and a machine that loses the others stops.
 */
public final class HostBarrier implements AutoCloseable {
    public static final ObjectMapper JSON = new ObjectMapper();

    private static final Duration TIME_TO_MEET = Duration.ofMinutes(10);
    /** Of so many round trips, the quickest is believed. */
    private static final int CLOCK_READINGS = 20;

    /**
     * What to add to this machine's clocks to get the first one's. Each is right to half a round trip.
     *
     * @param toFirstNanos for {@link System#nanoTime}
     * @param toFirstWallMillis for the time of day
     */
    public record Clocks(long toFirstNanos, double toFirstWallMillis) {}

    private record Line(Socket socket, BufferedReader in) {
        static Line over(Socket socket, Duration timeout) throws IOException {
            socket.setSoTimeout((int) timeout.toMillis());
            socket.setTcpNoDelay(true);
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
    private final int machines;
    /** On the first machine, one to each of the others in their order. Elsewhere, the one to the first. */
    private final List<Line> lines = new ArrayList<>();

    /**
     * @param options must be the same on every machine
     * @param timeout the longest that a machine waits for the others, once they have met
     */
    public HostBarrier(List<String> hosts, int port, int own, String options, Duration timeout) {
        chairs = own == 0;
        machines = hosts.size();
        try {
            if (!chairs) {
                lines.add(Line.over(connect(hosts.getFirst(), port), timeout));
                lines.getFirst().send(Integer.toString(own));
            } else if (machines > 1) {
                welcome(hosts.getFirst(), port, timeout);
            }
            if (share(options, String.class).stream().anyMatch(other -> !other.equals(options)))
                throw new ClusterException(
                        "The machines were given different options. Give each the same, --seed included.");
        } catch (IOException e) {
            close();
            throw new ClusterException(
                    "The machines cannot meet at port %d of %s: %s".formatted(port, hosts.getFirst(), e), e);
        } catch (ClusterException e) {
            close();
            throw e;
        }
    }

    public void waitForAll() {
        gather("", String.class);
    }

    /** Returns when all have come: on the first machine with everyone's findings, elsewhere with none. */
    public <T> List<T> gather(T own, Class<T> type) {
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
            throw lost(e);
        }
    }

    /** Like {@link #gather}, but every machine gets everyone's findings, which are null for one that has none. */
    <T> List<T> share(@Nullable T own, Class<T> type) {
        try {
            List<String> texts = new ArrayList<>();
            if (chairs) {
                texts.add(JSON.writeValueAsString(own));
                for (Line line : lines) texts.add(line.receive());
                for (Line line : lines) line.send(String.join("\n", texts));
            } else {
                lines.getFirst().send(JSON.writeValueAsString(own));
                while (texts.size() < machines) texts.add(lines.getFirst().receive());
            }
            List<T> all = new ArrayList<>();
            for (String text : texts) all.add(JSON.readValue(text, type));
            return all;
        } catch (IOException e) {
            throw lost(e);
        }
    }

    /** Every machine must call it. */
    Clocks compareClocks() {
        var best = new Clocks(0, 0);
        long quickestNanos = Long.MAX_VALUE;
        try {
            for (Line line : lines) {
                for (int i = 0; i < CLOCK_READINGS; i++) {
                    if (chairs) {
                        line.receive();
                        line.send(System.nanoTime() + " " + wallMicros());
                        continue;
                    }
                    long askedNanos = System.nanoTime();
                    long askedMicros = wallMicros();
                    line.send("");
                    String answer = line.receive();
                    long tripNanos = System.nanoTime() - askedNanos;
                    if (tripNanos >= quickestNanos) continue;
                    quickestNanos = tripNanos;
                    String[] read = answer.split(" ", -1);
                    best = new Clocks(
                            Long.parseLong(read[0]) - askedNanos - tripNanos / 2,
                            (Long.parseLong(read[1]) - askedMicros) / 1e3 - tripNanos / 2e6);
                }
            }
        } catch (IOException e) {
            throw lost(e);
        }
        return best;
    }

    private static long wallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    private static ClusterException lost(IOException cause) {
        return new ClusterException("Another machine has left the run: " + cause.getMessage(), cause);
    }

    private void welcome(String host, int port, Duration timeout) throws IOException {
        Map<String, Line> byPlace = new HashMap<>();
        try (var listener = new ServerSocket(port, 256, host.startsWith("127.") ? InetAddress.getByName(host) : null)) {
            listener.setSoTimeout((int) TIME_TO_MEET.toMillis());
            while (lines.size() < machines - 1) {
                lines.add(Line.over(listener.accept(), timeout));
                byPlace.put(lines.getLast().receive(), lines.getLast());
            }
        }
        List<Line> inOrder = new ArrayList<>();
        for (int place = 1; place < machines; place++) {
            if (!(byPlace.get(Integer.toString(place)) instanceof Line line))
                throw new ClusterException(
                        "No machine was given --host " + place + ". Give each its own place in --hosts.");
            inOrder.add(line);
        }
        Collections.copy(lines, inOrder);
    }

    private static Socket connect(String host, int port) throws IOException {
        long deadlineNanos = System.nanoTime() + TIME_TO_MEET.toNanos();
        while (true) {
            try {
                return new Socket(host, port);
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
