package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.node.api.EventStore;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;

/** For load balancers and process supervisors. They need no token, so they say nothing but their status code. */
final class ProbeRoutes {
    static final String ALIVE = "/healthz";
    static final String READY = "/readyz";

    private ProbeRoutes() {}

    static List<Route> all(EventStore store) {
        return List.of(
                probe(ALIVE, (_, _, response) -> response.empty(HttpResponseStatus.OK)),
                probe(
                        READY,
                        (_, _, response) -> response.empty(
                                store.ping().servesEveryCall()
                                        ? HttpResponseStatus.OK
                                        : HttpResponseStatus.SERVICE_UNAVAILABLE)));
    }

    static boolean isProbe(String path) {
        return path.equals(ALIVE) || path.equals(READY);
    }

    private static Route probe(String path, Route.Handler handler) {
        return Route.get(path, handler).needing(Grant.METRICS).nonBlocking();
    }
}
