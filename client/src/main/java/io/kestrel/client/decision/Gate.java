package io.kestrel.client.decision;

import io.kestrel.model.Query;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a crowd onto one large limit a few at a time. Its members do not conflict while there is room, but nobody knows
 * how many other clients have a crowd too. So the gate opens narrow and doubles with each round of sales: the work wasted
 * when the limit runs out is then at most about as much as was useful, and other calls never queue behind a whole crowd.
 */
final class Gate {
    private static final int FIRST_WIDTH = 4;
    private static final long REMEMBER_NANOS = TimeUnit.SECONDS.toNanos(1);

    final Query limited;
    final Queue<Pending<?>> waiting = new ArrayDeque<>();
    private int width = FIRST_WIDTH;
    private int inside;
    private boolean usedUp;
    private long usedUpAtNanos;

    Gate(Query limited) {
        this.limited = limited;
    }

    /** The last word was "used up", so the next will probably be too, and that takes a fresh read which all can share. */
    boolean expectsNo() {
        return usedUp;
    }

    /** The next that may start, if any. */
    @Nullable
    Pending<?> admit() {
        if (waiting.isEmpty() || (inside >= width && !usedUp)) return null;
        inside++;
        return waiting.remove();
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
    }

    boolean isIdle(long nowNanos) {
        return inside == 0 && waiting.isEmpty() && (!usedUp || nowNanos - usedUpAtNanos > REMEMBER_NANOS);
    }
}
