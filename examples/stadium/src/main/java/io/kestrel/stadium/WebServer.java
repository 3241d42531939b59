package io.kestrel.stadium;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Files and JSON on the JDK's own HTTP server. Your web framework takes the place of this class. */
final class WebServer implements AutoCloseable {
    interface Action<T> {
        Object run(T body) throws Exception;
    }

    private record Response(int status, String type, byte[] body) {}

    private interface Route {
        Response answer(HttpExchange request) throws Exception;
    }

    private static final Logger LOG = LoggerFactory.getLogger(WebServer.class);
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int MOST_BODY_BYTES = 4096;

    private final HttpServer server;
    private final Map<String, Route> routes = new HashMap<>();

    WebServer(int port) throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0, "/", this::handle);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    }

    void file(String path, String name, String type) throws IOException {
        try (InputStream resource = Objects.requireNonNull(getClass().getResourceAsStream(name), name)) {
            Response response = new Response(200, type + "; charset=utf-8", resource.readAllBytes());
            routes.put("GET " + path, _ -> response);
        }
    }

    void get(String path, Callable<Object> query) {
        routes.put("GET " + path, _ -> json(200, query.call()));
    }

    <T> void post(String path, Class<T> bodyType, Action<T> action) {
        routes.put("POST " + path, request -> json(200, action.run(bodyOf(request, bodyType))));
    }

    /** Call it after the last route has been added. */
    void start() {
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handle(HttpExchange request) throws IOException {
        try (request) {
            Response response = answer(request);
            request.getResponseHeaders().set("Content-Type", response.type());
            request.getResponseHeaders().set("Cache-Control", "no-store");
            request.getResponseHeaders()
                    .set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
            request.sendResponseHeaders(response.status(), response.body().length);
            request.getResponseBody().write(response.body());
        }
    }

    private Response answer(HttpExchange request) throws IOException {
        // Another site could point a name of its own at this machine, and then call us from the user's browser.
        if (!header(request, "Host").matches("(127\\.0\\.0\\.1|localhost)(:\\d+)?"))
            return error(403, "Open " + url() + " instead.");
        Route route = routes.get(
                request.getRequestMethod() + " " + request.getRequestURI().getPath());
        if (route == null) return error(404, "There is no such page.");
        try {
            return route.answer(request);
        } catch (BadRequest e) {
            return error(400, String.valueOf(e.getMessage()));
        } catch (Exception e) {
            LOG.warn("{} failed: {}", request.getRequestURI(), e.toString());
            return error(500, "Something went wrong on our side. Try again in a moment.");
        }
    }

    private static <T> T bodyOf(HttpExchange request, Class<T> type) throws IOException {
        // A page of another site cannot send this type without our consent.
        if (!header(request, "Content-Type").startsWith("application/json"))
            throw new BadRequest("Send it as application/json.");
        try {
            T body = JSON.readValue(request.getRequestBody().readNBytes(MOST_BODY_BYTES), type);
            if (body == null) throw new BadRequest("Send a JSON object.");
            return body;
        } catch (JacksonException e) {
            throw new BadRequest("The request is too long, or is not the JSON that was expected.");
        }
    }

    private static String header(HttpExchange request, String name) {
        return Objects.requireNonNullElse(request.getRequestHeaders().getFirst(name), "");
    }

    private static Response error(int status, String message) throws IOException {
        return json(status, Map.of("message", message));
    }

    private static Response json(int status, Object body) throws IOException {
        return new Response(status, "application/json", JSON.writeValueAsBytes(body));
    }
}
