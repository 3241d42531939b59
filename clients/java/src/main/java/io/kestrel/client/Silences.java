package io.kestrel.client;

import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Tells an address that lets a request wait, as a paused node does, from one where nothing listens. It lives on the loop. */
final class Silences {
    private final Route route;
    private final Map<String, Long> silentUntilTick = new HashMap<>();

    Silences(Route route) {
        this.route = route;
    }

    CompletableFuture<NodeStatus> statusOf(Node node, Duration timeout) {
        long askedTick = route.loop.ticks();
        int timeoutTicks = Loop.ticksIn((int) Math.min(timeout.toMillis(), Integer.MAX_VALUE / 2));
        long askedNanos = System.nanoTime();
        return Unary.status(route, node, timeout).whenComplete((status, failure) -> {
            if (failure == null) silentUntilTick.put(node.address, askedTick);
            // The next request may fail at once, as its connection is given up.
            else if (System.nanoTime() - askedNanos > timeout.toNanos() / 2)
                silentUntilTick.put(node.address, route.loop.ticks() + 2L * timeoutTicks);
            else silentUntilTick.putIfAbsent(node.address, askedTick);
        });
    }

    /** Also those whose first request is still waiting. */
    List<String> among(List<String> addresses) {
        return addresses.stream()
                .filter(address -> route.loop.ticks() < silentUntilTick.getOrDefault(address, Long.MAX_VALUE))
                .toList();
    }
}
