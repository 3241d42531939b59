package io.kestrel.lab.cli.simulation;

import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Runner;

/** A {@link Loop} with no thread. As there, a signal does not cut a rest short. */
final class SeededLoop implements Runner {
    private enum State {
        NEW,
        DUE,
        IN_A_TURN,
        RESTING,
        LISTENING,
        CLOSED
    }

    private final SeededProcess process;
    private final String thread;
    private final Loop.Turn turn;
    private State state = State.NEW;
    private boolean isSignalled;
    private boolean isWoken;
    private long latestPlan;

    SeededLoop(SeededProcess process, String thread, Loop.Turn turn) {
        this.process = process;
        this.thread = thread;
        this.turn = turn;
    }

    @Override
    public void start() {
        plan(0);
    }

    @Override
    public void signal() {
        process.mayBePreempted();
        isSignalled = true;
        if (state == State.LISTENING) plan(0);
    }

    @Override
    public void wake() {
        process.mayBePreempted();
        isWoken = true;
        if (state == State.LISTENING || state == State.RESTING) plan(0);
    }

    private void plan(long restNanos) {
        state = restNanos == 0 ? State.DUE : State.RESTING;
        long own = ++latestPlan;
        process.run(thread, restNanos, () -> {
            if (own == latestPlan && state != State.CLOSED) takeTurn();
        });
    }

    private void takeTurn() {
        state = State.IN_A_TURN;
        isSignalled = false;
        isWoken = false;
        long restNanos = turn.run();
        if (state == State.CLOSED) return;
        if (isWoken || (restNanos == Loop.UNTIL_SIGNALLED && isSignalled)) plan(0);
        else if (restNanos == Loop.UNTIL_SIGNALLED) state = State.LISTENING;
        else plan(Math.max(0, restNanos));
    }

    @Override
    public long cpuNanos() {
        return 0;
    }

    @Override
    public void close() {
        state = State.CLOSED;
    }
}
