package io.kestrel.lab.cli.demo;

import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.Timeline;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.tickets.Order;
import io.kestrel.tickets.TicketEvents;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/** The demo's course of events, told as it happens. */
final class Demo {
    private static final Duration CROWD_ARRIVES_WITHIN = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int BAR_WIDTH = 30;

    record Result(
            OnSalePlan plan,
            long events,
            long crowdSales,
            long unanswered,
            double longestGapMs,
            List<String> violations) {
        boolean passed() {
            return violations.isEmpty() && unanswered == 0;
        }
    }

    private final LocalCluster cluster;
    private final OnSalePlan plan;
    private final double scale;
    private final Duration act;
    private final Consumer<String> narrator;
    private volatile boolean selling;

    Demo(LocalCluster cluster, int rate, Duration length, Consumer<String> narrator) {
        this.cluster = cluster;
        this.narrator = narrator;
        scale = rate / OnSalePlan.FULL_RATE;
        act = length.dividedBy(4);
        plan = OnSalePlan.scaled(scale, ThreadLocalRandom.current().nextLong())
                .withWarmUp(act.multipliedBy(2))
                .lasting(length);
    }

    Result run() {
        startCluster();
        narrator.accept(
                "%nOn sale: %,d seats in %,d shows, to %,d fans through %,d application servers, rising to %,.0f appends a second."
                        .formatted(plan.seats(), plan.shows(), plan.fans(), plan.servers(), plan.rate()));
        try (TestBed bed = TestBed.on(cluster, new Timeline(this::showProgress), scale);
                OnSale sale = OnSale.start(bed, plan)) {
            selling = true;
            sale.warmUp();
            Phase phase = sale.measure(() -> loseTheLeaderInARush(sale));
            selling = false;
            narrator.accept("The sale is over. Reading the whole log from every node ...");
            List<String> violations = new ArrayList<>(sale.stopAndAudit());
            long events = cluster.leader().awaitReady().head().value();
            if (!aRuleStopsACarelessClient()) violations.add("a hold with no checks took a seat that was taken");
            long crowdSales = phase.hotSales().count() - phase.hotSales().unanswered();
            return new Result(plan, events, crowdSales, phase.unanswered(), phase.longestGapMs(), violations);
        }
    }

    private void startCluster() {
        narrator.accept("Starting three nodes ...");
        cluster.startAll();
        cluster.found();
        cluster.awaitReady();
        for (LocalNode node : cluster.nodes())
            narrator.accept(
                    "  %s  pid %d  %s".formatted(node, node.pid(), node.spec().grpc()));
        // The leader's own console would die with it.
        narrator.accept("Watch it in the console: http://"
                + cluster.followers().getFirst().spec().http() + "/");
    }

    private void loseTheLeaderInARush(OnSale sale) {
        LocalNode victim = cluster.leader();
        narrator.accept("A stadium opens: %,d buyers in one second, all with a code that has %,d uses."
                .formatted(plan.crowd(), plan.promoUses()));
        sale.openHotShow(CROWD_ARRIVES_WITHIN);
        Pacer.sleep(CROWD_ARRIVES_WITHIN.dividedBy(4));

        narrator.accept("Killing the leader, " + victim + ", with SIGKILL in the middle of the rush.");
        victim.kill();
        narrator.accept(cluster.leader() + " leads now.");
        Pacer.sleep(act);

        narrator.accept("Starting " + victim + " again. It catches up before it votes or answers.");
        victim.start();
        victim.awaitReady();
        narrator.accept(victim + " has caught up.");
        Pacer.sleep(act);
    }

    private boolean aRuleStopsACarelessClient() {
        try (KestrelClient client =
                KestrelClient.builder(cluster.addressList()).timeout(TIMEOUT).build()) {
            narrator.accept(
                    "%nThose buyers checked before they bought. Now the three rules are set in the store itself,"
                            .formatted());
            narrator.accept("and two fans hold one seat with no read, condition or limit at all.");
            plan.rules().setIn(client.admin());
            return holdCarelessly(client, "ada") instanceof AppendResult.Committed
                    && holdCarelessly(client, "bo") instanceof AppendResult.Declined;
        }
    }

    private AppendResult holdCarelessly(KestrelClient client, String fan) {
        AppendResult answer = client.append(Append.of(TicketEvents.held(Order.of(fan, "encore", "A1"))));
        narrator.accept("  %s: %s"
                .formatted(
                        fan,
                        switch (answer) {
                            case AppendResult.Committed committed -> "committed at position " + committed.last();
                            case AppendResult.Declined declined -> "declined, because " + declined.explanation();
                            default -> answer;
                        }));
        return answer;
    }

    private void showProgress(Timeline timeline) {
        if (!selling) return;
        double committed = timeline.latest(Timeline.Chart.RATE).getOrDefault("committed", 0.0);
        Double waitMs = timeline.latest(Timeline.Chart.WAIT).get("buyers");
        String bar = "#".repeat(Math.clamp(Math.round(BAR_WIDTH * committed / plan.rate()), 0, BAR_WIDTH));
        narrator.accept("  %3.0f s  %s%s %,7.0f commits/s%s"
                .formatted(
                        timeline.seconds(),
                        bar,
                        ".".repeat(BAR_WIDTH - bar.length()),
                        committed,
                        waitMs == null ? "" : "   p99 wait %,6.1f ms".formatted(waitMs)));
    }
}
