package io.kestrel.lab.bench.storm;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.BenchOptions;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.load.Payloads;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.model.Data;
import io.kestrel.tickets.Checks;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** {@code bench storm} and {@code bench storm-plain}. The crowd and the bystanders share the application servers. */
public final class StormScenario implements Scenario {
    private static final double BYSTANDER_RATE = 20_000;
    private static final Duration CALM = Duration.ofSeconds(5);
    static final Duration TIMEOUT = Duration.ofSeconds(40);

    private final BuyingStrategy strategy;
    private final int returnsPerSecond;

    /** @param returnsPerSecond uses of the code that come back, from the opening on; it is scaled */
    public StormScenario(BuyingStrategy strategy, int returnsPerSecond) {
        this.strategy = strategy;
        this.returnsPerSecond = returnsPerSecond;
    }

    @Override
    public String name() {
        return strategy.isPlain() ? "storm-plain" : "storm";
    }

    @Override
    public void run(Run run) {
        BenchOptions options = run.options();
        Duration timeout = options.length().orElse(TIMEOUT);
        OnSalePlan plan = bystanders(run, timeout);

        try (TestBed bed = TestBed.open(run, "the storm");
                OnSale sale =
                        OnSale.start(bed, plan, strategy.checks == Checks.RULES ? Checks.RULES : Checks.CONDITIONS)) {
            List<KestrelClient> servers = sale.servers().clients();
            Supplier<Data> data = dataOfCrowds(plan);
            String name = bed.idPrefix() + "storm";
            var returns = new Returns(name, returnsPerSecond * options.scale());
            var crowd = new Crowd(name, plan.crowd(), strategy, plan.promoUses(), returns, bed.ledger(), data);
            if (crowd.stock() instanceof Stock stock) stock.fill(servers.getFirst());
            sale.warmUp();
            long termBefore = bed.status().term();

            Phase before = measureCalm(sale, plan);
            bed.timeline().mark("storm");
            Phase during;
            Phase after;
            try (var pacer = new Pacer("bench-returns", new SplittableRandom(plan.seed()).split())) {
                long returnsEnd = System.nanoTime() + Returns.LENGTH.toNanos();
                returns.start(pacer, sale.servers());
                during = sale.measure(() -> crowd.rush(servers, timeout));
                after = sale.measure(() -> Pacer.sleepUntil(returns.any() ? returnsEnd : System.nanoTime()));
            }
            sale.stop();
            crowd.enterAnswers();
            if (crowd.stock() instanceof Stock stock && crowd.tally().unanswered() == 0)
                stock.audit(servers.getFirst(), crowd.tally().sold());

            run.report().figure("elections", bed.status().term() - termBefore).audited(sale.stopAndAudit());
            run.report()
                    .figure(
                            "unanswered",
                            crowd.tally().unanswered() + before.unanswered() + during.unanswered() + after.unanswered())
                    .figure("returned", returns.returned());
            report(run.report(), plan, crowd, before, during);
            Figures.noteFailures(run.report(), sale.meter());
        }
    }

    /** The ordinary traffic that goes on through a storm of at most this length. It fails if the disk is too small. */
    static OnSalePlan bystanders(Run run, Duration length) {
        BenchOptions options = run.options();
        OnSalePlan plan = options.plan()
                .withRate(options.rate().orElse(BYSTANDER_RATE * options.scale()))
                .withSubscribers(0, 0)
                .lasting(CALM.plus(length));
        run.requireDiskFor(Mix.events(plan.rate(), plan.warmUp(), CALM.plus(length)), plan.dataBytes());
        return plan;
    }

    static Supplier<Data> dataOfCrowds(OnSalePlan plan) {
        var payloads = new Payloads(plan.seed() + 1, plan.dataBytes());
        var random = new SplittableRandom(plan.seed());
        return () -> payloads.next(random);
    }

    static Phase measureCalm(OnSale sale, OnSalePlan plan) {
        return sale.measure(Collections.min(List.of(CALM, plan.warmUp().plusMillis(500))));
    }

    static Target slowdownTarget(double slowdown) {
        return Target.atMost("bystanders' p99 during, over before", slowdown, 2);
    }

    private void report(Report report, OnSalePlan plan, Crowd crowd, Phase before, Phase during) {
        Tally tally = crowd.tally();
        double slowdown = during.bystanders().p99Ms() / before.bystanders().p99Ms();
        Map<String, Waits> groups = new LinkedHashMap<>(crowd.waits());
        groups.put("bystanderBefore", before.bystanders());
        groups.put("bystander", during.bystanders());

        double committedPerSecond = (during.committed() + tally.sold()) / during.seconds();
        report.figure("committedPerSecond", committedPerSecond)
                .figure("coresPer100k", Figures.coresPer100k(during.cores(), committedPerSecond))
                .figure("allAnsweredSeconds", tally.allAnsweredSeconds())
                .figure("checks", Figures.name(strategy.checks))
                .figure("sold", tally.sold())
                .figure("attemptsPerSale", tally.attemptsPerSale())
                .figure("conflicts", tally.conflicts())
                .figure("servedInOrder", tally.servedInOrder())
                .figure("bystanderSlowdown", slowdown)
                .figure("cores", during.cores());
        Figures.addWaits(report, groups);
        report.summary("%s sold, %s attempts a sale, bystanders %s times as slow, all answered in %s s"
                .formatted(
                        tally.sold(),
                        Numbers.format(tally.attemptsPerSale()),
                        Numbers.format(slowdown),
                        Numbers.format(tally.allAnsweredSeconds())));

        if (strategy == BuyingStrategy.NAIVE) {
            report.target(Target.atLeast("uses sold", (double) tally.sold(), plan.promoUses() / 2.0))
                    .target(Target.atLeast(
                            "share of pairs served in the order of arrival", tally.servedInOrder(), 0.8));
        } else {
            boolean limit = !strategy.isPlain();
            report.target(Target.atLeast("uses sold", (double) tally.sold(), plan.promoUses()))
                    .target(Target.atMost(
                            "seconds until all were answered", tally.allAnsweredSeconds(), limit ? 0.3 : 2))
                    .target(Target.atMost("attempts a sale", tally.attemptsPerSale(), limit ? 1.1 : 3));
        }
        report.target(slowdownTarget(slowdown));
    }
}
