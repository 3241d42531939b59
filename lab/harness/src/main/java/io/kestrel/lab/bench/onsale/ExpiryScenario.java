package io.kestrel.lab.bench.onsale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.Scenario;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.audit.NodeCopy;
import io.kestrel.lab.bench.load.ApplicationServers;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.profile.Profile;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Target;
import io.kestrel.tickets.Checks;
import java.time.Duration;
import java.util.Map;

/** {@code bench onsale --expiry}: the store releases the holds that nobody pays for. At the end, very many fall due together. */
public record ExpiryScenario(int dataBytes, Checks checks, boolean profiled) implements Scenario {
    private static final Duration LENGTH = Duration.ofSeconds(60);

    /** A fan who pays does so within one and a half seconds. */
    private static final Duration HOLD_TIME = Duration.ofSeconds(2);

    private static final int FULL_BURST = 500_000;
    private static final Duration TO_PLACE_THE_BURST = Duration.ofSeconds(15);
    private static final Duration CALM = Duration.ofSeconds(5);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final double MOST_LAG_MS = 1000;
    private static final double MOST_SLOWDOWN = 2;

    @Override
    public String name() {
        return "onsale";
    }

    @Override
    public void run(Run run) {
        if (run.machines().areSeveral() || !run.options().connect().isEmpty())
            throw new ClusterException(
                    "--expiry needs all processes on this machine, for its clock. Leave out --connect and --hosts.");
        Duration length = run.options().length().orElse(LENGTH);
        Duration whole = length.plus(shorter(length, TO_PLACE_THE_BURST)).plus(CALM.multipliedBy(3));
        OnSalePlan plan = run.options().plan().withDataBytes(dataBytes).lasting(whole);
        // A release is stored twice: with its hold, and when it is fired.
        run.requireDiskFor(1.5 * Mix.events(plan.rate(), plan.warmUp(), whole), plan.dataBytes());
        try (TestBed bed = TestBed.open(run, "the on-sale with expiries");
                KestrelClient client = bed.newClient(ApplicationServers.DEADLINE)) {
            measure(run, bed, client, plan, length);
        }
    }

    private void measure(Run run, TestBed bed, KestrelClient client, OnSalePlan plan, Duration length) {
        Profile profile = profiled ? new Profile(bed, run.keptFolder("profile")) : null;
        try (OnSale sale = OnSale.start(bed, plan, checks, office -> office.withHoldTime(HOLD_TIME))) {
            sale.warmUp();
            long fromMillis = System.currentTimeMillis();
            Phase steady = profile == null
                    ? sale.measureWithHotShow(length)
                    : profile.watch(sale.meter(), () -> sale.measureWithHotShow(length), run.report());

            Duration toPlace = shorter(length, TO_PLACE_THE_BURST);
            int holds = (int) Math.max(1, FULL_BURST * run.options().scale());
            var burst = new ExpiryBurst(
                    bed.idPrefix() + "burst",
                    holds,
                    System.currentTimeMillis()
                            + toPlace.plus(shorter(length, CALM)).toMillis());
            burst.place(client, bed.ledger(), plan, toPlace);
            Phase calm = sale.measure(Duration.ofMillis(Math.max(1, burst.dueMillis - System.currentTimeMillis())));
            bed.timeline().mark("burst");
            Phase rough = sale.measure(() -> Pacer.await(() -> burst.isOver(client), TIMEOUT));
            sale.stop();

            var audit = new ExpiryAudit(bed.ledger(), HOLD_TIME, burst, fromMillis);
            readOnceAllHaveEnded(bed, audit);
            run.report().audited(sale.stopAndAudit());

            double slowdown = Figures.timesAsLong(
                    rough.bystanders().p99Ms(), calm.bystanders().p99Ms());
            double perSecond = audit.lag.count() * 1e3 / (burst.dueMillis - fromMillis);
            double burstSeconds = (audit.burstEndMillis - burst.dueMillis) / 1e3;
            Figures.addLoad(run.report(), steady);
            Figures.addWaits(run.report(), steady.groups());
            Figures.noteFailures(run.report(), sale.meter());
            run.report()
                    .figure("checks", Figures.name(checks))
                    .figure("expiriesPerSecond", perSecond)
                    .figure("expiryLagP99Ms", audit.lag.p99Ms())
                    .figure("burstHolds", holds)
                    .figure("burstSeconds", burstSeconds)
                    .figure("slowdown", slowdown)
                    .target(Target.atLeast(
                            "committed appends and expiries a second",
                            steady.committedPerSecond() + perSecond,
                            plan.rate()))
                    .target(Target.atMost(
                            "calls with no answer",
                            (double) (steady.unanswered() + calm.unanswered() + rough.unanswered()),
                            0))
                    .target(Target.atMost("p99 of an expiry's lag", audit.lag.p99Ms(), MOST_LAG_MS))
                    .target(Target.atMost("slowdown of buyers in the burst", slowdown, MOST_SLOWDOWN))
                    .summary("%s expiries a second, with a lag of %s ms at the p99"
                            .formatted(Numbers.format(perSecond), Numbers.format(audit.lag.p99Ms())))
                    .summary("%s together took %s s; the buyers' p99 went from %s to %s ms"
                            .formatted(
                                    holds,
                                    Numbers.format(burstSeconds),
                                    Numbers.format(calm.bystanders().p99Ms()),
                                    Numbers.format(rough.bystanders().p99Ms())));
        }
    }

    private static void readOnceAllHaveEnded(TestBed bed, ExpiryAudit audit) {
        Pacer.sleep(HOLD_TIME);
        Pacer.await(
                () -> bed.status().details().get("followUps") instanceof Map<?, ?> totals
                        && totals.get("pending") instanceof Number pending
                        && pending.longValue() == 0,
                TIMEOUT);
        try (ClientRuntime runtime = ClientRuntime.start(1)) {
            var log = new NodeCopy(runtime, bed.addresses().getFirst(), bed.credentials());
            log.read(bed.ledger().start().value(), log.head(), audit);
        }
        audit.finish();
    }

    private static Duration shorter(Duration one, Duration other) {
        return one.compareTo(other) < 0 ? one : other;
    }
}
