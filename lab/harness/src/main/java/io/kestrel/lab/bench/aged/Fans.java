package io.kestrel.lab.bench.aged;

import io.kestrel.lab.bench.load.Ids;
import io.kestrel.lab.bench.plan.OnSalePlan;
import java.util.HexFormat;
import java.util.SplittableRandom;

/**
 * Everyone who has ever bought. Ids look random, but rise with a fan's number, so the index can be written in order. The
 * on-sale's fans are spread evenly among the rest, and the warm-up's lie half way between them.
 *
 * @param active how many of them come to one on-sale
 */
record Fans(long count, int active) {
    private static final int ID_DIGITS = 12;

    static Fans of(AgedModel model, OnSalePlan plan) {
        return new Fans(Math.max(model.fans(), 2L * plan.fans()), plan.fans());
    }

    String id(long number) {
        long room = (1L << (4 * ID_DIGITS)) / count;
        return HexFormat.of().toHexDigits(number * room + new SplittableRandom(number).nextLong(room), ID_DIGITS);
    }

    Ids ofOnSale() {
        return new Ids("", fan -> id(fan * count / active));
    }

    Ids ofWarmUp() {
        return new Ids("w", fan -> id((2L * fan + 1) * count / (2L * active)));
    }
}
