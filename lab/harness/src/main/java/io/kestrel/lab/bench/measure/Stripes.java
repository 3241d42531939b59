package io.kestrel.lab.bench.measure;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A histogram of microseconds, in copies that are made on demand, so that busy threads seldom write to the same one. */
final class Stripes {
    static final long LONGEST_MICROS = TimeUnit.HOURS.toMicros(1);

    private static final int COUNT = 32;

    private final AtomicReferenceArray<AtomicHistogram> stripes = new AtomicReferenceArray<>(COUNT);
    private final int digits;

    Stripes(int digits) {
        this.digits = digits;
    }

    void add(long waitNanos, int calls) {
        mine().recordValueWithCount(Math.clamp(waitNanos / 1000, 0, LONGEST_MICROS), calls);
    }

    void add(Histogram others) {
        mine().add(others);
    }

    long count() {
        long count = 0;
        for (int index = 0; index < COUNT; index++) {
            if (stripes.get(index) instanceof Histogram stripe) count += stripe.getTotalCount();
        }
        return count;
    }

    Histogram merged() {
        return merge(stripes::get);
    }

    /**
     * Starts again with none. A thread may still be writing to one. It also keeps the making of copies in use, which the
     * compiler would otherwise leave out until the crowd's first wait needed it.
     */
    Histogram take() {
        return merge(index -> stripes.getAndSet(index, null));
    }

    private AtomicHistogram mine() {
        int index = (int) (Thread.currentThread().threadId() % COUNT);
        AtomicHistogram own = stripes.get(index);
        if (own != null) return own;
        var made = new AtomicHistogram(LONGEST_MICROS, digits);
        AtomicHistogram rival = stripes.compareAndExchange(index, null, made);
        return rival == null ? made : rival;
    }

    private Histogram merge(IntFunction<@Nullable Histogram> stripeAt) {
        var all = new Histogram(LONGEST_MICROS, digits);
        for (int index = 0; index < COUNT; index++) {
            if (stripeAt.apply(index) instanceof Histogram stripe) all.add(stripe);
        }
        return all;
    }
}
