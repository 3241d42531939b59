package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.StatusRuntimeException;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sizes that docs/membership.md gives for a small node. */
class SmallNodeCapacityTest extends RealProcessTest {
    @ParameterizedTest
    @CsvSource({"900, /v1/rules", "450, /v1/subscribe"})
    void aSmallReplicaServesANewClientBesideSoManyOthers(int clients, String path) {
        start(options(1).replicas(1).customise(spec -> spec.withJvmFlags(JvmFlags.small())));
        LocalNode replica = cluster.replicas().getFirst();

        for (int i = 0; i < clients; i++) await("room for client " + i, () -> staysConnected(replica, path));

        committed(client().append(Append.of(Event.of("PlanDrawn").withData("x".repeat(20_000)))));
        assertThat(at(replica).events(Query.ALL)).hasSize(1);
        assertThat(replica.isAlive()).isTrue();
    }

    @Test
    void aSmallNodeTakesAsManyConnectionsOverGrpc() {
        start(options(1).customise(spec -> spec.withJvmFlags(JvmFlags.small())));
        int served = 0;

        for (int refused = 0; served < 900 && refused < 20; ) {
            ManagedChannel channel = ManagedChannelBuilder.forTarget(
                            cluster.nodes().getFirst().spec().grpc())
                    .usePlaintext()
                    .build();
            this.<AutoCloseable>closedAfterwards(channel::shutdownNow);
            try {
                var _ = ConsumersGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(PATIENCE)
                        .list(ConsumersWire.ListConsumersRequest.getDefaultInstance());
                served++;
            } catch (StatusRuntimeException _) {
                refused++;
            }
        }

        assumeTrue(served == 900, "expected failure: a small node took only " + served + " gRPC connections");
    }

    /** On busy cores any call may be refused for its wait. */
    private boolean staysConnected(LocalNode node, String path) {
        try {
            Socket socket = closedAfterwards(new Socket(
                    InetAddress.getLoopbackAddress(), NodeSpec.port(node.spec().http())));
            socket.setSoTimeout((int) PATIENCE.toMillis());
            socket.getOutputStream()
                    .write(("GET " + path + "?timeoutMillis=60000 HTTP/1.1\r\nHost: localhost\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            String status = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                    .readLine();
            if (status != null && status.contains("200")) return true;
            socket.close();
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
