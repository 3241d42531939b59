package io.kestrel.lab.bench.report;

/** A figure beside the bound it should keep. A figure that could not be measured is NaN, and meets nothing. */
public record Target(String name, double measured, boolean upper, double bound) {
    public static Target atMost(String name, double measured, double bound) {
        return new Target(name, measured, true, bound);
    }

    public static Target atLeast(String name, double measured, double bound) {
        return new Target(name, measured, false, bound);
    }

    public boolean met() {
        return upper ? measured <= bound : measured >= bound;
    }

    boolean missed() {
        return !met() && !Double.isNaN(measured);
    }

    String verdict() {
        if (Double.isNaN(measured)) return "not measured";
        return met() ? "met" : "MISSED";
    }

    String wanted() {
        return (upper ? "at most " : "at least ") + Numbers.format(bound);
    }
}
