package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** What a request's URL, headers and trailers make a node hold is bounded or charged. */
class HttpHeadsTest extends GatewayTest {
    private static final String TINY_HEADERS = "a:b\r\n".repeat(200);

    @Test
    void aHeadOfManyHeadersIsTurnedAwayBeforeItEnds() throws IOException {
        assertTurnedAway("GET /healthz HTTP/1.1\r\n" + TINY_HEADERS);
    }

    @Test
    void soAreManyTrailers() throws IOException {
        assertTurnedAway("POST /v1/read HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + TINY_HEADERS);
    }

    @Test
    void headersAreCountedForEachRequestAndNotForTheConnection() throws IOException {
        String request = "GET /healthz HTTP/1.1\r\n" + "a:b\r\n".repeat(100);
        try (Socket socket = rawHttp((request + "\r\n").repeat(2) + request + "Connection: close\r\n\r\n")) {
            assertThat(answersOn(socket).split("HTTP/1.1 200", -1)).hasSize(4);
        }
    }

    @Test
    void anIdleConnectionPaysForTheBufferThatItsLongUrlLeftBehind() throws IOException {
        int urlBytes = 200_000;
        try (Socket socket = rawHttp("GET /healthz?" + "x".repeat(urlBytes) + " HTTP/1.1\r\n\r\n")) {
            awaitEmptyAnswer(socket);
            socket.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            awaitEmptyAnswer(socket);
            assertThat(gateway.bytesInFlight()).isGreaterThan(urlBytes);
        }
    }

    @Test
    void theAnswerToAHeadRequestHasNoBodyAndTheNextOneHas() throws IOException {
        try (Socket socket =
                rawHttp("HEAD /v1/status HTTP/1.1\r\n\r\nGET /none HTTP/1.1\r\nConnection: close\r\n\r\n")) {
            assertThat(answersOn(socket))
                    .startsWith("HTTP/1.1 405")
                    .contains("\r\n\r\nHTTP/1.1 404", "not_found")
                    .doesNotContain("method_not_allowed");
        }
    }

    @Test
    void aBodyMayNotHaveTwoLengths() throws IOException {
        assertTurnedAway("POST /v1/read HTTP/1.1\r\nContent-Length: 2\r\nTransfer-Encoding: chunked\r\n\r\n");
    }

    private static void awaitEmptyAnswer(Socket socket) throws IOException {
        var answer = new StringBuilder();
        while (answer.indexOf("\r\n\r\n") < 0) {
            int next = socket.getInputStream().read();
            assertThat(next).isNotNegative();
            answer.append((char) next);
        }
        assertThat(answer).startsWith("HTTP/1.1 200");
    }

    private void assertTurnedAway(String unfinished) throws IOException {
        try (Socket socket = rawHttp(unfinished)) {
            assertThat(answersOn(socket)).startsWith("HTTP/1.1 400").contains("too many");
        }
    }

    private static String answersOn(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
