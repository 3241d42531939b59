package io.kestrel.lab.bench;

import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.tickets.Checks;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The figures that the scenarios share, under the same names in each. */
public final class Figures {
    /** The nodes and the clients together. */
    public static final String ALL = "all";

    private Figures() {}

    /** Rates, the mix, the processor's use, how well the driver kept up, and where the nodes say that their time went. */
    public static void addLoad(Report report, Phase phase) {
        report.figure("unanswered", phase.unanswered())
                .figure("committedPerSecond", phase.committedPerSecond())
                .figure("attemptsPerSecond", phase.attemptsPerSecond())
                .figure("eventsPerSecond", phase.eventsPerSecond())
                .figure("refusalsPerSecond", phase.refusalsPerSecond())
                .figure("mixPercent", phase.mixPercent())
                .figure("seconds", phase.seconds())
                .figure("cores", phase.cores())
                .figure("coresPer100k", coresPer100k(phase.cores(), phase.committedPerSecond()))
                .figure("cpuMicrosPerAppend", cpuMicrosPerAppend(phase))
                .figure("driverBusiestThread", phase.busiestDriverThread())
                .figure("driverLateP99Ms", phase.lateness().p99Ms());
        if (!phase.allocatedBytesPerAppend().isEmpty())
            report.figure("allocatedBytesPerAppend", allocatedBytesPerAppend(phase));
        Map<String, Map<String, Double>> stages = phase.nodeTimes().stages();
        if (!stages.isEmpty()) report.table("stages", "Inside the nodes", stages);
        Map<String, Map<String, Double>> threads = phase.nodeTimes().waitingThreads(phase.seconds());
        if (!threads.isEmpty()) report.table("waitingThreads", "Waiting for a core (% of the time)", threads);
    }

    /** Like the next two, this has a member for each process, and {@link #ALL}. */
    public static Map<String, Double> coresPer100k(Map<String, Double> cores, double committedPerSecond) {
        return withSum(cores, 100_000 / committedPerSecond);
    }

    public static Map<String, Double> cpuMicrosPerAppend(Phase phase) {
        return withSum(phase.cores(), 1e6 / phase.committedPerSecond());
    }

    public static Map<String, Double> allocatedBytesPerAppend(Phase phase) {
        Map<String, Double> bytes = withSum(phase.allocatedBytesPerAppend(), 1);
        if (!bytes.keySet().containsAll(phase.cores().keySet())) bytes.put(ALL, Double.NaN);
        return bytes;
    }

    /** Each percentile as a field with one member for each group. */
    public static void addWaits(Report report, Map<String, Waits> groups) {
        report.figure("p50Ms", percentile(groups, 50))
                .figure("p99Ms", percentile(groups, 99))
                .figure("p999Ms", percentile(groups, 99.9))
                .figure("maxMs", percentile(groups, 100));
    }

    public static void addWaits(Report report, Waits waits) {
        report.figure("p50Ms", waits.percentileMs(50))
                .figure("p99Ms", waits.p99Ms())
                .figure("p999Ms", waits.percentileMs(99.9))
                .figure("maxMs", waits.percentileMs(100));
    }

    /** NaN if the yardstick is no finite wait. Against an infinite one, any wait would look short. */
    public static double timesAsLong(double waitMs, double yardstickMs) {
        return yardstickMs > 0 && Double.isFinite(yardstickMs) ? waitMs / yardstickMs : Double.NaN;
    }

    public static String name(Checks checks) {
        return checks.name().toLowerCase(Locale.ROOT);
    }

    public static void noteFailures(Report report, Meter meter) {
        meter.failures()
                .forEach((reason, calls) -> report.note(
                        Numbers.format((double) calls) + " calls had no answer, warm-up included: " + reason));
    }

    private static Map<String, Double> withSum(Map<String, Double> byProcess, double factor) {
        Map<String, Double> values = new LinkedHashMap<>(byProcess);
        values.put(
                ALL,
                byProcess.values().stream().mapToDouble(Double::doubleValue).sum());
        values.replaceAll((_, value) -> value * factor);
        return values;
    }

    public static Map<String, Double> percentile(Map<String, Waits> groups, double percentile) {
        Map<String, Double> values = new LinkedHashMap<>();
        groups.forEach((name, waits) -> values.put(name, waits.percentileMs(percentile)));
        return values;
    }
}
