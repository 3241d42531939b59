package io.kestrel.lab.bench.onsale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.tickets.Checks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * {@code bench failover}: the longest pause in commits when a machine fails during the on-sale.
 *
 * <p>Each kind of fault gets a cluster of its own. That bounds the disk it needs, and keeps the proxies that a partition
 * needs out of the other figures.
 */
public final class FailoverScenario implements Scenario {
    /** A round takes about 10 s. Stock and disk allow for slower ones. */
    private static final Duration ROUND = Duration.ofSeconds(15);

    private static final double SLOW_MS = 100;

    private final List<Fault> faults;
    private final int times;
    private final Checks checks;

    public FailoverScenario(List<Fault> faults, int times, Checks checks) {
        this.checks = checks;
        this.faults = List.copyOf(faults);
        this.times = times;
    }

    @Override
    public String name() {
        return "failover";
    }

    @Override
    public void run(Run run) {
        if (!run.options().connect().isEmpty() || run.options().nodes() < 3) {
            throw new ClusterException("Failover needs a cluster of its own, with 3 nodes or more.");
        }
        Map<Fault, List<Phase>> phases = new LinkedHashMap<>();
        long elections = 0;
        List<Double> survivorsPerSecond = new ArrayList<>();
        for (Fault fault : faults) {
            int rounds = fault == Fault.ROLLING ? 1 : times;
            Duration length = lengthOfARound(fault)
                    .multipliedBy(fault == Fault.ROLLING ? run.options().nodes() : times);
            OnSalePlan plan = run.options().plan().lasting(length);
            run.requireDiskFor(Mix.events(plan.rate(), plan.warmUp(), length), plan.dataBytes());
            try (var proxies = new NodeProxies();
                    TestBed bed = TestBed.start(
                            run,
                            fault.label(),
                            fault.needsProxies() ? proxies::wire : spec -> spec,
                            proxies::forClients);
                    OnSale sale = OnSale.start(bed, plan, checks)) {
                var drill = new Drill(fault, bed, proxies, sale, plan.rate() * Mix.EVENTS_PER_APPEND);
                phases.put(fault, drill.run(rounds));
                elections += drill.electionsWithoutFault();
                survivorsPerSecond.addAll(drill.survivorsPerSecond());
                run.report().audited(sale.stopAndAudit());
                Figures.noteFailures(run.report(), sale.meter());
            }
            if (!run.report().auditPassed()) return;
            List<Double> gaps = phases.getOrDefault(fault, List.of()).stream()
                    .map(Phase::longestGapMs)
                    .toList();
            run.say("The longest gap in each round of " + fault.label() + " (ms): " + Numbers.describe(gaps));
        }
        report(run.report().figure("checks", Figures.name(checks)), phases, elections);
        SicknessFigures.report(run.report(), phases);
        if (phases.get(Fault.ZONE) instanceof List<Phase> rounds)
            reportSurvivors(run, rounds, Collections.min(survivorsPerSecond));
    }

    private static Duration lengthOfARound(Fault fault) {
        if (fault.isSickness()) return ROUND.plus(SicknessFigures.CALM).plus(SicknessFigures.SICK);
        return fault == Fault.ZONE ? ROUND.plus(Drill.SURVIVAL.multipliedBy(2)) : ROUND;
    }

    private static void reportSurvivors(Run run, List<Phase> rounds, double perSecond) {
        Duration until = Drill.OUTAGE.plus(Drill.SURVIVAL);
        run.report()
                .figure("survivorsPerSecond", perSecond)
                .figure("survivorsP99Ms", worst(rounds, phase -> phase.bystanderP99Ms(Drill.OUTAGE, until)))
                .target(Target.atLeast(
                        "commits a second without a zone",
                        perSecond,
                        run.options().plan().rate()));
    }

    private static void report(Report report, Map<Fault, List<Phase>> phases, long elections) {
        List<Phase> all = phases.values().stream().flatMap(List::stream).toList();
        long unanswered = all.stream().mapToLong(Phase::unanswered).sum();
        double seconds = all.stream().mapToDouble(Phase::seconds).sum();
        Map<String, List<Double>> gaps = new LinkedHashMap<>();
        phases.forEach((fault, rounds) -> {
            gaps.put(fault.label(), rounds.stream().map(Phase::longestGapMs).toList());
            double longest = worst(rounds, Phase::longestGapMs);
            report.target(Target.atMost("longest gap, " + fault.label() + " (ms)", longest, fault.longestGapMs));
            if (fault.isSickness()) return;
            double slow = worst(rounds, phase -> phase.slowSeconds(SLOW_MS));
            report.target(Target.atMost("slow seconds, " + fault.label(), slow, fault == Fault.ZONE ? 3 : 1));
        });
        double committedPerSecond = all.stream().mapToLong(Phase::committed).sum() / seconds;
        Map<String, Double> cores = new TreeMap<>();
        for (Phase phase : all)
            phase.cores().forEach((name, used) -> cores.merge(name, used * phase.seconds() / seconds, Double::sum));
        double slowSeconds = worst(all, phase -> phase.slowSeconds(SLOW_MS));
        report.figure("unanswered", unanswered)
                .figure("committedPerSecond", committedPerSecond)
                .figure("coresPer100k", Figures.coresPer100k(cores, committedPerSecond))
                .figure(
                        "attemptsPerSecond",
                        all.stream()
                                        .mapToDouble(p -> p.attemptsPerSecond() * p.seconds())
                                        .sum()
                                / seconds)
                .figure(
                        "eventsPerSecond",
                        all.stream()
                                        .mapToDouble(p -> p.eventsPerSecond() * p.seconds())
                                        .sum()
                                / seconds)
                .figure("longestGapMs", worstByFault(phases, Phase::longestGapMs))
                .figure("gapsMs", gaps)
                .figure("slowSeconds", slowSeconds)
                .figure("slowSecondsByFault", worstByFault(phases, phase -> phase.slowSeconds(SLOW_MS)))
                .figure(
                        "p99Ms",
                        worstByFault(phases, phase -> phase.bystanders().p99Ms()))
                .figure(
                        "maxMs",
                        worstByFault(phases, phase -> phase.bystanders().percentileMs(100)))
                .figure(
                        "subscriberLagMaxMs",
                        worstByFault(phases, phase -> phase.subscriberLag().percentileMs(100)))
                .figure("electionsWithoutFault", elections)
                .summary("longest gap, ms: " + Numbers.describe(worstByFault(phases, Phase::longestGapMs)))
                .summary("slow seconds: " + Numbers.describe(worstByFault(phases, phase -> phase.slowSeconds(SLOW_MS))))
                .target(Target.atMost("elections without a fault", (double) elections, 0))
                .target(Target.atMost("calls with no answer", (double) unanswered, 0));
    }

    private static Map<String, Double> worstByFault(Map<Fault, List<Phase>> phases, ToDoubleFunction<Phase> figure) {
        Map<String, Double> values = new LinkedHashMap<>();
        phases.forEach((fault, rounds) -> values.put(fault.label(), worst(rounds, figure)));
        return values;
    }

    private static double worst(List<Phase> rounds, ToDoubleFunction<Phase> figure) {
        return rounds.stream().mapToDouble(figure).max().orElse(Double.NaN);
    }
}
