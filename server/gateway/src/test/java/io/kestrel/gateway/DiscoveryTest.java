package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What tools use to find their way: health, reflection and the OpenAPI description. */
class DiscoveryTest extends GatewayTest {
    @Test
    void healthFollowsReadiness() {
        store.ready = false;
        var health = HealthGrpc.newBlockingStub(connect());
        assertThat(health.check(HealthCheckRequest.getDefaultInstance()).getStatus())
                .isEqualTo(ServingStatus.NOT_SERVING);
        Iterator<HealthCheckResponse> changes = health.watch(HealthCheckRequest.getDefaultInstance());
        assertThat(changes.next().getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
        store.ready = true;
        assertThat(changes.next().getStatus()).isEqualTo(ServingStatus.SERVING);
    }

    @Test
    void theProbesSayNothingButTheirStatus() {
        store.ready = false;
        assertThat(get("/healthz").status()).isEqualTo(200);
        assertThat(get("/readyz").status()).isEqualTo(503);
        store.ready = true;
        Answer ready = get("/readyz");
        assertThat(ready.status()).isEqualTo(200);
        assertThat(ready.response().body()).isEmpty();
        assertThat(ready.response().headers().map()).containsOnlyKeys("content-length");
    }

    /** The routes come from the node's own description, so a new one is covered as soon as it exists. */
    @Test
    void noRouteIgnoresAFieldThatItDoesNotKnow() {
        List<String> paths = new ArrayList<>(matches("(?m)^  (/v1/\\S+):$", description()));
        paths.addAll(List.of("/dcb/read", "/dcb/append"));
        for (String described : paths) {
            String path = described.replace("{name}", "any");
            HttpRequest.Builder ask = request(path).method("OPTIONS", HttpRequest.BodyPublishers.noBody());
            for (String method : send(ask)
                    .response()
                    .headers()
                    .firstValue("Allow")
                    .orElseThrow()
                    .split(", ", -1)) {
                Answer inBody =
                        send(request(path).method(method, HttpRequest.BodyPublishers.ofString("{\"surprise\":1}")));
                assertThat(inBody.status()).as("%s %s", method, path).isEqualTo(400);
                assertThat(inBody.json().get("field").asText()).isIn("surprise", "body");
                Answer inUrl = send(request(path + "?surprise=1").method(method, HttpRequest.BodyPublishers.noBody()));
                assertThat(inUrl.json().get("field").asText()).isEqualTo("surprise");
            }
        }
    }

    @Test
    void reflectionDescribesEveryService() throws Exception {
        var reflection = ServerReflectionGrpc.newBlockingV2Stub(connect()).serverReflectionInfo();
        reflection.write(
                ServerReflectionRequest.newBuilder().setListServices("").build());
        assertThat(reflection.read().getListServicesResponse().getServiceList())
                .extracting(ServiceResponse::getName)
                .contains("kestrel.v1.Store", "kestrel.v1.Admin", "umadb.v1.DCB", "grpc.health.v1.Health");
        reflection.write(ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol("kestrel.v1.Store.Exchange")
                .build());
        assertThat(reflection.read().getFileDescriptorResponse().getFileDescriptorProtoList())
                .isNotEmpty();
    }

    @Test
    void theOpenApiDescriptionHasExactlyTheRoutesThatAreServed() {
        assertThat(matches("(?m)^  (/v1/\\S+):$", description()))
                .isNotEmpty()
                .isEqualTo(matches(
                        "(/v1/[^,]+)", get("/nowhere").json().get("message").asText()));
    }

    private String description() {
        return http.sendAsync(request("/v1/openapi.yaml").build(), HttpResponse.BodyHandlers.ofString())
                .join()
                .body();
    }

    private static List<String> matches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .sorted()
                .toList();
    }
}
