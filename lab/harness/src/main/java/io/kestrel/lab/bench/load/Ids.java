package io.kestrel.lab.bench.load;

import io.kestrel.lab.bench.plan.OnSalePlan;
import java.util.function.IntFunction;

/**
 * What an on-sale calls things.
 *
 * @param prefix starts the id of every show, bot and code
 * @param fans gives the id of the first fan, the second and so on
 */
public record Ids(String prefix, IntFunction<String> fans) {
    static Ids startingWith(String prefix) {
        return new Ids(prefix, number -> prefix + number);
    }

    /** A show's id, by its rank in demand. */
    public String show(int rank) {
        return prefix + rank;
    }

    /** The most seats that the show of this rank has, whatever the seed. They are numbered from 0. */
    public static int mostSeats(OnSalePlan plan, int rank) {
        return Catalogue.seats(plan, rank, bound -> bound - 1);
    }
}
