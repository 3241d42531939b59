package io.kestrel.lab.bench.onsale;

import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.Mix;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.tickets.Checks;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;

/**
 * The most appends a second that the on-sale commits, which an overload is held against. It has a cluster of its own: one
 * that has collapsed would show a low rate, and so flatter its own share.
 */
final class BestRate {
    private static final double RISE = 1.15;
    private static final double CARRIED = 0.95;
    /** One may be a stall of the machine. */
    private static final int MOST_MISSES_IN_A_ROW = 2;

    private static final Duration LONGEST_STEP = Duration.ofSeconds(5);

    private BestRate() {}

    /** Together. It warms up at the usual rate, and then offers more and more, up to that of {@code overload}. */
    static double measure(Run run, OnSalePlan overload, Checks checks, Duration length) {
        double usual = OnSalePlan.FULL_RATE * run.options().scale();
        Duration step = Collections.min(List.of(length, LONGEST_STEP));
        double[] rates = rates(usual, overload.rate());
        run.requireDiskFor(
                Mix.events(usual, overload.warmUp(), Duration.ZERO)
                        + Mix.events(DoubleStream.of(rates).sum(), Duration.ZERO, step),
                overload.dataBytes());
        try (TestBed bed = TestBed.open(run, "the best rate");
                OnSale sale = OnSale.start(bed, overload.withRate(usual), checks)) {
            sale.warmUp();
            double best = climb(rates, offered -> {
                sale.offer(offered);
                // Releases and payments follow their holds by up to a second and a half.
                Pacer.sleep(step.multipliedBy(2).dividedBy(5));
                double own = sale.measure(step.multipliedBy(3).dividedBy(5)).committedPerSecond();
                double all = run.machines().fromAll(own, Double.class).stream().reduce(0.0, Double::sum);
                run.say("Of " + Numbers.format(offered) + " a second, " + Numbers.format(all) + " committed");
                return all;
            });
            run.report().audited(sale.stopAndAudit());
            return best;
        }
    }

    static double[] rates(double lowest, double highest) {
        return DoubleStream.iterate(lowest, rate -> rate <= highest, rate -> rate * RISE)
                .toArray();
    }

    /** @param committed offers a rate, and returns the one that committed */
    static double climb(double[] rates, DoubleUnaryOperator committed) {
        double best = 0;
        for (int step = 0, misses = 0; step < rates.length && misses < MOST_MISSES_IN_A_ROW; step++) {
            double reached = committed.applyAsDouble(rates[step]);
            best = Math.max(best, reached);
            misses = reached < CARRIED * rates[step] ? misses + 1 : 0;
        }
        return best;
    }
}
