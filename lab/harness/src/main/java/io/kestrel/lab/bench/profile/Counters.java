package io.kestrel.lab.bench.profile;

import io.kestrel.lab.bench.measure.Proc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What Linux counts for one process, from when this is made. What cannot be known is NaN. */
final class Counters {
    static final String SYSTEM_CALLS = "System calls";

    private static final String ANY_SYSTEM_CALL = "raw_syscalls:sys_enter";

    private final Path proc;
    /** Only {@code perf} counts every kind of system call, and only if it may trace. It runs until its input ends. */
    private final Optional<Tool> perf;

    private final Map<Path, Double> switchesBefore;
    private final double readBefore;

    Counters(long pid) {
        proc = Proc.of(pid);
        perf = Tool.start("perf", "stat", "-x,", "-e", ANY_SYSTEM_CALL, "-p", Long.toString(pid), "--", "cat");
        switchesBefore = switchesByThread();
        readBefore = io("read_bytes");
    }

    /** By the names of their rows. Switches of threads that have ended meanwhile are missed. */
    Map<String, Double> finish() {
        Map<String, Double> counts = new LinkedHashMap<>();
        counts.put(
                SYSTEM_CALLS,
                perf.map(Tool::finish).map(Counters::systemCallsIn).orElse(Double.NaN));
        counts.put(
                "Context switches",
                switchesByThread().entrySet().stream()
                        .mapToDouble(thread -> thread.getValue() - switchesBefore.getOrDefault(thread.getKey(), 0.0))
                        .sum());
        counts.put("Bytes read from the disk", io("read_bytes") - readBefore);
        return counts;
    }

    private static double systemCallsIn(String perfOutput) {
        Matcher count = Pattern.compile("(?m)^(\\d+),," + ANY_SYSTEM_CALL).matcher(perfOutput);
        return count.find() ? Double.parseDouble(count.group(1)) : Double.NaN;
    }

    private double io(String field) {
        return Proc.number(proc.resolve("io"), field);
    }

    private Map<Path, Double> switchesByThread() {
        Map<Path, Double> switches = new HashMap<>();
        try (Stream<Path> threads = Files.list(proc.resolve("task"))) {
            threads.map(thread -> thread.resolve("status"))
                    .forEach(status -> switches.put(
                            status,
                            Proc.number(status, "voluntary_ctxt_switches")
                                    + Proc.number(status, "nonvoluntary_ctxt_switches")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        switches.values().removeIf(ended -> ended.isNaN());
        return switches;
    }
}
