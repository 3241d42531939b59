package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.gateway.umadb.DCBGrpc;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CutOffSubscriptionTest extends GatewayTest {
    @Test
    void subscriptionsOfEveryProtocolEndOnANodeThatHasLostTheCluster() throws IOException {
        var uma = DCBGrpc.newBlockingStub(connect()).subscribe(Uma.SubscribeRequest.getDefaultInstance());
        var own = StoreGrpc.newBlockingStub(connect()).subscribe(Wire.SubscribeRequest.getDefaultInstance());
        try (Socket socket = rawHttp("GET /v1/subscribe HTTP/1.1\r\n\r\n")) {
            await("all to open", () -> store.openSubscriptions.get() == 3);
            // Fresh reads fail from now on, while open subscriptions go on reporting their progress.
            store.ready = false;

            await("all to end", () -> store.openSubscriptions.get() == 0);
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 200");
            assertThatThrownBy(() -> own.forEachRemaining(_ -> {}))
                    .hasMessageStartingWith("UNAVAILABLE")
                    .hasMessageContaining("resume");
            assertThatThrownBy(uma::hasNext)
                    .hasMessageStartingWith("UNAVAILABLE")
                    .hasMessageContaining("resume");
        }
    }
}
