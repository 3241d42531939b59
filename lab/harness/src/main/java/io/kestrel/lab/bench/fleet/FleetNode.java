package io.kestrel.lab.bench.fleet;

import io.kestrel.cli.local.InheritedSettings;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.cli.local.Processes;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.report.LostNode;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A voter or read replica on this machine. */
final class FleetNode {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    final String id;
    final String grpc;
    final NodeHttp http;
    private final List<String> command;
    private final Path log;
    private final Consumer<LostNode> onLoss;
    private @Nullable Child child;

    FleetNode(String id, String grpc, String http, List<String> command, Path log, Consumer<LostNode> onLoss) {
        this.onLoss = onLoss;
        this.id = id;
        this.grpc = grpc;
        this.http = new NodeHttp(http);
        this.command = command;
        this.log = log;
    }

    boolean isUp() {
        return child != null;
    }

    long pid() {
        return running().process().pid();
    }

    void start() {
        if (child != null) return;
        var builder = new ProcessBuilder(command);
        InheritedSettings.removeFrom(builder);
        // Otherwise glibc keeps a pool of freed memory for nearly every thread.
        builder.environment().put("MALLOC_ARENA_MAX", "2");
        child = new Child(builder, log, false);
    }

    void kill() {
        if (child != null) child.lostAs(id).ifPresent(onLoss);
        if (child != null) Processes.kill(child.process());
        child = null;
    }

    void cutOff(boolean cut) {
        try {
            var input = running().process().getOutputStream();
            input.write(
                    ((cut ? SeverableSockets.CUT : SeverableSockets.RESTORE) + "\n").getBytes(StandardCharsets.UTF_8));
            input.flush();
        } catch (IOException e) {
            throw running().failure(id + " has ended by itself");
        }
    }

    NodeStatus status() {
        return await("answering", _ -> true);
    }

    /** Fails at once if its process ends, so a run never passes on the survivors alone. */
    NodeStatus await(String what, Predicate<NodeStatus> condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            if (!running().process().isAlive()) throw running().failure(id + " has ended by itself");
            Optional<NodeStatus> status = http.status();
            if (status.filter(condition).isPresent()) return status.get();
            if (System.nanoTime() - deadlineNanos > 0)
                throw running().failure(id + " is still not " + what + ": " + status);
            Pacer.sleep(Duration.ofMillis(100));
        }
    }

    /** A figure from deep within a status, or null. */
    static @Nullable Object detail(NodeStatus status, String... path) {
        Object value = status.details();
        for (String name : path) value = value instanceof Map<?, ?> map ? map.get(name) : null;
        return value;
    }

    static long number(NodeStatus status, String... path) {
        return detail(status, path) instanceof Number number ? number.longValue() : -1;
    }

    private Child running() {
        return Objects.requireNonNull(child, "the node is down");
    }
}
