package io.kestrel.lab.bench.load;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** What the committed appends of an on-sale consist of. */
public final class Mix {
    static final double HOLDS = 0.45;
    static final double RELEASES = 0.35;
    static final double PAYMENTS = 0.08;
    static final double REFUNDS = 0.02;
    static final double ACTIVITY = 0.10;

    public static final double EVENTS_PER_APPEND = 1.7;

    private Mix() {}

    /** About how many events a run writes. Its warm-up runs at two thirds of the rate on average. */
    public static double events(double rate, Duration warmUp, Duration length) {
        return rate * EVENTS_PER_APPEND * (warmUp.toSeconds() * 2.0 / 3 + length.toSeconds());
    }

    /** The number of events in any one append. */
    public static int eventsInAppend(RandomGenerator random) {
        return random.nextDouble() < ACTIVITY ? 1 : seatsInOrder(random);
    }

    static int seatsInOrder(RandomGenerator random) {
        double draw = random.nextDouble();
        if (draw < 0.60) return 1;
        return draw < 0.85 ? 2 : random.nextInt(3, 7);
    }
}
