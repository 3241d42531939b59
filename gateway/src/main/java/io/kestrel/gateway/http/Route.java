package io.kestrel.gateway.http;

import io.kestrel.gateway.door.Call;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;

/** @param parameters the query parameters that it takes, besides the timeout */
public record Route(HttpMethod method, String path, List<String> parameters, Handler handler) {
    /** Runs on a virtual thread, and may block. What it throws becomes the answer. */
    public interface Handler {
        void handle(Request request, Call call, Response response);
    }

    public static Route get(String path, Handler handler, String... parameters) {
        return new Route(HttpMethod.GET, path, List.of(parameters), handler);
    }

    public static Route post(String path, Handler handler) {
        return new Route(HttpMethod.POST, path, List.of(), handler);
    }
}
