package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What proxies, balancers and browsers send with their default settings. */
class ProxiesTest extends GatewayTest {
    @Test
    void probesAnswerHoweverABalancerAsks() throws IOException {
        for (String probe : List.of(
                "OPTIONS /readyz HTTP/1.0",
                "HEAD /readyz HTTP/1.1\r\nHost: balancer.example\r\nConnection: close",
                "GET /readyz?nocache=17 HTTP/1.1\r\nHost: balancer.example\r\nConnection: close")) {
            store.ready = true;
            assertThat(answerTo(probe)).as(probe).startsWith("HTTP/1.1 200");
            store.ready = false;
            assertThat(answerTo(probe)).as(probe).startsWith("HTTP/1.1 503");
            assertThat(answerTo(probe.replace("readyz", "healthz"))).as(probe).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void aSubscriptionAsksProxiesNotToHoldItBack() throws IOException {
        try (Socket socket = rawHttp("GET /v1/subscribe HTTP/1.0\r\n\r\n")) {
            var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            assertThat(answer.lines().takeWhile(line -> !line.isEmpty()))
                    .contains("X-Accel-Buffering: no", "Cache-Control: no-cache, no-transform");
        }
    }

    @Test
    void anEventSourceIsToldToRetryWhereOthersGet503() throws IOException {
        store.ready = false;

        for (String header : List.of("Accept: text/event-stream", "Last-Event-ID: 0")) {
            assertThat(answerTo("GET /v1/subscribe?after=0 HTTP/1.1\r\n" + header))
                    .startsWith("HTTP/1.1 200")
                    .contains("text/event-stream", "retry: 1500\n: refused: not ready\n\n")
                    .doesNotContain("data:", "id:", "progress");
        }
        assertThat(get("/v1/subscribe").status()).isEqualTo(503);
    }

    @Test
    void anEventSourceWhoseRetryCannotHelpIsStopped() throws IOException {
        assertThat(answerTo("GET /v1/subscribe?after=x HTTP/1.1\r\nAccept: text/event-stream"))
                .startsWith("HTTP/1.1 400");
    }

    @Test
    void theBrowserSaysWhetherAPageIsTheNodesOwnWhenAProxyHasChangedTheHost() throws IOException {
        String request =
                "GET /v1/status HTTP/1.0\r\nHost: 127.0.0.1:50052\r\nOrigin: https://db.example\r\nSec-Fetch-Site: ";

        assertThat(answerTo(request + "same-origin")).startsWith("HTTP/1.1 200");
        assertThat(answerTo(request + "same-site")).startsWith("HTTP/1.1 403");
        assertThat(answerTo(request + "cross-site")).startsWith("HTTP/1.1 403");
    }

    private String answerTo(String head) throws IOException {
        try (Socket socket = rawHttp(head + "\r\n\r\n")) {
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
