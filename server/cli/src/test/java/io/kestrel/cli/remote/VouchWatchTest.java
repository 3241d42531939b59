package io.kestrel.cli.remote;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Vouch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class VouchWatchTest {
    @Test
    void itSaysSoWhenItsNodeStopsAnswering() throws IOException {
        var before = new NodeStatus(
                "n1",
                NodeStatus.Role.FOLLOWER,
                false,
                null,
                Position.START,
                1,
                UUID.randomUUID(),
                null,
                List.of(),
                Map.of(),
                List.of());
        try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + silent.getLocalPort();
            var connection = new ConnectOptions();
            connection.given = List.of(address);

            assertThatThrownBy(new VouchWatch(connection, address, before, Vouch.PLAIN)::await)
                    .hasMessageContaining("n1 has stopped answering");
        }
    }
}
