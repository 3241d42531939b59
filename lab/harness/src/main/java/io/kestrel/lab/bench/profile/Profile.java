package io.kestrel.lab.bench.profile;

import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.ProcessUse;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Watches the driver and the nodes through one phase. Samples only share out each process's measured time, so the total is
 * {@code cpuMicrosPerAppend}, the profiler's own cost included.
 */
public final class Profile {
    private static final int UNMATCHED_STACKS_KEPT = 50;

    private final TestBed bed;
    private final Path folder;
    private final Map<String, Long> pids;
    private final Sampler sampler;

    /**
     * Call it before the load starts.
     *
     * @param folder gets the stacks
     */
    public Profile(TestBed bed, Path folder) {
        this.bed = bed;
        this.folder = folder;
        pids = bed.processes().pids();
        sampler = new Sampler(folder, pids);
    }

    /** @param measure must use {@link Meter#measureCosts} */
    public Phase watch(Meter meter, Supplier<Phase> measure, Report report) {
        NodeStatus before = bed.status();
        sampler.start();
        Optional<Sockets> socketsBefore = Sockets.now();
        long committedBefore = meter.committed();
        Map<String, Counters> counters = new TreeMap<>();
        pids.forEach((name, pid) -> counters.put(name, new Counters(pid)));

        Phase phase = measure.get();

        String leader = Objects.requireNonNullElse(before.leader(), "unknown");
        Map<String, Map<String, Double>> counts = new TreeMap<>();
        counters.forEach((name, own) -> counts.put(name, own.finish()));
        double appends = (double) (meter.committed() - committedBefore);
        Optional<List<Sockets.Flow>> flows =
                socketsBefore.flatMap(earlier -> Sockets.now().map(now -> now.since(earlier)));
        double appendsOfFlows = (double) (meter.committed() - committedBefore);
        Map<String, Map<String, Long>> samples = sampler.stop();

        reportTime(report, newBudget(leader), samples, phase);
        Budget costs = newBudget(leader);
        counts.forEach((process, own) -> own.forEach((row, count) -> costs.add(row, process, count / appends)));
        for (String process : pids.keySet())
            costs.add(
                    "Bytes allocated", process, phase.allocatedBytesPerAppend().getOrDefault(process, Double.NaN));
        report.table("costsPerAppend", "For each append", costs.rows());
        report.table("networkPerAppend", "Sent for each append", network(flows, leader, appendsOfFlows));

        if (counts.values().stream().anyMatch(own -> Double.isNaN(own.getOrDefault(Counters.SYSTEM_CALLS, Double.NaN))))
            report.note("System calls were not counted. That takes perf, and the right to use its tracepoints.");
        if (flows.isEmpty()) report.note("Packets and bytes were not counted. That takes ss, from iproute2.");
        if (bed.status().term() != before.term())
            report.note("There was an election, so the profile's columns mix the leader with followers.");
        return phase;
    }

    private Budget newBudget(String leader) {
        // Every process but the driver and the leader is a follower.
        return new Budget(leader, pids.size() - 2);
    }

    private void reportTime(Report report, Budget time, Map<String, Map<String, Long>> samples, Phase phase) {
        Map<String, Double> micros = Figures.cpuMicrosPerAppend(phase);
        Map<String, Double> unmatched = new HashMap<>();
        samples.forEach((process, stacks) -> {
            double ofProcess = micros.getOrDefault(process, Double.NaN);
            long count = stacks.values().stream().mapToLong(Long::longValue).sum();
            time.add(Activities.UNMATCHED, process, count == 0 ? ofProcess : 0);
            stacks.forEach((stack, times) -> {
                String activity = Activities.of(stack);
                time.add(activity, process, ofProcess * times / count);
                if (activity.equals(Activities.UNMATCHED))
                    unmatched.put(process + " " + stack, ofProcess * times / count);
            });
        });
        report.table("microsPerAppend", "Microseconds an append", time.sortedWithTotal());
        if (samples.values().stream()
                .flatMap(stacks -> stacks.keySet().stream())
                .noneMatch(stack -> stack.endsWith("_[k]")))
            report.note(
                    "The profiler could not see into the kernel, so its time counts where it was called. See perf_event_paranoid.");
        try {
            Files.write(
                    folder.resolve("unmatched.txt"),
                    unmatched.entrySet().stream()
                            .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                            .limit(UNMATCHED_STACKS_KEPT)
                            .map(stack -> String.format(Locale.ROOT, "%.3f %s", stack.getValue(), stack.getKey()))
                            .toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Map<String, Map<String, Double>> network(
            Optional<List<Sockets.Flow>> flows, String leader, double appends) {
        Map<Long, String> roles = new HashMap<>();
        pids.forEach((name, pid) -> roles.put(
                pid,
                name.equals(ProcessUse.DRIVER) ? "clients" : name.equals(leader) ? "the leader" : "all followers"));
        Map<String, Map<String, Double>> rows = new TreeMap<>();
        Map<String, Double> total = new TreeMap<>(Map.of("bytes", 0.0, "packets", 0.0));
        for (Sockets.Flow flow : flows.orElse(List.of())) {
            if (flow.fromPid() == flow.toPid()) continue;
            if (!(roles.get(flow.fromPid()) instanceof String from && roles.get(flow.toPid()) instanceof String to))
                continue;
            for (Map<String, Double> row :
                    List.of(rows.computeIfAbsent("From " + from + " to " + to, _ -> new TreeMap<>()), total)) {
                row.merge("bytes", flow.bytes() / appends, Double::sum);
                row.merge("packets", flow.packets() / appends, Double::sum);
            }
        }
        if (flows.isEmpty()) total.replaceAll((_, _) -> Double.NaN);
        rows.put("Total", total);
        return rows;
    }
}
