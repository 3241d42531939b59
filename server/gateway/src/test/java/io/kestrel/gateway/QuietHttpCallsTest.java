package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.model.Event;
import io.kestrel.model.ReceivedMessages;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Consumers;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A proxy cuts a call on which it hears nothing. */
class QuietHttpCallsTest extends GatewayTest {
    @Test
    void longSearchesAndWaitsAreHeardBeforeTheyEndAndStayValidJson() throws Exception {
        store.add(2, Event.of("Sold"));
        store.findsNothingYet = true;
        store.consumers = (Consumers) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Consumers.class}, (_, method, _) -> {
                    if (!method.getName().equals("receive")) return null;
                    if (!store.findsNothingYet) throw new UnavailableException("no leader", Duration.ZERO);
                    Thread.sleep(50);
                    return new ReceivedMessages(List.of(), "", 1, Duration.ofSeconds(1));
                });
        var read = begin(request("/v1/read").POST(HttpRequest.BodyPublishers.ofString("{}")));
        var dcbRead = begin(request("/dcb/read"));
        var poll = begin(request("/v1/consumers/mail/receive")
                .POST(HttpRequest.BodyPublishers.ofString("{\"waitMillis\": 60000}")));

        CompletableFuture.allOf(read, dcbRead, poll).get(30, TimeUnit.SECONDS);
        store.findsNothingYet = false;

        assertThat(rest(read.join()).get("events")).hasSize(2);
        assertThat(rest(dcbRead.join())).hasSize(2);
        assertThat(rest(poll.join())).isEqualTo(json("{'messages': []}"));
        assertThat(post("/v1/consumers/mail/receive", "{'waitMillis': 60000}").status())
                .isEqualTo(503);
    }

    private CompletableFuture<HttpResponse<InputStream>> begin(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    }

    private static JsonNode rest(HttpResponse<InputStream> response) throws IOException {
        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.headers().firstValue("Content-Type")).hasValue("application/json");
        return JSON.readTree(response.body());
    }
}
