package io.kestrel.client;

import io.kestrel.client.transport.Dialer;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * What each host of one address says of itself, if its name lists several. A connection to the name reaches only one of them,
 * and they may be of different clusters. It lives on the route's loop.
 */
final class SharedName {
    /** How long a silent host holds up {@link #hearOnce} after another has answered. */
    private static final long SILENCE_MILLIS = 2_000;

    private final Route route;
    private final Dialer dialer;
    private final Map<String, NodeStatus> answers = new TreeMap<>();
    private final List<Node> awaited = new ArrayList<>();
    private final Silences silences;
    private List<String> hosts = List.of();
    private boolean lookingUp;
    private boolean heard;
    private boolean closed;

    SharedName(Route route, String address) {
        this.route = route;
        this.silences = new Silences(route);
        this.dialer = new Dialer(route.loop.eventLoop, route.loop.socketType, route.credentials.tls, address);
    }

    /** May be called off the loop. */
    static CompletableFuture<Map<String, Optional<NodeStatus>>> hearOnce(
            Route route, String address, Duration timeout) {
        var result = new CompletableFuture<Map<String, Optional<NodeStatus>>>();
        SharedName name = new SharedName(route, address);
        Runnable finish = () -> {
            Map<String, Optional<NodeStatus>> all = new TreeMap<>();
            name.silent().forEach(host -> all.put(host, Optional.empty()));
            name.answers.forEach((host, status) -> all.put(host, Optional.of(status)));
            result.complete(all);
            name.close();
        };
        Runnable onNews = () -> {
            if (name.heard) finish.run();
            else if (!name.answers.isEmpty()) {
                var unused = route.loop.eventLoop.schedule(finish, SILENCE_MILLIS, TimeUnit.MILLISECONDS);
            }
        };
        if (!route.loop.later(() -> name.ask(timeout, onNews)))
            result.completeExceptionally(Failures.unavailable(Route.CLOSED));
        return result;
    }

    /** By {@link io.kestrel.model.HostAddress}. */
    Map<String, NodeStatus> answers() {
        return new TreeMap<>(answers);
    }

    List<String> silent() {
        return silences.among(hosts);
    }

    /** Whether every host has answered or failed once. */
    boolean isHeard() {
        return heard;
    }

    /** Looks the name up and asks its hosts, unless that is under way. */
    void ask(Duration timeout, Runnable onNews) {
        if (lookingUp || !awaited.isEmpty()) return;
        lookingUp = true;
        dialer.listHostsIfSeveral(hosts -> {
            lookingUp = false;
            if (closed) return;
            this.hosts = hosts;
            answers.keySet().retainAll(hosts);
            hosts.forEach(host -> awaited.add(new Node(host, route)));
            List.copyOf(awaited).forEach(host -> ask(host, timeout, onNews));
            heard |= hosts.isEmpty();
            onNews.run();
        });
    }

    private void ask(Node host, Duration timeout, Runnable onNews) {
        silences.statusOf(host, timeout).whenComplete((status, failure) -> {
            if (failure == null) answers.put(host.address, status);
            else answers.remove(host.address);
            awaited.remove(host);
            heard |= awaited.isEmpty();
            // Not now, while its connection is delivering the answer.
            route.loop.later(() -> host.close("it has been heard"));
            onNews.run();
        });
    }

    void close() {
        closed = true;
        List.copyOf(awaited).forEach(host -> host.close("its answer is no longer needed"));
    }
}
