package io.kestrel.lab.bench;

/** One benchmark. */
public interface Scenario {
    String name();

    /** Leaves its figures, its targets and the result of its audit in {@link Run#report}. */
    void run(Run run);
}
