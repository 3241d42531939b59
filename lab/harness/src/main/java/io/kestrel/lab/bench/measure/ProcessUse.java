package io.kestrel.lab.bench.measure;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The processor time and memory of named processes. A process that is restarted keeps its name and its total. */
public final class ProcessUse {
    public static final String DRIVER = "driver";

    private final Supplier<Map<String, Long>> pids;
    private final Supplier<Map<String, Map<String, Double>>> metricsOfOthers;
    private final Map<Long, Double> secondsByPid = new HashMap<>();
    private final Map<String, Double> secondsByName = new TreeMap<>();

    /** Watches this process too, as {@link #DRIVER}. */
    public ProcessUse(Supplier<Map<String, Long>> pids) {
        this(pids, Map::of);
    }

    /** @param metricsOfOthers asks the other processes for what {@link NodeTimes#parse} keeps */
    public ProcessUse(Supplier<Map<String, Long>> pids, Supplier<Map<String, Map<String, Double>>> metricsOfOthers) {
        this.pids = pids;
        this.metricsOfOthers = metricsOfOthers;
    }

    /** What each has counted so far. Blocks while they are asked. */
    Map<String, Map<String, Double>> metrics() {
        Map<String, Map<String, Double>> metrics = new TreeMap<>(metricsOfOthers.get());
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        metrics.put(DRIVER, NodeTimes.allocated((double) threads.getTotalThreadAllocatedBytes()));
        return metrics;
    }

    /** Of those that are running on this machine, the driver included. */
    public Map<String, Long> pids() {
        Map<String, Long> all = new TreeMap<>(pids.get());
        all.put(DRIVER, ProcessHandle.current().pid());
        return all;
    }

    /** The processor seconds that each has used so far. */
    public synchronized Map<String, Double> cpuSeconds() {
        pids().forEach(this::update);
        return new TreeMap<>(secondsByName);
    }

    public synchronized double cpuSeconds(String name) {
        Long pid = pids().get(name);
        if (pid != null) update(name, pid);
        return secondsByName.getOrDefault(name, 0.0);
    }

    /** The cores that each has kept busy since {@code before}, an earlier result of {@link #cpuSeconds}. */
    public Map<String, Double> coresSince(Map<String, Double> before, double seconds) {
        Map<String, Double> cores = cpuSeconds();
        cores.replaceAll((name, used) -> (used - before.getOrDefault(name, 0.0)) / seconds);
        return cores;
    }

    /** The processor time of each of this process's threads, by its id. */
    static Map<Long, Long> threadNanos() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return LongStream.of(threads.getAllThreadIds())
                .boxed()
                .collect(Collectors.toMap(id -> id, threads::getThreadCpuTime));
    }

    /** NaN where it cannot be known: for a process on another machine, or off Linux. */
    public double residentMiB(String name) {
        return statusMiB(name, "VmRSS");
    }

    public double peakResidentMiB(String name) {
        return statusMiB(name, "VmHWM");
    }

    private void update(String name, long pid) {
        ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .ifPresent(total -> {
                    double seconds = total.toNanos() / 1e9;
                    Double earlier = secondsByPid.put(pid, seconds);
                    secondsByName.merge(name, seconds - (earlier == null ? 0 : earlier), Double::sum);
                });
    }

    private double statusMiB(String name, String field) {
        Long pid = pids().get(name);
        return pid == null ? Double.NaN : Proc.number(Proc.of(pid).resolve("status"), field) / 1024;
    }
}
