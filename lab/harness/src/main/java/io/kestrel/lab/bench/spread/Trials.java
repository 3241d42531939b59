package io.kestrel.lab.bench.spread;

import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.load.Payloads;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.measure.WarmUp;
import io.kestrel.lab.bench.measure.Zipf;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.report.Numbers;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Offers one shop purchases at one rate after another. Every store is measured by this same code. */
final class Trials implements RateSearch.Trial {
    static final double P99_LIMIT_MS = 50;
    private static final Duration SHORT_TRIAL = Duration.ofSeconds(3);
    private static final Duration LEAD_IN = Duration.ofMillis(500);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(45);
    private static final double PURCHASES_PER_PACER = 60_000;
    private static final int SHOWS = 3_000;
    private static final long FIRST_SEATS = 2_000_000;
    /** Seats grow with the run, so that at most about one in this many is sold. */
    private static final int SEATS_PER_PURCHASE = 25;

    private final Run run;
    private final Shop shop;
    private final Duration fullLength;
    private final SplittableRandom seeds;
    private final Payloads payloads;
    private final Zipf demand = new Zipf(SHOWS);
    private double offered;
    private boolean shortOfDisk;
    private @Nullable Phase latest;

    Trials(Run run, Shop shop, Duration fullLength) {
        this.run = run;
        this.shop = shop;
        this.fullLength = fullLength;
        seeds = new SplittableRandom(run.options().seed());
        payloads = new Payloads(run.options().seed(), OnSalePlan.FULL_DATA_BYTES);
    }

    void warmUp(double rate, Duration time) {
        long start = System.nanoTime();
        offer(rate, nanos -> WarmUp.share(nanos - start, time), time);
    }

    @Override
    public boolean passes(double rate, boolean full) {
        Duration length = full ? fullLength : Collections.min(List.of(SHORT_TRIAL, fullLength));
        // A short trial is pointless unless a long one could follow it.
        if (!run.hasDiskFor(rate * (fullLength.toSeconds() + 10), OnSalePlan.FULL_DATA_BYTES)) {
            if (!shortOfDisk) run.report().note("The disk was too full to try " + Numbers.format(rate) + " a second.");
            shortOfDisk = true;
            return false;
        }
        Phase phase = offer(rate, nanos -> 1, length);
        double p99 = phase.bystanders().p99Ms();
        boolean whole = phase.seconds() >= length.toNanos() / 1e9;
        boolean passed = whole && p99 < P99_LIMIT_MS;
        run.say("%s a second offered for %.0f s: %s committed, p99 %s ms, %s"
                .formatted(
                        Numbers.format(rate),
                        phase.seconds(),
                        Numbers.format(phase.committedPerSecond()),
                        Numbers.format(p99),
                        passed ? "passed" : "failed"));
        latest = phase;
        return passed;
    }

    @Nullable
    Phase latest() {
        return latest;
    }

    private Purchase purchase(long seats, RandomGenerator random) {
        long seat = random.nextLong(seats);
        // Drawn with the seat as the seed, because a seat always belongs to the same show.
        int show = demand.next(new SplittableRandom(seat));
        return new Purchase(seat, random.nextLong(2 * seats), show, payloads.next(random));
    }

    private List<Pacer> pacersFor(double rate) {
        if (!shop.loops().isEmpty())
            return shop.loops().stream()
                    .map(loop -> Pacer.on(loop, seeds.split()))
                    .toList();
        return IntStream.range(0, (int) Math.ceil(rate / PURCHASES_PER_PACER))
                .mapToObj(i -> new Pacer("bench-pacer-" + i, seeds.split()))
                .toList();
    }

    private Phase offer(double rate, LongToDoubleFunction shareAt, Duration length) {
        offered += rate * length.toNanos() / 1e9;
        long seats = Math.max(FIRST_SEATS, Math.round(offered * SEATS_PER_PURCHASE));
        List<Pacer> pacers = pacersFor(rate);
        for (Pacer pacer : pacers) {
            pacer.repeat(
                    nanos -> rate * shareAt.applyAsDouble(nanos) / pacers.size(),
                    intended -> shop.buy(purchase(seats, pacer.random()), intended));
        }
        Meter meter = shop.meter();
        Pacer.sleep(LEAD_IN);
        // With a whole second's purchases waiting, begun or not, the trial is cut short and has failed.
        Phase phase = meter.measureCosts(() -> Pacer.await(
                () -> meter.inFlight() > rate + 100 || pacers.stream().anyMatch(pacer -> pacer.isLateBy(LONGEST_WAIT)),
                length));
        pacers.forEach(Pacer::close);
        meter.awaitIdle(PATIENCE);
        meter.awaitAnswers(phase, Duration.ZERO);
        return phase;
    }
}
