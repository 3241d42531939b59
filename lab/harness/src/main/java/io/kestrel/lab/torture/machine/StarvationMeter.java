package io.kestrel.lab.torture.machine;

import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.torture.load.Patience;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Records when the kernel kept a node waiting for a core, as a clue to why an answer was late. It excuses nothing, since
 * a node can starve itself. Only Linux tells; elsewhere nothing is recorded.
 */
public final class StarvationMeter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private final HistoryWriter history;
    private final Supplier<List<Machine>> machines;
    private final CompletableFuture<Void> sampling;
    private Map<Path, Long> waitedMicros = Map.of();
    private volatile boolean closed;

    public StarvationMeter(HistoryWriter history, Supplier<List<Machine>> machines) {
        this.history = history;
        this.machines = machines;
        sampling = CompletableFuture.runAsync(
                this::sampleUntilClosed, task -> Thread.ofPlatform().daemon().start(task));
    }

    @Override
    public void close() {
        closed = true;
        sampling.join();
    }

    private void sampleUntilClosed() {
        for (long from = history.now(); !closed; ) {
            Patience.pause(INTERVAL);
            long until = history.now();
            var sample = new HashMap<Path, Long>();
            for (Machine machine : machines.get()) {
                long waited = Math.min(until - from, longestWait(machine.node().pid(), sample));
                if (waited > (until - from) / 2) history.record(new Fact.Starved(machine.id(), from, until, waited));
            }
            waitedMicros = sample;
            from = until;
        }
    }

    /** Of any one thread, since the last sample. Nobody waits for the compiler's threads, so they do not count. */
    private long longestWait(long pid, Map<Path, Long> sample) {
        long longest = 0;
        try (var threads = Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "task"))) {
            for (Path thread : threads) {
                long total = Long.parseLong(
                                Files.readString(thread.resolve("schedstat")).split(" ")[1])
                        / 1_000;
                long waited = total - waitedMicros.getOrDefault(thread, total);
                sample.put(thread, total);
                if (waited > longest
                        && !Files.readString(thread.resolve("comm")).contains("Compiler")) longest = waited;
            }
        } catch (IOException | DirectoryIteratorException endedOrNotLinux) {
            // What was read so far still holds.
        }
        return longest;
    }
}
