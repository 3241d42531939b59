package io.kestrel.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class RequestTest {
    @Test
    void theAuditLogIsGivenAllOfAPaddedBody() {
        String body = " ".repeat(10_000) + "{\"id\":\"n3\"}";
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/admin/remove-voter");
        assertThat(new Request(head, body.getBytes(StandardCharsets.UTF_8)).bodyText())
                .isEqualTo(body);
    }
}
