package io.kestrel.lab.bench.storm;

import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.ApplicationServers;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.model.Data;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * {@code bench storm-plain --moving}. Every two seconds a small crowd arrives at once for a new code with very few uses. So the
 * store has no time to learn which tag is hot, and nearly everyone needs only a "no".
 */
public final class MovingStormScenario implements Scenario {
    private static final Duration LENGTH = Duration.ofSeconds(20);
    private static final Duration BETWEEN_CROWDS = Duration.ofSeconds(2);
    /** Five on each server. */
    private static final int RIVALS = 2_000;

    private static final int USES = 10;
    private static final int LEAST_RIVALS = 10;
    private static final double MOST_TIMES_A_BYSTANDER = 3;

    @Override
    public String name() {
        return "storm-plain";
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        Duration length = options.length().orElse(LENGTH);
        OnSalePlan plan = StormScenario.bystanders(run, length);
        int rivals = (int) Math.max(LEAST_RIVALS, Math.round(RIVALS * options.scale()));
        long uses = (long) Math.ceil(USES * options.scale());

        try (TestBed bed = TestBed.open(run, "the moving storm");
                OnSale sale = OnSale.start(bed, plan)) {
            Supplier<Data> data = StormScenario.dataOfCrowds(plan);
            List<Crowd> crowds = new ArrayList<>();
            while (BETWEEN_CROWDS.multipliedBy(crowds.size()).compareTo(length) < 0) {
                String name = bed.idPrefix() + "storm" + crowds.size();
                crowds.add(
                        new Crowd(name, rivals, BuyingStrategy.PLAIN, uses, new Returns(name, 0), bed.ledger(), data));
            }
            sale.warmUp();

            Phase before = StormScenario.measureCalm(sale, plan);
            bed.timeline().mark("storm");
            Phase during = sale.measure(() -> {
                long opening = System.nanoTime();
                for (Crowd crowd : crowds) {
                    crowd.arrive(sale.servers().clients(), opening, ApplicationServers.DEADLINE);
                    opening += BETWEEN_CROWDS.toNanos();
                    Pacer.sleepUntil(opening);
                }
            });
            crowds.forEach(crowd -> crowd.tally().awaitEveryone());
            sale.stop();
            crowds.forEach(Crowd::enterAnswers);
            run.report().audited(sale.stopAndAudit());
            report(run.report(), crowds, before, during);
            Figures.noteFailures(run.report(), sale.meter());
        }
    }

    private static void report(Report report, List<Crowd> crowds, Phase before, Phase during) {
        Map<String, Waits> groups = new LinkedHashMap<>();
        for (Crowd crowd : crowds) crowd.waits().forEach((name, waits) -> groups.merge(name, waits, Waits::plus));
        groups.put("bystanderBefore", before.bystanders());
        groups.put("bystander", during.bystanders());
        double bystanderMs = during.bystanders().p99Ms();
        double refusalOverBystander = Figures.timesAsLong(
                Objects.requireNonNull(groups.get("hotRefusal")).p99Ms(), bystanderMs);
        double slowdown = Figures.timesAsLong(bystanderMs, before.bystanders().p99Ms());
        long sold = sum(crowds, Tally::sold);
        long unanswered = sum(crowds, Tally::unanswered) + before.unanswered() + during.unanswered();

        report.figure("unanswered", unanswered)
                .figure("committedPerSecond", (during.committed() + sold) / during.seconds())
                .figure("crowds", crowds.size())
                .figure("sold", sold)
                .figure("conflicts", sum(crowds, Tally::conflicts))
                .figure("refusalOverBystander", refusalOverBystander)
                .figure("bystanderSlowdown", slowdown)
                .figure("cores", during.cores());
        Figures.addWaits(report, groups);
        report.target(Target.atMost("calls with no answer", (double) unanswered, 0))
                .target(Target.atMost(
                        "p99 of a \"no\", over that of bystanders", refusalOverBystander, MOST_TIMES_A_BYSTANDER))
                .target(StormScenario.slowdownTarget(slowdown))
                .summary("a \"no\" waits %s times as long as a bystander, and bystanders are %s times as slow"
                        .formatted(Numbers.format(refusalOverBystander), Numbers.format(slowdown)));
    }

    private static long sum(List<Crowd> crowds, ToLongFunction<Tally> figure) {
        return crowds.stream().map(Crowd::tally).mapToLong(figure).sum();
    }
}
