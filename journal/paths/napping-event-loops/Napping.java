package io.kestrel.protocol.loop;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a busy event loop nap and then poll, instead of being woken for every message. Waking a thread costs the sender
 * about as much as the message does, and hundreds of connections each bring one small message at a time. A loop that
 * finds too little after its naps goes back to waiting, so a quiet one adds no delay.
 */
public final class Napping implements SelectStrategy {
    private static final long NAP_NANOS = 1000L * Integer.getInteger("kestrel.napMicros", 250);
    private static final int WAITS_JUDGED = 128;
    private static final int NAPS_JUDGED = 16;

    /** With fewer connections ready after each nap, it saves less than its own timer costs. */
    private static final int LEAST_READY = 2;

    private boolean napping;
    private int idleTimes;
    private int ready;
    private long judgedNanos = System.nanoTime();

    @Override
    public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
        if (hasTasks) return counted(poll.get());
        if (++idleTimes > (napping ? NAPS_JUDGED : WAITS_JUDGED)) judge();
        if (!napping) return SELECT;
        LockSupport.parkNanos(NAP_NANOS);
        return counted(poll.get());
    }

    private int counted(int connections) {
        ready += connections;
        return connections;
    }

    private void judge() {
        long nowNanos = System.nanoTime();
        napping = napping ? ready >= LEAST_READY * NAPS_JUDGED : nowNanos - judgedNanos < WAITS_JUDGED * NAP_NANOS;
        judgedNanos = nowNanos;
        idleTimes = 0;
        ready = 0;
    }
}
