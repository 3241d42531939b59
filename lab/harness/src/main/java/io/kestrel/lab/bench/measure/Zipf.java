package io.kestrel.lab.bench.measure;

import java.util.random.RandomGenerator;

/** Draws ranks from 0 to n - 1, rank r in proportion to 1 / (r + 1). */
public final class Zipf {
    private final double[] cumulative;

    /** For each of n equal parts of the range of draws, the first rank that it can give. It saves a search. */
    private final int[] firstRank;

    public Zipf(int n) {
        cumulative = new double[n];
        double sum = 0;
        for (int rank = 0; rank < n; rank++) {
            sum += 1.0 / (rank + 1);
            cumulative[rank] = sum;
        }
        firstRank = new int[n];
        for (int part = 0, rank = 0; part < n; part++) {
            while (cumulative[rank] < sum * part / n) rank++;
            firstRank[part] = rank;
        }
    }

    public int next(RandomGenerator random) {
        double share = random.nextDouble();
        int rank = firstRank[(int) (share * firstRank.length)];
        while (cumulative[rank] < share * cumulative[cumulative.length - 1]) rank++;
        return rank;
    }
}
