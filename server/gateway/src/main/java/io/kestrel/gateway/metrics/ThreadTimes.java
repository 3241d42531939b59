package io.kestrel.gateway.metrics;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** For how long each kind of thread has run, and has waited for a core, as Linux counts it. Elsewhere there are no series. */
final class ThreadTimes implements Collector {
    private record Times(long runningNanos, long waitingNanos) {
        static final Times NONE = new Times(0, 0);

        Times plus(Times other) {
            return new Times(runningNanos + other.runningNanos, waitingNanos + other.waitingNanos);
        }

        /** Less than before, it is of a new thread that has the id of one that ended. */
        Times since(Times before) {
            if (runningNanos < before.runningNanos || waitingNanos < before.waitingNanos) return this;
            return new Times(runningNanos - before.runningNanos, waitingNanos - before.waitingNanos);
        }
    }

    private final Path threads;

    /** A thread's times go with it, and a counter must not fall. */
    private final Map<String, Times> byKind = new TreeMap<>();

    private Map<Path, Times> lastSeen = Map.of();

    /** @param threads the process's {@code task} folder */
    ThreadTimes(Path threads) {
        this.threads = threads;
    }

    @Override
    public synchronized MetricSnapshot collect() {
        Map<Path, Times> seen = new HashMap<>();
        try (DirectoryStream<Path> all = Files.newDirectoryStream(threads)) {
            for (Path thread : all) add(thread, seen);
            lastSeen = seen;
        } catch (IOException | DirectoryIteratorException _) {
            // Not Linux, or no file can be opened just now.
        }
        CounterSnapshot.Builder counter = CounterSnapshot.builder()
                .name("kestrel_thread_seconds")
                .help("Time that each kind of thread has spent running, or waiting for a core");
        byKind.forEach((kind, times) -> {
            counter.dataPoint(point(kind, "running", times.runningNanos));
            counter.dataPoint(point(kind, "waiting", times.waitingNanos));
        });
        return counter.build();
    }

    private void add(Path thread, Map<Path, Times> seen) {
        Times before = lastSeen.getOrDefault(thread, Times.NONE);
        seen.put(thread, before);
        try {
            String[] fields = Files.readString(thread.resolve("schedstat")).split(" ");
            // The name is cut at 15 bytes, which may be within a character.
            String name = new String(Files.readAllBytes(thread.resolve("comm")), StandardCharsets.UTF_8);
            var now = new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
            byKind.merge(kindOf(name), now.since(before), Times::plus);
            seen.put(thread, now);
        } catch (IOException _) {
            // It has ended.
        }
    }

    /** Without its number, or the peer's address that follows. */
    private static String kindOf(String name) {
        return name.strip().replaceFirst("^kestrel-", "").replaceFirst("(?<=..)[-#_ ]*(\\d.*)?$", "");
    }

    private static CounterSnapshot.CounterDataPointSnapshot point(String kind, String state, long nanos) {
        return CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(Labels.of("thread", kind, "state", state))
                .value(nanos / 1e9)
                .build();
    }
}
