package io.kestrel.gateway.http;

import io.kestrel.gateway.door.Call;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;

/**
 * @param parameters the query parameters that it takes, besides the timeout
 * @param blocks whether it needs a virtual thread, for which it may have to queue behind long reads
 */
record Route(HttpMethod method, String path, List<String> parameters, boolean blocks, Handler handler) {
    /** What it throws becomes the answer. */
    interface Handler {
        void handle(Request request, Call call, Response response);
    }

    static Route get(String path, Handler handler, String... parameters) {
        return new Route(HttpMethod.GET, path, List.of(parameters), true, handler);
    }

    static Route post(String path, Handler handler) {
        return new Route(HttpMethod.POST, path, List.of(), true, handler);
    }

    Route nonBlocking() {
        return new Route(method, path, parameters, false, handler);
    }
}
