package io.kestrel.model;

import java.util.List;

/**
 * Asks the store for the first {@code count} free neighbours in one row, by pool, row and place in the row. The append's events
 * that are {@linkplain Event#perPicked per picked} are repeated for each of those tags.
 *
 * @param pools their names, best first
 */
public record Pick(List<String> pools, int count) {
    public Pick {
        pools = List.copyOf(pools);
    }

    public static Pick of(int count, String... pools) {
        return new Pick(List.of(pools), count);
    }
}
