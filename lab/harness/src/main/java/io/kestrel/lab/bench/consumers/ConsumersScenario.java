package io.kestrel.lab.bench.consumers;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.tickets.TicketEvents;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * {@code bench consumers}. The on-sale runs alone, then beside eight workers that take every hold in order by fan, then with one of
 * those killed, and at last alone again.
 */
public final class ConsumersScenario implements Scenario {
    static final String FAN = "fan:";

    private static final String CONSUMER = "holds";
    private static final Query HOLDS = Query.ofTypes(TicketEvents.HELD);
    private static final int WORKERS = 8;
    private static final Duration LENGTH = Duration.ofSeconds(45);
    /** What the killed worker had waits this long, and so do those fans' later holds. */
    private static final Duration ACK_WITHIN = Duration.ofSeconds(2);

    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    /** The sale goes on meanwhile. Workers that need longer have not kept up, and the audit says so. */
    private static final Duration CATCHING_UP = Duration.ofSeconds(30);

    private static final double MOST_LAG_MS = 100;
    private static final double MOST_SLOWDOWN = 1.2;

    @Override
    public String name() {
        return "consumers";
    }

    @Override
    public void run(Run run) {
        if (run.options().secure() || !run.options().connect().isEmpty())
            throw new ClusterException("This scenario needs a cluster of its own, without --secure.");
        Duration length = run.options().length().orElse(LENGTH);
        Duration withWarmUp =
                length.plus(length.dividedBy(3)).plus(run.options().plan().warmUp());
        OnSalePlan plan = run.options().plan().lasting(withWarmUp.plusSeconds(WORKERS));
        run.requireDiskFor(Mix.events(plan.rate(), plan.warmUp(), withWarmUp), plan.dataBytes());
        Map<Path, Child> workers = new LinkedHashMap<>();
        try (TestBed bed = TestBed.open(run, "the on-sale");
                KestrelClient client = bed.newClient(TIMEOUT);
                OnSale sale = OnSale.start(bed, plan)) {
            sale.warmUp();
            Phase before = sale.measure(length.dividedBy(3));

            run.say("Starting the workers");
            Position after = client.read(Read.of()).head();
            client.consumers()
                    .put(ConsumerDefinition.of(CONSUMER, HOLDS)
                            .after(after)
                            .orderBy(FAN)
                            .ackWithin(ACK_WITHIN));
            while (workers.size() < WORKERS) {
                Path notes = run.newFolder("worker").resolve("notes").toAbsolutePath();
                workers.put(notes, WorkerProcess.start(CONSUMER, notes, bed.addressList()));
            }
            Pacer.sleep(plan.warmUp());

            long beganMillis = System.currentTimeMillis();
            Phase beside = sale.measure(length.dividedBy(3));
            long killedMillis = System.currentTimeMillis();
            bed.timeline().mark("worker killed");
            workers.values().iterator().next().process().destroyForcibly();
            sale.measure(length.dividedBy(3));
            Position end = client.read(Read.of()).head();
            Pacer.await(() -> !end.isAfter(client.consumers().list().getFirst().position()), CATCHING_UP);
            workers.values()
                    .forEach(worker ->
                            worker.process().destroyForcibly().onExit().join());
            client.consumers().delete(CONSUMER);
            Phase afterwards = sale.measure(length.dividedBy(3));
            sale.stop();
            // Nodes that were still compiling at first would flatter the workers.
            Phase alone = before.bystanders().p99Ms() < afterwards.bystanders().p99Ms() ? before : afterwards;

            List<Handling> handled = new ArrayList<>();
            for (Path notes : workers.keySet()) handled.addAll(Handling.allIn(notes));
            handled.removeIf(one -> one.position() > end.value());
            var audit = new HandlingAudit(handled);
            List<String> violations = new ArrayList<>(audit.violations(
                    client.read(Read.of(Selection.count(HOLDS).after(after).before(end.next())))
                            .first()
                            .count()));
            violations.addAll(sale.stopAndAudit());
            Figures.addLoad(run.report().audited(violations), beside);
            Figures.noteFailures(run.report(), sale.meter());
            reportCost(run.report(), alone, beside);
            reportLag(run.report(), audit, beganMillis, killedMillis);
        } catch (IOException e) {
            throw new ClusterException("A worker's process failed: " + e.getMessage(), e);
        } finally {
            workers.values().forEach(Child::close);
        }
    }

    private static void reportCost(Report report, Phase alone, Phase beside) {
        double slowdown = beside.bystanders().p99Ms() / alone.bystanders().p99Ms();
        report.figure(
                        "bystanderP99Ms",
                        Map.of(
                                "alone",
                                alone.bystanders().p99Ms(),
                                "beside",
                                beside.bystanders().p99Ms()))
                .figure("coresAlone", alone.cores())
                .figure("slowdown", slowdown)
                .target(Target.atMost("slowdown", slowdown, MOST_SLOWDOWN));
    }

    /** The kill is the 100 ms on either side of it, in which the dead worker can have been dealt a message. */
    private static void reportLag(Report report, HandlingAudit audit, long beganMillis, long killedMillis) {
        long margin = (long) MOST_LAG_MS;
        Waits usual =
                audit.lag(beganMillis, killedMillis - margin).plus(audit.lag(killedMillis + margin, Long.MAX_VALUE));
        double longestMs = audit.lag(beganMillis, Long.MAX_VALUE).percentileMs(100);
        report.figure("messages", audit.messages())
                .figure("handledTwice", audit.repeats())
                .figure("lagP50Ms", usual.percentileMs(50))
                .figure("lagP99Ms", usual.p99Ms())
                .figure("longestLagMs", longestMs)
                .summary("lag in ms: median %s and p99 %s; with the kill, at most %s"
                        .formatted(
                                Numbers.format(usual.percentileMs(50)),
                                Numbers.format(usual.p99Ms()),
                                Numbers.format(longestMs)))
                .target(Target.atMost("lag's p99 outside the kill (ms)", usual.p99Ms(), MOST_LAG_MS));
    }
}
