package io.kestrel.lab.bench.measure;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws ranks from 0 to n - 1, rank r in proportion to 1 / (r + 1). */
public final class Zipf {
    private final double[] cumulative;

    public Zipf(int n) {
        cumulative = new double[n];
        double sum = 0;
        for (int rank = 0; rank < n; rank++) {
            sum += 1.0 / (rank + 1);
            cumulative[rank] = sum;
        }
    }

    public int next(RandomGenerator random) {
        int found = Arrays.binarySearch(cumulative, random.nextDouble(cumulative[cumulative.length - 1]));
        return found < 0 ? -found - 1 : found;
    }
}
