package io.kestrel.lab.bench.measure;

/**
 * Whose call it is. The driver tells them apart by index and never by a branch: the compiler leaves out a branch that was
 * never taken, so the crowd's first buyer would have the driver's hottest code thrown away, at the store's expense.
 */
public enum Audience {
    BYSTANDER,
    BYSTANDER_IN_RUSH,
    CROWD
}
