package io.kestrel.gateway.http;

/** Serves the description of the HTTP API. */
final class OpenApi {
    private OpenApi() {}

    static Route route() {
        return Route.get(
                "/v1/openapi.yaml",
                (_, _, response) -> response.bytes("application/yaml", Resources.read("openapi.yaml")));
    }
}
