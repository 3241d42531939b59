package io.kestrel.client;

import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Pings a node while a unary call waits for it, and says if nothing at all comes from there. It lives on the loop. */
final class SilenceWatch {
    private static final int PING_EVERY_MILLIS = 300;
    /**
     * Longer than appends wait. A node that has stood still for over a second asks the leader again before it sends a worker's messages,
     * and so has time to notice that the call has ended.
     */
    private static final int SILENT_AFTER_TICKS = Loop.ticksIn(1_200);

    private final Route route;
    private final Node node;
    private final Runnable onSilence;
    private long heardTick;

    SilenceWatch(Route route, Node node, Runnable onSilence) {
        this.route = route;
        this.node = node;
        this.onSilence = onSilence;
        this.heardTick = route.loop.ticks();
    }

    /** It runs until the result is cancelled. */
    Future<?> start() {
        return route.loop.eventLoop.scheduleWithFixedDelay(
                this::review, PING_EVERY_MILLIS, PING_EVERY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** A long answer is arriving, and that of a ping may be behind it. */
    void onProgress() {
        heardTick = route.loop.ticks();
    }

    private void review() {
        if (route.isClosed() || route.discovery() != null || route.nodes().size() < 2) return;
        if (!route.nodes().contains(node)) return;
        Exchange exchange = node.exchange();
        exchange.ping();
        long silentTicks = Math.min(exchange.silentTicks(), route.loop.ticks() - heardTick);
        if (silentTicks >= SILENT_AFTER_TICKS + route.slackTicks()) onSilence.run();
    }
}
