package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.call.Call;
import io.kestrel.protocol.FromWire;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a request's route, and runs it or says why not. */
final class Router {
    private static final String HISTORY = "Kestrel-History";
    /** Parsing more would hold up the event loop's other connections. */
    private static final int LARGEST_INLINE_BODY_BYTES = 64 << 10;

    private final Map<String, Route> routes = new TreeMap<>();

    Router(List<Route> list) {
        for (Route route : list) routes.put(route.path(), route);
    }

    /** Only the plainest spelling of an open route counts, and only without a body. */
    boolean needsNoToken(HttpRequest head) {
        Route route = routes.get(head.uri());
        return route != null
                && route.isOpen()
                && HttpUtil.getContentLength(head, 0L) == 0
                && !HttpUtil.isTransferEncodingChunked(head);
    }

    Grant grantNeededFor(Request request) {
        Route route = routes.get(request.path());
        return route == null ? Grant.READ : route.needs();
    }

    void dispatch(Request request, Call call, Response response) {
        Route route = routes.get(request.path());
        boolean blocks = route != null && route.blocks();
        if (blocks) response.paceBy(call);
        if (blocks || request.bodyBytes() > LARGEST_INLINE_BODY_BYTES)
            call.start(() -> serve(route, request, call, response));
        else serve(route, request, call, response);
    }

    private void serve(@Nullable Route route, Request request, Call call, Response response) {
        try {
            UUID history = call.history();
            if (history != null) response.header(HISTORY, history);
            if (route == null) {
                Answers.sendError(
                        response,
                        HttpResponseStatus.NOT_FOUND,
                        "not_found",
                        "no such route; use one of "
                                + routes.keySet().stream()
                                        .filter(path -> !path.startsWith("/console/"))
                                        .collect(Collectors.joining(", ")));
            } else if (!route.method().equals(request.method())) {
                response.header("Allow", route.method());
                Answers.sendError(
                        response,
                        HttpResponseStatus.METHOD_NOT_ALLOWED,
                        "method_not_allowed",
                        "use " + route.method() + " on " + route.path());
            } else if (route.method().equals(HttpMethod.POST)
                    && request.header("Sec-Fetch-Site").equals("cross-site")) {
                // Any Content-Type is accepted, so any web page could otherwise post to a node on its reader's machine.

                Answers.sendError(
                        response,
                        HttpResponseStatus.FORBIDDEN,
                        "forbidden",
                        "a page from another site may not post here");
            } else {
                request.requireOnlyParameters(route.parameters());
                call.requireHistory(FromWire.uuid(HISTORY, request.header(HISTORY)));
                route.handler().handle(request, call, response);
            }
        } catch (RuntimeException e) {
            Answers.sendFailure(response, e);
        }
    }
}
