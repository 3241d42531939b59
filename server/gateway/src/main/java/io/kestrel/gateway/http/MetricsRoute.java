package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.metrics.Metrics;
import io.kestrel.gateway.views.ViewReports;
import io.kestrel.node.api.Administration;
import org.jspecify.annotations.Nullable;

/** Serves {@code /metrics}, ready or not. */
final class MetricsRoute {
    private final AdmissionControl admission;
    private final Administration admin;
    private final ViewReports views;
    private @Nullable Metrics metrics;

    private MetricsRoute(AdmissionControl admission, Administration admin, ViewReports views) {
        this.admission = admission;
        this.admin = admin;
        this.views = views;
    }

    static Route of(AdmissionControl admission, Administration admin, ViewReports views) {
        var route = new MetricsRoute(admission, admin, views);
        return Route.get(
                        "/metrics",
                        (_, _, response) -> response.bytes(
                                Metrics.CONTENT_TYPE, route.metrics().scrape()))
                .needing(Grant.METRICS);
    }

    private synchronized Metrics metrics() {
        if (metrics == null) metrics = new Metrics(admission, admin, views);
        return metrics;
    }
}
