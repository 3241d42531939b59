package io.kestrel.node.work;

/** Runs the turns of one {@link Loop.Turn}, one after the other. */
public interface Runner extends AutoCloseable {
    void start();

    /** There is work. At least one more turn will begin after this call. */
    void signal();

    /** Like {@link #signal()}, but also cuts a rest short. */
    void wake();

    /** The processor time that its turns have had. */
    long cpuNanos();

    /** Waits for the turn in progress, unless a dead disk holds it up. */
    @Override
    void close();
}
