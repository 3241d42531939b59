package io.kestrel.lab.bench.load;

import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.PhaseExtract;
import io.kestrel.lab.bench.measure.WarmUp;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.plan.Share;
import io.kestrel.tickets.BoxOffice;
import io.kestrel.tickets.Checks;
import io.kestrel.tickets.Rules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A running on-sale. The caller sets its course, one phase after another:
 *
 * <pre>{@code
 * try (OnSale sale = OnSale.start(bed, plan)) {
 *     sale.warmUp();
 *     Phase calm = sale.measure(Duration.ofSeconds(10));
 *     Phase rough = sale.measure(() -> { cluster.leader().kill(); Pacer.sleep(Duration.ofSeconds(10)); });
 *     List<String> violations = sale.stopAndAudit();   // only now are the phases' waits complete
 * }
 * }</pre>
 *
 * On several {@link Machines}, each drives its share and takes the same course. Once they stop, each has the phases of all.
 */
public final class OnSale implements AutoCloseable {
    /** Arrivals are random, so aiming at the rate itself would miss it in every second run. */
    private static final double HEADROOM = 1.005;

    private static final int LONGEST_BACKLOG_SECONDS = 5;
    private static final Duration TIMEOUT = ApplicationServers.DEADLINE.plusSeconds(10);

    private final TestBed bed;
    private final OnSalePlan plan;
    private final Machines machines;
    private final Share share;
    private final Rules rules;
    private final SplittableRandom random;
    /** The last is the measured one. If there are two, the first serves the warm-up. */
    private final List<Catalogue> catalogues;

    private final Meter meter;
    private final ApplicationServers servers;
    private final Subscribers subscribers;
    private final List<Shoppers> shoppers = new ArrayList<>();
    private final List<Phase> phases = new ArrayList<>();
    private final long startNanos;
    private volatile Catalogue catalogue;
    private volatile double rate;
    private int hotShows;
    private boolean stopped;

    record Findings(List<PhaseExtract> phases, Map<String, Long> failures) {}

    private OnSale(
            TestBed bed,
            OnSalePlan plan,
            Checks checks,
            @Nullable Supplier<String> keys,
            List<Ids> ids,
            UnaryOperator<BoxOffice> office) {
        this.bed = bed;
        this.plan = plan;
        rate = plan.rate();
        machines = bed.machines();
        share = machines.shareOfLoad();
        long ownSeed = plan.seed() + ((long) share.index() << Integer.SIZE);
        rules = plan.rules();
        if (checks == Checks.RULES) bed.setRules(rules);
        random = new SplittableRandom(ownSeed);
        catalogues = ids.stream().map(each -> new Catalogue(plan, each, share)).toList();
        catalogue = catalogues.getFirst();
        int mostInFlight = (int) (plan.rate() * LONGEST_BACKLOG_SECONDS + plan.crowd()) / share.count() + 10_000;
        meter = new Meter(bed.timeline(), bed.processes(), mostInFlight);
        servers = new ApplicationServers(
                bed,
                share.of(plan.servers()),
                rules,
                client -> office.apply(new BoxOffice(client, rules, checks, keys)),
                meter);
        subscribers = new Subscribers(plan, catalogues, servers.clients(), meter, bed);
        var payloads = new Payloads(ownSeed, plan.dataBytes());
        for (ScheduledExecutorService loop : servers.loops()) {
            shoppers.add(new Shoppers(Pacer.on(loop, random.split()), () -> catalogue, payloads, servers));
        }
        // Every ledger has its start before the first append.
        machines.waitForAll();
        startNanos = System.nanoTime();
    }

    /** Returns with the load running. */
    public static OnSale start(TestBed bed, OnSalePlan plan) {
        return start(bed, plan, Checks.CONDITIONS);
    }

    public static OnSale start(TestBed bed, OnSalePlan plan, Checks checks) {
        return start(bed, plan, checks, UnaryOperator.identity());
    }

    /** @param office changes each server's */
    public static OnSale start(TestBed bed, OnSalePlan plan, Checks checks, UnaryOperator<BoxOffice> office) {
        return start(new OnSale(bed, plan, checks, null, List.of(Ids.startingWith(bed.idPrefix())), office));
    }

    /**
     * Every append has one of the {@link RandomKeys}. The warm-up has fans and shows of its own, so that the store has seen
     * none of the measured ones when {@link #measureWithHotShow} turns to them.
     */
    public static OnSale startCold(TestBed bed, OnSalePlan plan, Ids ofWarmUp, Ids measured) {
        return start(new OnSale(
                bed, plan, Checks.CONDITIONS, RandomKeys::next, List.of(ofWarmUp, measured), UnaryOperator.identity()));
    }

    private static OnSale start(OnSale sale) {
        for (Shoppers some : sale.shoppers) some.start(nanos -> sale.rateAt(nanos) / sale.shoppers.size());
        return sale;
    }

    public Meter meter() {
        return meter;
    }

    public ApplicationServers servers() {
        return servers;
    }

    /** Returns when the plan's warm-up is over. */
    public void warmUp() {
        WarmUp.rehearseUntil(meter, startNanos + plan.warmUp().toNanos());
        bed.timeline().mark("warm");
    }

    /** From now on, in place of the plan's rate. */
    public void offer(double perSecond) {
        rate = perSecond;
    }

    public Phase measure(Duration time) {
        return measure(() -> Pacer.sleep(time));
    }

    /** Half way, the crowd arrives within a second. */
    public Phase measureWithHotShow(Duration time) {
        machines.waitForAll();
        Phase phase = meter.measureCosts(() -> {
            long end = System.nanoTime() + time.toNanos();
            catalogue = catalogues.getLast();
            Pacer.sleep(time.dividedBy(2));
            openHotShow(Duration.ofSeconds(1));
            Pacer.sleepUntil(end);
        });
        phases.add(phase);
        return phase;
    }

    /** The phase lasts as long as {@code course} runs. */
    public Phase measure(Runnable course) {
        machines.waitForAll();
        Phase phase = meter.measure(course);
        phases.add(phase);
        return phase;
    }

    /**
     * Sends the plan's crowd to a new stadium with a new code, arriving at random within {@code window}. Returns at
     * once.
     */
    public void openHotShow(Duration window) {
        int buyers = share.of(plan.crowd());
        bed.timeline().mark("hot show");
        String name = catalogue.id("hot" + hotShows++);
        var stadium = new Show(name, plan.crowd() * 6 / 5, share);
        // A little ahead, so that the time it takes to schedule the buyers is not counted as their wait.
        long opening = System.nanoTime() + Duration.ofMillis(100).toNanos();
        meter.rush(opening, opening + window.plusSeconds(1).toNanos());
        long[] arrivals = LongStream.generate(() -> opening + random.nextLong(window.toNanos() + 1))
                .limit(buyers)
                .toArray();
        int parts = shoppers.size();
        for (int part = 0; part < parts; part++) {
            shoppers.get(part)
                    .joinCrowd(
                            Arrays.copyOfRange(arrivals, buyers * part / parts, buyers * (part + 1) / parts),
                            stadium,
                            Cohort.crowdWith(name));
        }
    }

    /** Stops the arrivals and waits for the answers. */
    public void stop() {
        if (stopped) return;
        stopped = true;
        shoppers.forEach(Shoppers::close);
        meter.awaitIdle(TIMEOUT);
        for (Phase phase : phases) meter.awaitAnswers(phase, Duration.ZERO);
        if (machines.areSeveral()) mergePhases();
    }

    /** Stops, audits the log on every node that is up, and returns the violations. */
    public List<String> stopAndAudit() {
        stop();
        return bed.audit(rules);
    }

    @Override
    public void close() {
        shoppers.forEach(Shoppers::close);
        subscribers.close();
        servers.close();
    }

    private void mergePhases() {
        int own = machines.own();
        long toFirstNanos = machines.compareClocks().toFirstNanos();
        List<PhaseExtract> extracts = phases.stream()
                .map(phase -> PhaseExtract.of(phase, own, !share.isEmpty(), toFirstNanos))
                .toList();
        List<Findings> all = machines.fromAll(new Findings(extracts, meter.failures()), Findings.class);
        for (int i = 0; i < phases.size(); i++) {
            int number = i;
            PhaseExtract.merge(
                    phases.get(i),
                    all.stream().map(one -> one.phases.get(number)).toList(),
                    own,
                    toFirstNanos);
        }
        for (int machine = 0; machine < all.size(); machine++) {
            if (machine != own) meter.addFailures(all.get(machine).failures);
        }
    }

    private double rateAt(long nanos) {
        return rate / share.count() * HEADROOM * WarmUp.share(nanos - startNanos, plan.warmUp());
    }
}
