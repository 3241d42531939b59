package io.kestrel.lab.bench.storm;

/** How a crowd goes about buying. */
public enum Manner {
    /** Through {@code decide}, with the code as a limit. */
    LIMIT,
    /** Through {@code decide}, with plain conditions only. */
    PLAIN,
    /** Each buyer alone, with plain conditions, retrying at once. */
    NAIVE
}
