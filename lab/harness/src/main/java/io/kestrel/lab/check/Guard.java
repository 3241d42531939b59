package io.kestrel.lab.check;

/** A clause of a condition: at most {@code tolerate} matches may lie after position {@code after}. */
public record Guard(Filter filter, long after, long tolerate) {}
