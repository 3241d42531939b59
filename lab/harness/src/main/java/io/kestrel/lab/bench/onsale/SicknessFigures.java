package io.kestrel.lab.bench.onsale;

import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a voter that is alive but slow costs buyers, once the cluster has had five seconds to get over it. */
final class SicknessFigures {
    /** A round begins with so much calm, and then its fault lasts for {@link #SICK}. */
    static final Duration CALM = Duration.ofSeconds(4);

    static final Duration SICK = Duration.ofSeconds(13);

    private static final Duration GRACE = Duration.ofSeconds(5);
    private static final double TIMES_CALM = 3;
    private static final double ALWAYS_GOOD_MS = 50;

    private SicknessFigures() {}

    static void report(Report report, Map<Fault, List<Phase>> phases) {
        Map<String, List<Double>> calm = new LinkedHashMap<>();
        Map<String, List<Double>> sick = new LinkedHashMap<>();
        phases.forEach((fault, rounds) -> {
            if (!fault.isSickness()) return;
            List<Double> before = p99s(rounds, Duration.ZERO, CALM);
            List<Double> during = p99s(rounds, CALM.plus(GRACE), CALM.plus(SICK));
            calm.put(fault.label(), before);
            sick.put(fault.label(), during);
            double usualMs = before.stream().sorted().toList().get((before.size() - 1) / 2);
            report.target(Target.atMost(
                    "p99 from 5 s on, " + fault.label() + " (ms)",
                    during.stream().reduce(0.0, Math::max),
                    Math.max(ALWAYS_GOOD_MS, TIMES_CALM * usualMs)));
        });
        if (sick.isEmpty()) return;
        report.figure("calmP99Ms", calm)
                .figure("sickP99Ms", sick)
                .summary("p99 from 5 s on: " + Numbers.describe(sick));
    }

    private static List<Double> p99s(List<Phase> rounds, Duration from, Duration until) {
        return rounds.stream().map(round -> round.bystanderP99Ms(from, until)).toList();
    }
}
