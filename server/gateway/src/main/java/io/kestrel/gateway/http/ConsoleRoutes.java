package io.kestrel.gateway.http;

import java.util.ArrayList;
import java.util.List;

/** The console's files. They hold no data; the page fetches that from the same routes as any client. */
final class ConsoleRoutes {
    private static final List<String> SCRIPTS = List.of(
            "main",
            "api",
            "dom",
            "overview",
            "rules",
            "views",
            "consumers",
            "top",
            "follow-ups",
            "rates",
            "chart",
            "events",
            "query",
            "links",
            "seek",
            "history",
            "table",
            "json",
            "explain");

    /** Events are untrusted, so even markup that slipped into the page could neither run nor call out. */
    private static final String POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
                    + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

    private ConsoleRoutes() {}

    static List<Route> all() {
        List<Route> routes = new ArrayList<>();
        routes.add(file("/", "index.html", "text/html"));
        routes.add(file("/console/style.css", "style.css", "text/css"));
        routes.add(file("/console/icon.svg", "icon.svg", "image/svg+xml"));
        for (String script : SCRIPTS) routes.add(file("/console/" + script + ".js", script + ".js", "text/javascript"));
        return routes;
    }

    private static Route file(String path, String name, String type) {
        return Route.get(path, (_, _, response) -> {
            response.header("Content-Security-Policy", POLICY);
            response.header("X-Content-Type-Options", "nosniff");
            response.header("Cache-Control", "no-cache");
            response.bytes(type + "; charset=utf-8", Resources.read("console/" + name));
        });
    }
}
