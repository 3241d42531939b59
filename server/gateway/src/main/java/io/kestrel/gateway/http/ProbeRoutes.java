package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Tokens;
import io.kestrel.node.api.EventStore;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** For load balancers and process supervisors. They need no token, so they say nothing but their status code. */
final class ProbeRoutes {
    static final String ALIVE = "/healthz";
    static final String READY = "/readyz";

    private ProbeRoutes() {}

    static List<Route> all(EventStore store, Tokens tokens) {
        return Stream.concat(
                        probe(ALIVE, () -> true),
                        probe(READY, () -> tokens.areKnown() && store.ping().servesEveryCall()))
                .toList();
    }

    /** @param target a path, with or without parameters, which some monitors add to get past caches */
    static boolean isProbe(String target) {
        return Route.isAt(ALIVE, target) || Route.isAt(READY, target);
    }

    /** HAProxy asks with OPTIONS unless it is told otherwise, and many monitors with HEAD. */
    private static Stream<Route> probe(String path, BooleanSupplier passes) {
        Route.Handler handler = (_, _, response) ->
                response.empty(passes.getAsBoolean() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE);
        return Stream.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS)
                .map(method ->
                        Route.of(method, path, handler).needing(Grant.METRICS).nonBlocking());
    }
}
