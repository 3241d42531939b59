package io.kestrel.lab.bench.storm;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.tickets.Checks;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** {@code bench storm --pick}. The crowd's are the first picks that the cluster sees, so the leader loads the pool while they wait. */
public final class PickStormScenario implements Scenario {
    private static final int SEATS = 20_000;

    @Override
    public String name() {
        return "storm";
    }

    @Override
    public void run(Run run) {
        Duration timeout = run.options().length().orElse(StormScenario.TIMEOUT);
        OnSalePlan plan = StormScenario.bystanders(run, timeout);
        int seats = (int) Math.ceil(SEATS * run.options().scale());
        try (TestBed bed = TestBed.open(run, "the storm");
                OnSale sale = OnSale.start(bed, plan, Checks.RULES)) {
            List<KestrelClient> servers = sale.servers().clients();
            var crowd = new PickCrowd(
                    bed.idPrefix() + "storm",
                    plan.crowd(),
                    seats,
                    bed.ledger(),
                    StormScenario.dataOfCrowds(plan),
                    new SplittableRandom(plan.seed()));
            crowd.setPool(servers.getFirst());
            sale.warmUp();

            long termBefore = bed.status().term();
            Phase before = StormScenario.measureCalm(sale, plan);
            bed.timeline().mark("storm");
            Phase during = sale.measure(() -> crowd.rush(servers, timeout));
            sale.stop();

            crowd.enterAnswers();
            run.report().figure("elections", bed.status().term() - termBefore).audited(sale.stopAndAudit());
            report(run.report(), crowd, before, during);
            Figures.noteFailures(run.report(), sale.meter());
        }
    }

    private static void report(Report report, PickCrowd crowd, Phase before, Phase during) {
        double slowdown = during.bystanders().p99Ms() / before.bystanders().p99Ms();
        Map<String, Waits> groups = new LinkedHashMap<>(crowd.waits());
        groups.put("bystanderBefore", before.bystanders());
        groups.put("bystander", during.bystanders());

        report.figure("unanswered", crowd.unanswered() + before.unanswered() + during.unanswered())
                .figure("committedPerSecond", (during.committed() + crowd.sold()) / during.seconds())
                .figure("allAnsweredSeconds", crowd.allAnsweredSeconds())
                .figure("checks", "picks")
                .figure("sold", crowd.sold())
                .figure("seatsSold", crowd.seatsSold())
                .figure("bystanderSlowdown", slowdown)
                .figure("cores", during.cores());
        Figures.addWaits(report, groups);

        report.target(Target.atMost("seconds until all were answered", crowd.allAnsweredSeconds(), 0.5))
                .target(StormScenario.slowdownTarget(slowdown))
                .summary("%s seats sold in %s picks, bystanders %s times as slow, all answered in %s s"
                        .formatted(
                                crowd.seatsSold(),
                                crowd.sold(),
                                Numbers.format(slowdown),
                                Numbers.format(crowd.allAnsweredSeconds())));
    }
}
