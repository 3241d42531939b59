package io.kestrel.lab.bench.storm;

import io.kestrel.lab.bench.load.ApplicationServers;
import io.kestrel.lab.bench.load.Cohort;
import io.kestrel.lab.bench.load.MeteredClient;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.model.Position;
import io.kestrel.tickets.Booking;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/** Buyers of a crowd who give their use of the code back, earliest first, as when their cards are declined. */
final class Returns implements MeteredClient.Receipt {
    static final Duration LENGTH = Duration.ofSeconds(6);

    private final Queue<Booking> sales = new ConcurrentLinkedQueue<>();
    private final LongAdder returned = new LongAdder();
    private final Cohort cohort;
    private final double perSecond;

    /** Returns that fell due while there was no sale to give back. They are made up for. Only the pacer uses it. */
    private int owed;

    Returns(String promo, double perSecond) {
        cohort = Cohort.crowdWith(promo);
        this.perSecond = perSecond;
    }

    void sold(Booking sale) {
        if (perSecond > 0) sales.add(sale);
    }

    /** From now on, for {@link #LENGTH}. */
    void start(Pacer pacer, ApplicationServers servers) {
        if (perSecond == 0) return;
        long endNanos = System.nanoTime() + LENGTH.toNanos();
        pacer.repeat(_ -> perSecond, intended -> {
            if (intended - endNanos > 0) return;
            for (owed++; owed > 0 && !sales.isEmpty(); owed--) {
                servers.any(pacer.random()).refund(sales.remove(), intended, this);
            }
        });
    }

    @Override
    public Cohort cohort() {
        return cohort;
    }

    @Override
    public void committed(Position last) {
        returned.increment();
    }

    boolean any() {
        return perSecond > 0;
    }

    long returned() {
        return returned.sum();
    }
}
