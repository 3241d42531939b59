package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.views.ViewReports;
import io.kestrel.node.api.EventStore;
import java.util.List;

/** Lists the read views that have reported to this node. */
final class ViewRoutes {
    private ViewRoutes() {}

    static Route list(EventStore store, ViewReports views) {
        return Route.get("/v1/views", (_, call, response) -> {
            List<ViewReports.Entry> entries = views.list(store.status().head());
            response.json(out -> out.object(() ->
                    out.name("views").array(() -> entries.forEach(view -> write(view, call.permit(), out)))));
        });
    }

    private static void write(ViewReports.Entry view, Permit permit, JsonOut out) {
        // It may quote the event that caused it.
        String problem = view.report().problem();
        out.object(() -> {
            out.field("name", view.report().name())
                    .field("version", view.report().version())
                    .field("state", view.state())
                    .position("position", view.report().position())
                    .field("lagEvents", view.lagEvents())
                    .field("instances", view.report().instances())
                    .field("parked", view.report().parked())
                    .field("problem", problem.isEmpty() || permit.readsEverything() ? problem : "(hidden)")
                    .field("silentSeconds", view.silentSeconds());
            if (!Double.isNaN(view.lagSeconds())) out.field("lagSeconds", view.lagSeconds());
        });
    }
}
