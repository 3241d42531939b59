package io.kestrel.lab.bench.peers;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.measure.Pacer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** The processes, ports and connections of one peer, which are given back in the reverse order of their making. */
final class Servers implements AutoCloseable {
    static final String HOST = "127.0.0.1";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Path folder;
    private final Deque<Runnable> undo = new ArrayDeque<>();

    Servers(Path folder) {
        this.folder = folder;
    }

    static Optional<Path> onPath(String program) {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(":"))
                .map(directory -> Path.of(directory, program).toAbsolutePath())
                .filter(Files::isExecutable)
                .findFirst();
    }

    Path folder() {
        return folder;
    }

    int port() {
        int port = FreePorts.claim();
        onClose(() -> FreePorts.release(port));
        return port;
    }

    Child start(String name, ProcessBuilder command) {
        var child = new Child(command, folder.resolve(name + ".log"), false);
        onClose(child::close);
        return child;
    }

    void runToEnd(String name, ProcessBuilder command) {
        Child child = start(name, command);
        if (child.process().onExit().join().exitValue() != 0) throw child.failure(name + " failed");
    }

    ManagedChannel channel(int port) {
        ManagedChannel channel = Grpc.newChannelBuilderForAddress(HOST, port, InsecureChannelCredentials.create())
                .directExecutor()
                .disableRetry()
                .maxInboundMessageSize(256 << 20)
                .build();
        onClose(channel::shutdownNow);
        return channel;
    }

    /** Until {@code ready} is true without throwing. */
    void await(Child server, BooleanSupplier ready) {
        BooleanSupplier quietly = () -> {
            try {
                return !server.process().isAlive() || ready.getAsBoolean();
            } catch (RuntimeException notYet) {
                return false;
            }
        };
        if (!Pacer.await(quietly, TIMEOUT) || !server.process().isAlive()) throw server.failure("It did not start");
    }

    void onClose(Runnable step) {
        undo.push(step);
    }

    @Override
    public void close() {
        while (!undo.isEmpty()) undo.pop().run();
    }
}
