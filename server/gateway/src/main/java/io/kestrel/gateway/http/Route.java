package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.call.Call;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;

/**
 * @param path either of its last two segments may be {@link #NAME}, which stands for any
 * @param parameters the query parameters that it takes, besides the timeout
 * @param blocks whether it needs a virtual thread, for which it may have to queue behind long reads
 * @param needs what the token must grant. Unless a route says otherwise, all but a GET is for admins.
 */
record Route(HttpMethod method, String path, List<String> parameters, boolean blocks, Grant needs, Handler handler) {
    static final String NAME = "{name}";

    /** What it throws becomes the answer. */
    interface Handler {
        void handle(Request request, Call call, Response response);
    }

    static Route get(String path, Handler handler, String... parameters) {
        Grant needs = path.startsWith("/v1/admin/") ? Grant.ADMIN : Grant.READ;
        return new Route(HttpMethod.GET, path, List.of(parameters), true, needs, handler);
    }

    static Route post(String path, Handler handler) {
        return of(HttpMethod.POST, path, handler);
    }

    static Route of(HttpMethod method, String path, Handler handler) {
        return new Route(method, path, List.of(), true, Grant.ADMIN, handler);
    }

    /** Whether a request's target is this very path, with or without parameters. */
    static boolean isAt(String path, String target) {
        return target.startsWith(path) && (target.length() == path.length() || target.charAt(path.length()) == '?');
    }

    Route nonBlocking() {
        return new Route(method, path, parameters, false, needs, handler);
    }

    /** The console's own files hold no data, and a browser must load them before it can ask for a token. */
    boolean isOpen() {
        return ProbeRoutes.isProbe(path)
                || (method.equals(HttpMethod.GET) && (path.equals("/") || path.startsWith("/console/")));
    }

    boolean takesBody() {
        return method.equals(HttpMethod.POST) || method.equals(HttpMethod.PUT);
    }

    Route taking(String... newParameters) {
        return new Route(method, path, List.of(newParameters), blocks, needs, handler);
    }

    Route needing(Grant grant) {
        return new Route(method, path, parameters, blocks, grant, handler);
    }
}
