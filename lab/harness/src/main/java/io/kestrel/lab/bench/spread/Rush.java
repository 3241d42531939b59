package io.kestrel.lab.bench.spread;

import io.kestrel.lab.bench.load.Payloads;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.plan.OnSalePlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Simple purchases, at a rate that can be changed from one moment to the next. */
final class Rush implements AutoCloseable {
    private static final int PACERS = 2;
    private static final int TOP_UPS_PER_SECOND = 1_000;
    private static final int REVIEWS_PER_SECOND = 10;
    private static final int SHOWS = 3_000;
    /** So many that buyers hardly ever meet. */
    private static final long SEATS = 1_000_000_000;

    private final Shop shop;
    private final Meter meter;
    private final Payloads payloads;
    private final SplittableRandom seeds;

    /** How many {@link #keepUnderWay} has found that the store takes. */
    private final AtomicInteger buyers = new AtomicInteger(Integer.MAX_VALUE);

    private final List<Pacer> pacers = new ArrayList<>();

    Rush(Shop shop, long seed) {
        this.shop = shop;
        meter = shop.meter();
        payloads = new Payloads(seed, OnSalePlan.FULL_DATA_BYTES);
        seeds = new SplittableRandom(seed);
    }

    /** From now on buyers arrive at this rate, whether or not earlier ones have been answered. */
    void offer(double perSecond) {
        close();
        for (int i = 0; i < PACERS; i++) {
            Pacer pacer = newPacer();
            pacer.repeat(_ -> perSecond / PACERS, intended -> buy(pacer.random(), intended));
        }
    }

    /**
     * From now on a buyer arrives whenever one leaves, which keeps the store busy. There are fewer while it refuses some,
     * since a buyer who is refused at once and replaced at once is overload too, and would lower the peak.
     */
    void keepUnderWay(int mostBuyers) {
        close();
        Pacer pacer = newPacer();
        buyers.accumulateAndGet(mostBuyers, Math::min);
        var unanswered = new AtomicLong(meter.unanswered());
        pacer.repeat(_ -> REVIEWS_PER_SECOND, _ -> {
            long now = meter.unanswered();
            double factor = now > unanswered.getAndSet(now) ? 0.9 : 1.03;
            buyers.set(Math.min(mostBuyers, (int) Math.ceil(buyers.get() * factor)));
        });
        pacer.repeat(_ -> TOP_UPS_PER_SECOND, intended -> {
            for (int room = buyers.get() - meter.inFlight(); room > 0; room--) buy(pacer.random(), intended);
        });
    }

    Phase measure(Duration length) {
        return meter.measure(() -> Pacer.sleep(length));
    }

    List<Phase> measureSlices(Duration slice, long count) {
        List<Phase> slices = new ArrayList<>();
        meter.endPhase();
        long start = System.nanoTime();
        for (int i = 1; i <= count; i++) {
            Pacer.sleepUntil(start + i * slice.toNanos());
            slices.add(meter.endPhase());
        }
        return slices;
    }

    private Pacer newPacer() {
        pacers.add(new Pacer("bench-pacer-" + pacers.size(), seeds.split()));
        return pacers.getLast();
    }

    private void buy(SplittableRandom random, long intendedNanos) {
        long seat = random.nextLong(SEATS);
        shop.buy(
                new Purchase(seat, random.nextLong(SEATS), (int) (seat % SHOWS), payloads.next(random)), intendedNanos);
    }

    /** Stops the arrivals. They can be started again. */
    @Override
    public void close() {
        pacers.forEach(Pacer::close);
        pacers.clear();
    }
}
