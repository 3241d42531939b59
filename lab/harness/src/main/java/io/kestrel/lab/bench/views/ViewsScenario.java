package io.kestrel.lab.bench.views;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.Scan;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Timeline.Chart;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.lab.bench.views.TicketViews.Step;
import io.kestrel.model.Consistency;
import io.kestrel.model.Selection;
import io.kestrel.postgres.PostgresPrograms;
import io.kestrel.postgres.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * {@code bench views}. First the on-sale feeds a view on two instances, one of which is killed: that gives the lag. A view that
 * keeps up shows only the on-sale's rate, so two instances then build it again from the whole log, as fast as they can, and
 * the same rows are written once more without Kestrel.
 */
public final class ViewsScenario implements Scenario {
    private static final Duration LENGTH = Duration.ofSeconds(30);
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final double LEAST_SHARE = 0.7;

    @Override
    public String name() {
        return "views";
    }

    @Override
    public void run(Run run) {
        if (PostgresPrograms.find().isEmpty()) throw new ClusterException(PostgresPrograms.MISSING);
        if (run.options().secure() || !run.options().connect().isEmpty())
            throw new ClusterException("This scenario needs a cluster of its own, without --secure.");
        Duration length = run.options().length().orElse(LENGTH);
        OnSalePlan plan = run.options().plan().lasting(length);
        run.requireDiskFor(Mix.events(plan.rate(), plan.warmUp(), length), plan.dataBytes());
        try (PostgresServer postgres = PostgresServer.start("shared_buffers = 1GB", "max_wal_size = 4GB");
                TestBed bed = TestBed.open(run, "the on-sale");
                KestrelClient client = bed.newClient(TIMEOUT)) {
            String fed = postgres.newDatabase();
            List<String> violations = new ArrayList<>(feed(run, bed, client, plan, length, fed));

            List<Step> log = readLog(client);
            run.say("Building the view again from " + Numbers.format((double) log.size()) + " events");
            String rebuilt = postgres.newDatabase();
            double viewRate = log.size() / rebuild(run, bed, client, rebuilt);
            run.say("Writing the same rows without Kestrel");
            String plain = postgres.newDatabase();
            double plainRate = log.size() / PlainWrites.write(log, plain);

            ViewAudit audit = new ViewAudit(log);
            violations.addAll(audit.violations("the live view", fed));
            violations.addAll(audit.violations("the rebuilt view", rebuilt));
            violations.addAll(audit.violations("the plain writes", plain));
            run.report()
                    .audited(violations)
                    .figure("events", log.size())
                    .figure("eventsPerSecond", viewRate)
                    .figure("plainEventsPerSecond", plainRate)
                    .figure("shareOfPlainWrites", viewRate / plainRate)
                    .summary("a rebuild applies %s events a second, and plain writes %s"
                            .formatted(Numbers.format(viewRate), Numbers.format(plainRate)))
                    .target(Target.atLeast("share of the rate of plain writes", viewRate / plainRate, LEAST_SHARE));
        } catch (IOException | SQLException e) {
            throw new ClusterException("The view's database or processes failed: " + e.getMessage(), e);
        }
    }

    /** The hot show opens a third of the way in, and an instance is killed at two thirds. Returns the log's violations. */
    private static List<String> feed(
            Run run, TestBed bed, KestrelClient client, OnSalePlan plan, Duration length, String url)
            throws IOException, SQLException {
        Waits beforeKill = new Waits();
        Waits afterKill = new Waits();
        List<String> violations;
        try (Child killed = startInstance(run, bed, url);
                Child _ = startInstance(run, bed, url);
                ViewLagProbe probe = new ViewLagProbe(client, url);
                OnSale sale = OnSale.start(bed, plan)) {
            bed.timeline().rate(Chart.RATE, "events passed by the view", () -> (double) probe.position());
            sale.warmUp();
            Phase phase = sale.measure(() -> {
                probe.recordInto(beforeKill);
                Pacer.sleep(length.dividedBy(3));
                sale.openHotShow(Duration.ofSeconds(1));
                Pacer.sleep(length.dividedBy(3));
                probe.recordInto(afterKill);
                bed.timeline().mark("instance killed");
                killed.process().destroyForcibly();
                Pacer.sleep(length.dividedBy(3));
                probe.recordInto(null);
            });
            sale.stop();
            awaitHead(probe, client);
            violations = sale.stopAndAudit();
            Figures.addLoad(run.report(), phase);
            Figures.noteFailures(run.report(), sale.meter());
            run.report().figure("logEventsPerSecond", phase.eventsPerSecond());
        }
        Waits all = new Waits();
        all.add(beforeKill.encode());
        all.add(afterKill.encode());
        run.report()
                .figure("lagP99Ms", all.p99Ms())
                .figure("lagBeforeKillMs", Map.of("p50", beforeKill.percentileMs(50), "p99", beforeKill.p99Ms()))
                .summary("lag in ms: p99 %s; before the kill, median %s and p99 %s"
                        .formatted(
                                Numbers.format(all.p99Ms()),
                                Numbers.format(beforeKill.percentileMs(50)),
                                Numbers.format(beforeKill.p99Ms())));
        return violations;
    }

    /** Returns the seconds from when the first instance is up, so the second one's start and both warm-ups count. */
    private static double rebuild(Run run, TestBed bed, KestrelClient client, String url)
            throws IOException, SQLException {
        try (Child _ = startInstance(run, bed, url)) {
            long startNanos = System.nanoTime();
            try (Child _ = startInstance(run, bed, url);
                    ViewLagProbe probe = new ViewLagProbe(client, url)) {
                awaitHead(probe, client);
                return (System.nanoTime() - startNanos) / 1e9;
            }
        }
    }

    private static Child startInstance(Run run, TestBed bed, String url) throws IOException {
        return ViewProcess.start(
                url, bed.addressList(), run.newFolder("instance").resolve("output.log"));
    }

    private static void awaitHead(ViewLagProbe probe, KestrelClient client) {
        long head = ViewLagProbe.head(client);
        if (!Pacer.await(() -> probe.position() >= head, TIMEOUT))
            throw new ClusterException("The view stands at position " + probe.position() + " of " + head + ".");
    }

    private static List<Step> readLog(KestrelClient client) {
        List<Step> steps = new ArrayList<>();
        try (Scan scan = client.scan(Selection.events(TicketViews.QUERY), Consistency.FRESH)) {
            scan.forEach(event -> steps.add(Step.of(event)));
        }
        return steps;
    }
}
