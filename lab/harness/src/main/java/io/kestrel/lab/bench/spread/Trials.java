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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongToDoubleFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tries one rate after another, each on a new and empty store, so that no trial pays for those before it. Every store is
 * measured by this same code. */
final class Trials implements RateSearch.Trial {
    static final double P99_LIMIT_MS = 50;
    private static final Duration SHORT_TRIAL = Duration.ofSeconds(3);
    private static final Duration LEAD_IN = Duration.ofMillis(500);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(45);
    private static final double PURCHASES_PER_PACER = 60_000;
    private static final int SHOWS = 3_000;
    private static final long FIRST_SEATS = 2_000_000;
    /** Seats grow with the rate, so that at most about one in this many is sold. */
    private static final int SEATS_PER_PURCHASE = 25;

    private final Run run;
    private final Supplier<Shop> newShop;
    private final Duration warmUp;
    private final List<String> violations = new ArrayList<>();
    private final Duration fullLength;
    private final SplittableRandom seeds;
    private final Payloads payloads;
    private final Zipf demand = new Zipf(SHOWS);

    private boolean shortOfDisk;
    private @Nullable Phase latest;

    Trials(Run run, Supplier<Shop> newShop, Duration warmUp, Duration fullLength) {
        this.run = run;
        this.newShop = newShop;
        this.warmUp = warmUp;
        this.fullLength = fullLength;
        seeds = new SplittableRandom(run.options().seed());
        payloads = new Payloads(run.options().seed(), OnSalePlan.FULL_DATA_BYTES);
    }

    @Override
    public boolean passes(double rate, boolean full) {
        Duration length = full ? fullLength : Collections.min(List.of(SHORT_TRIAL, fullLength));
        // A short trial is pointless unless a long one could follow it.
        if (!run.hasDiskFor(rate * (fullLength.toSeconds() + warmUp.toSeconds()), OnSalePlan.FULL_DATA_BYTES)) {
            if (!shortOfDisk) run.report().note("The disk was too full to try " + Numbers.format(rate) + " a second.");
            shortOfDisk = true;
            return false;
        }
        // The stock is that of a long trial, so that a short one meets the same rivalry.
        long seats =
                Math.max(FIRST_SEATS, Math.round(rate * warmUp.plus(fullLength).toSeconds() * SEATS_PER_PURCHASE));
        Phase phase;
        try (Shop shop = newShop.get()) {
            long start = System.nanoTime();
            offer(shop, seats, rate, nanos -> WarmUp.share(nanos - start, warmUp), warmUp);
            phase = offer(shop, seats, rate, nanos -> 1, length);
            violations.addAll(shop.audit());
        }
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

    /** Of every trial's audit. */
    List<String> violations() {
        return violations;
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

    private List<Pacer> pacersFor(Shop shop, double rate) {
        if (!shop.loops().isEmpty())
            return shop.loops().stream()
                    .map(loop -> Pacer.on(loop, seeds.split()))
                    .toList();
        return IntStream.range(0, (int) Math.ceil(rate / PURCHASES_PER_PACER))
                .mapToObj(i -> new Pacer("bench-pacer-" + i, seeds.split()))
                .toList();
    }

    private Phase offer(Shop shop, long seats, double rate, LongToDoubleFunction shareAt, Duration length) {
        List<Pacer> pacers = pacersFor(shop, rate);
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
        meter.awaitIdle(TIMEOUT);
        meter.awaitAnswers(phase, Duration.ZERO);
        return phase;
    }
}
