package io.kestrel.gateway.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Serves the description of the HTTP API. */
final class OpenApi {
    private OpenApi() {}

    static Route route() {
        return Route.get("/v1/openapi.yaml", (_, _, response) -> response.bytes("application/yaml", document()));
    }

    private static byte[] document() {
        try (InputStream in = Objects.requireNonNull(OpenApi.class.getResourceAsStream("openapi.yaml"))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
