package io.kestrel.client;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Calls waiting for another attempt. One may go each tick, and each success lets two more go. So a cluster that is down
 * or overloaded sees a trickle of probes however many calls wait, and the backlog doubles its way out once it recovers.
 */
final class Retries {
    private static final int ALLOWANCE_AT_A_NEW_LEADER = 16;
    private static final int MOST_ALLOWANCE = 256;

    private record Waiting(Call<?> call, long dueNanos) {}

    private final Queue<Waiting> queue = new PriorityQueue<>((a, b) -> Long.signum(a.dueNanos - b.dueNanos));
    private final Consumer<Call<?>> resend;
    private int allowance = 1;
    private int sweepAtSize = 1024;

    Retries(Consumer<Call<?>> resend) {
        this.resend = resend;
    }

    /** Waits as long as the node asked, and up to half as long again so that clients do not return in step. */
    void add(Call<?> call, long nowNanos) {
        long waitNanos = call.setback.retryAfter().toNanos();
        queue.add(new Waiting(
                call, nowNanos + waitNanos + ThreadLocalRandom.current().nextLong(waitNanos / 2 + 1)));
        allowance /= 2;
        if (queue.size() >= sweepAtSize) {
            queue.removeIf(waiting -> waiting.call.isDone());
            sweepAtSize = Math.max(1024, 2 * queue.size());
        }
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    void succeeded() {
        allowance = Math.min(allowance + 2, MOST_ALLOWANCE);
        if (!queue.isEmpty()) release(System.nanoTime());
    }

    void tick(long nowNanos) {
        allowance = Math.max(allowance, 1);
        release(nowNanos);
    }

    /** What an old leader asked for does not bind a new one. */
    void startAfresh() {
        long nowNanos = System.nanoTime();
        List<Waiting> all = new ArrayList<>(queue);
        queue.clear();
        for (Waiting waiting : all)
            queue.add(new Waiting(waiting.call, Math.min(waiting.dueNanos - nowNanos, 0) + nowNanos));
        allowance = Math.max(allowance, ALLOWANCE_AT_A_NEW_LEADER);
        release(nowNanos);
    }

    private void release(long nowNanos) {
        while (allowance > 0 && !queue.isEmpty() && nowNanos - queue.element().dueNanos >= 0) {
            Call<?> call = queue.remove().call;
            if (call.isDone()) continue;
            allowance--;
            resend.accept(call);
        }
    }
}
