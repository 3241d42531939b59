package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Event;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.Wire;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares what clients really make the heap hold with what the account has charged them. */
class HeldMemoryTest extends GatewayTest {
    /** For the client's side of each socket, and for whatever else the process does meanwhile. */
    private static final long SLACK_BYTES = 8 << 20;

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void disconnect() throws IOException {
        for (Socket socket : sockets) socket.close();
    }

    @Test
    void subscribersOverHttpThatHaveReadEverything() throws IOException {
        store.add(MemoryStore.PAGE_EVENTS, Event.of("Sold").withData("x".repeat(30_000)));
        subscribeAndCatchUp();
        long before = liveHeapBytes();
        for (int i = 0; i < 200; i++) subscribeAndCatchUp();
        assertThat(liveHeapBytes() - before).isLessThan(gateway.bytesInFlight() + SLACK_BYTES);
    }

    @Test
    void cancelledLookUpsPayForTheThreadsThatStillWait() {
        int calls = 200;
        var stub = StoreGrpc.newFutureStub(connect());
        for (int i = 1; i <= calls; i++) {
            var call = stub.lookUp(Wire.LookUp.newBuilder().setKey("Held").build());
            int sent = i;
            await("it to wait", () -> store.heldLookUps.get() == sent);
            call.cancel(true);
        }
        assertThat(gateway.bytesInFlight()).isGreaterThan(calls * 4096L);
    }

    private void subscribeAndCatchUp() throws IOException {
        sockets.add(rawHttp("GET /v1/subscribe?timeoutMillis=60000 HTTP/1.1\r\n\r\n"));
        var lines =
                new BufferedReader(new InputStreamReader(sockets.getLast().getInputStream(), StandardCharsets.UTF_8));
        assertThat(lines.lines().anyMatch(line -> line.equals(": progress " + MemoryStore.PAGE_EVENTS)))
                .isTrue();
    }

    private static long liveHeapBytes() {
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        return memory.getHeapMemoryUsage().getUsed();
    }
}
