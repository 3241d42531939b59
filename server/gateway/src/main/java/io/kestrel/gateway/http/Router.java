package io.kestrel.gateway.http;

import io.kestrel.gateway.access.AuditedArguments;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.protocol.FromWire;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a request's route, and runs it or says why not. */
final class Router {
    private static final String HISTORY = "Kestrel-History";
    private final Map<String, Map<HttpMethod, Route>> routes = new TreeMap<>();

    Router(List<Route> list) {
        for (Route route : list)
            routes.computeIfAbsent(route.path(), _ -> new TreeMap<>()).put(route.method(), route);
    }

    /** Only the plainest spelling of an open route counts, and only without a body. */
    boolean needsNoToken(HttpRequest head) {
        String path = ProbeRoutes.isProbe(head.uri()) ? new QueryStringDecoder(head.uri()).rawPath() : head.uri();
        Route route = routes.getOrDefault(path, Map.of()).get(head.method());
        return route != null
                && route.isOpen()
                && HttpUtil.getContentLength(head, 0L) == 0
                && !HttpUtil.isTransferEncodingChunked(head);
    }

    Grant grantNeededFor(Request request) {
        Route route = routesAt(request.path()).get(request.method());
        return route == null ? Grant.READ : route.needs();
    }

    void dispatch(Request request, Permit permit, Call call, Response response) {
        Route route = routesAt(request.path()).get(request.method());
        boolean blocks = route != null && route.blocks();
        if (blocks) response.paceBy(call);
        if (blocks || request.bodyBytes() > AdmissionControl.LARGE_REQUEST_BYTES)
            call.start(
                    () -> serve(route, request, permit, call, response),
                    shed -> HttpAnswers.sendFailure(response, shed));
        else serve(route, request, permit, call, response);
    }

    private Map<HttpMethod, Route> routesAt(String path) {
        Map<HttpMethod, Route> exact = routes.get(path);
        if (exact != null) return exact;
        int last = path.lastIndexOf('/');
        Map<HttpMethod, Route> byName = routes.get(path.substring(0, last + 1) + Route.NAME);
        if (byName != null) return byName;
        return last <= 0
                ? Map.of()
                : routes.getOrDefault(
                        path.substring(0, path.lastIndexOf('/', last - 1) + 1) + Route.NAME + path.substring(last),
                        Map.of());
    }

    private void serve(@Nullable Route route, Request request, Permit permit, Call call, Response response) {
        try {
            // What anyone may ask for does not even name the history.
            if (route != null && route.isOpen()) {
                route.handler().handle(request, call, response);
                return;
            }
            UUID history = call.history();
            if (history != null) response.header(HISTORY, history);
            if (route == null) {
                explainMissing(request, response);
                return;
            }
            request.requireOnlyParameters(route.parameters());
            if (request.hasBody() && !route.takesBody())
                throw InvalidRequestException.malformed("body", "is not read by a " + route.method() + "; send none");
            call.requireHistory(FromWire.uuid(HISTORY, request.header(HISTORY)));
            response.numberBy(call.numbering().cursors());
            permit.audited(
                    () -> AuditedArguments.ofJson(request.body()),
                    () -> route.handler().handle(request, call, response));
        } catch (RuntimeException e) {
            HttpAnswers.sendFailure(response, e);
        }
    }

    private void explainMissing(Request request, Response response) {
        Map<HttpMethod, Route> others = routesAt(request.path());
        if (others.isEmpty()) {
            String paths = routes.keySet().stream()
                    .filter(path -> !path.startsWith("/console/"))
                    .collect(Collectors.joining(", "));
            HttpAnswers.sendError(
                    response, HttpResponseStatus.NOT_FOUND, "not_found", "no such route; use one of " + paths);
            return;
        }
        String methods = others.keySet().stream().map(HttpMethod::name).collect(Collectors.joining(", "));
        response.header("Allow", methods);
        HttpAnswers.sendError(
                response,
                HttpResponseStatus.METHOD_NOT_ALLOWED,
                "method_not_allowed",
                "use " + methods + " on " + request.path());
    }
}
