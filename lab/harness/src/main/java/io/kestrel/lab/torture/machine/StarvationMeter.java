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
import org.jspecify.annotations.Nullable;

/**
 * Records when the kernel kept a node waiting for a core, and how long the node ran meanwhile, since a node can starve
 * itself. Only Linux tells; elsewhere nothing is recorded.
 */
public final class StarvationMeter implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private record Times(long ranMicros, long waitedMicros) {
        static @Nullable Times of(Path thread) {
            try {
                String[] nanos = Files.readString(thread.resolve("schedstat")).split(" ");
                return new Times(Long.parseLong(nanos[0]) / 1_000, Long.parseLong(nanos[1]) / 1_000);
            } catch (IOException ended) {
                return null;
            }
        }
    }

    private final HistoryWriter history;
    private final Supplier<List<Machine>> machines;
    private final CompletableFuture<Void> sampling;
    private Map<Path, Times> lastSample = Map.of();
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
            var sample = new HashMap<Path, Times>();
            for (Machine machine : machines.get()) {
                Times times = sinceLastSample(machine.node().pid(), sample);
                long waited = Math.min(until - from, times.waitedMicros());
                if (waited > (until - from) / 2)
                    history.record(new Fact.Starved(machine.id(), from, until, waited, times.ranMicros()));
            }
            lastSample = sample;
            from = until;
        }
    }

    /** How long all threads ran, and the longest that one waited. Nobody waits for the compiler's, so their waits do not count. */
    private Times sinceLastSample(long pid, Map<Path, Times> sample) {
        long ran = 0;
        long longestWait = 0;
        try (var threads = Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "task"))) {
            for (Path thread : threads) {
                if (!(Times.of(thread) instanceof Times now)) continue;
                Times before = lastSample.getOrDefault(thread, new Times(0, now.waitedMicros()));
                sample.put(thread, now);
                ran += now.ranMicros() - before.ranMicros();
                long waited = now.waitedMicros() - before.waitedMicros();
                if (waited > longestWait
                        && !Files.readString(thread.resolve("comm")).contains("Compiler")) longestWait = waited;
            }
        } catch (IOException | DirectoryIteratorException endedOrNotLinux) {
            // What was read so far still holds.
        }
        return new Times(ran, longestWait);
    }
}
