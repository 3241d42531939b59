package io.kestrel.gateway.http;

import io.kestrel.gateway.door.Desk;
import io.kestrel.gateway.metrics.Metrics;
import io.kestrel.node.Administration;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics}, ready or not. */
final class MetricsRoute {
    private final Desk desk;
    private final Administration admin;
    private @Nullable Metrics metrics;

    private MetricsRoute(Desk desk, Administration admin) {
        this.desk = desk;
        this.admin = admin;
    }

    static Route of(Desk desk, Administration admin) {
        var route = new MetricsRoute(desk, admin);
        return Route.get(
                "/metrics",
                (_, _, response) ->
                        response.bytes(Metrics.CONTENT_TYPE, route.metrics().scrape()));
    }

    private synchronized Metrics metrics() {
        if (metrics == null) metrics = new Metrics(desk, admin);
        return metrics;
    }
}
