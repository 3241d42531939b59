package io.kestrel.client.decision;

import io.kestrel.model.Query;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Lets a crowd onto one large limit a few at a time. Its members do not conflict while there is room, but nobody knows
 * how many other clients have a crowd too. So the gate opens narrow, in {@link Waves}, and then doubles with each round of
 * sales: the work wasted when the limit runs out is at most about as much as was useful, and other calls never queue behind
 * a whole crowd.
 */
final class Gate {
    private static final int FIRST_WIDTH = 4;
    private static final int FIRST_WAVE = 6;
    private static final long REMEMBER_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The first buyer waits this long, to see whether a crowd is behind it. */
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    final Query limited;
    final Queue<Pending<?>> waiting = new ArrayDeque<>();

    private final Rests rests;
    private final BiConsumer<Gate, Pending<?>> start;
    private final Waves waves = new Waves(FIRST_WAVE);
    private int width = FIRST_WIDTH;
    private int inside;
    private boolean looked;
    private boolean resting;
    private boolean usedUp;
    private long usedUpAtNanos;

    Gate(Query limited, Rests rests, BiConsumer<Gate, Pending<?>> start) {
        this.limited = limited;
        this.rests = rests;
        this.start = start;
    }

    /** The last word was "used up", so the next will probably be too, and that takes a fresh read which all can share. */
    boolean expectsNo() {
        return usedUp;
    }

    void arrive(Pending<?> call) {
        call.gate = this;
        waiting.add(call);
        open();
    }

    void left(Pending<?> call) {
        inside--;
        if (call.wasAccepted()) {
            usedUp = false;
            if (!waiting.isEmpty()) width++;
        } else if (call.foundItsLimitUsedUp()) {
            usedUp = true;
            usedUpAtNanos = System.nanoTime();
            width = FIRST_WIDTH;
        }
        open();
    }

    boolean isIdle(long nowNanos) {
        return inside == 0 && waiting.isEmpty() && (!usedUp || nowNanos - usedUpAtNanos > REMEMBER_NANOS);
    }

    private void open() {
        if (usedUp) admit(Integer.MAX_VALUE);
        if (usedUp || resting) return;

        int waitingNow = waiting.size();
        // A gate that sales have widened already is past its start, and must not be narrowed for a hiccup.
        boolean starting = waves.haveBegun() || width < Waves.CROWD;
        if (starting && waves.applyTo(waitingNow)) rest(waves.restNanos(), this::wave);
        else if (looked) admit(width);
        else rest(LOOK_NANOS, () -> looked = waiting.size() - waitingNow < 2);
    }

    private void wave() {
        looked = true;
        width = waves.next();
        admit(width);
    }

    private void rest(long nanos, Runnable then) {
        resting = true;
        rests.after(nanos, () -> {
            resting = false;
            then.run();
            open();
        });
    }

    private void admit(int mostInside) {
        while (inside < mostInside && !waiting.isEmpty()) {
            inside++;
            start.accept(this, waiting.remove());
        }
    }
}
