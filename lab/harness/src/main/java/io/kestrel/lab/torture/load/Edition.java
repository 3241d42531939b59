package io.kestrel.lab.torture.load;

/**
 * Which faults and calls a run draws from. A seed means the same only within one edition, so an edition that has
 * recorded seeds never changes: what is new goes into the latest, and takes no draw from the dice in an earlier one.
 */
public enum Edition {
    /** As the first release ran. */
    V1,
    /** With limits, rules, closed keys and the seal. */
    V2,
    /** With files that are copied, archived and compressed. */
    V3,
    /** With threads that stall alone. */
    V4,
    /** With disks and reads that hang, and a leader that cannot be called. */
    V5,
    /** With fronts that lag, stall, die or hold a wrong index. */
    V6,
    /** With amounts, deadlines, follow-ups and consumers. */
    V7;

    public static final Edition LATEST = V7;

    public static final Edition DEFAULT = V5;

    public boolean includes(Edition other) {
        return compareTo(other) >= 0;
    }
}
