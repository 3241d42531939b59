package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** What a browser sends on behalf of a page, to a node that asks for no token. */
class WebPageTest extends GatewayTest {
    @Test
    void aPageThatPointsItsOwnNameAtTheNodeGetsNothing() throws IOException {
        for (String host :
                new String[] {"evil.example", "evil.example:50052", "127.0.0.1.evil.example", "notlocalhost"}) {
            assertThat(append("Host: " + host + "\r\nOrigin: http://" + host))
                    .as(host)
                    .isEqualTo("403");
            assertThat(statusOf("GET /dcb/read HTTP/1.1\r\nHost: " + host + "\r\n\r\n"))
                    .as(host)
                    .isEqualTo("403");
        }
        assertThat(post("/v1/count", "{}").json().get("count").asInt()).isZero();
    }

    @Test
    void aPageOfAnotherSiteCannotPost() throws IOException {
        for (String origin : new String[] {"https://evil.example", "http://localhost:3000", "null"})
            assertThat(append("Host: localhost:50052\r\nOrigin: " + origin))
                    .as(origin)
                    .isEqualTo("403");
        assertThat(post("/v1/count", "{}").json().get("count").asInt()).isZero();
    }

    @Test
    void theNodesOwnPageCan() throws IOException {
        for (String host : new String[] {"localhost:50052", "127.0.0.1:50052", "[::1]:50052", "[::1]", "10.0.0.1"})
            assertThat(append("Host: " + host + "\r\nOrigin: http://" + host))
                    .as(host)
                    .isEqualTo("200");
    }

    private String append(String headers) throws IOException {
        String body = "{\"events\":[{\"type\":\"A\"}]}";
        return statusOf(
                "POST /v1/append HTTP/1.1\r\n" + headers + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
    }

    private String statusOf(String request) throws IOException {
        try (Socket socket = rawHttp(request)) {
            return new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII).substring(9);
        }
    }
}
