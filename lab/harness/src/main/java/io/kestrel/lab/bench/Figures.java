package io.kestrel.lab.bench;

import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import java.util.LinkedHashMap;
import java.util.Map;

/** The figures that the scenarios share, under the same names in each. */
public final class Figures {
    private Figures() {}

    /** Rates, the mix, the processor's use, and how well the driver kept up. */
    public static void addLoad(Report report, Phase phase) {
        double cores =
                phase.cores().values().stream().mapToDouble(Double::doubleValue).sum();
        Map<String, Double> perRate = new LinkedHashMap<>(phase.cores());
        perRate.put("all", cores);
        perRate.replaceAll((name, used) -> used * 100_000 / phase.committedPerSecond());
        report.figure("unanswered", phase.unanswered())
                .figure("committedPerSecond", phase.committedPerSecond())
                .figure("attemptsPerSecond", phase.attemptsPerSecond())
                .figure("eventsPerSecond", phase.eventsPerSecond())
                .figure("refusalsPerSecond", phase.refusalsPerSecond())
                .figure("mixPercent", phase.mixPercent())
                .figure("seconds", phase.seconds())
                .figure("cores", phase.cores())
                .figure("coresPer100k", perRate)
                .figure("driverBusiestThread", phase.busiestDriverThread())
                .figure("driverLateP99Ms", phase.lateness().p99Ms());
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

    public static void noteFailures(Report report, Meter meter) {
        meter.failures()
                .forEach((reason, calls) -> report.note(
                        Numbers.format((double) calls) + " calls had no answer, warm-up included: " + reason));
    }

    private static Map<String, Double> percentile(Map<String, Waits> groups, double percentile) {
        Map<String, Double> values = new LinkedHashMap<>();
        groups.forEach((name, waits) -> values.put(name, waits.percentileMs(percentile)));
        return values;
    }
}
