package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.node.admission.Charge;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What merely stays open gets no call refused. The account has as much room as a small replica's. */
class IdleConnectionsTest extends GatewayTest {
    private final List<Socket> sockets = new ArrayList<>();
    private final Charge rest = store.memory.newGroup(false).newShare().open();

    IdleConnectionsTest() {
        rest.resize(BUDGET_BYTES - (20 << 20));
    }

    @AfterEach
    void disconnect() throws IOException {
        for (Socket socket : sockets) socket.close();
        rest.release();
    }

    @Test
    void fourHundredClientsLeaveRoomForALargeAnswer() throws IOException {
        store.add(1, Event.of("Big").withData("x".repeat(900_000)));
        for (int i = 0; i < 400; i++) assertThat(open("/healthz")).contains("200");

        var answer = StoreGrpc.newBlockingStub(connect()).read(ToWire.read(Read.of(Selection.events(Query.ALL))));

        assertThat(answer.getMatches(0).getEventsCount()).isOne();
    }

    @Test
    void subscribersLeaveRoomForANewConnectionAndSoDoThoseThatWereRefused() throws IOException {
        int refused = 0;
        while (refused < 100) {
            if (open("/v1/subscribe?timeoutMillis=60000").contains("503")) refused++;
        }

        assertThat(sockets).hasSizeGreaterThan(refused + 250);
        // Pages and requests come and go.
        rest.resize(rest.bytes() + (store.memory.totalBytes() - store.memory.usedBytes()) / 4);
        Answer answer = post("/v1/append", "{'events':[{'type':'Sold'}]}");
        assertThat(answer.status()).as("%s", answer.json()).isEqualTo(200);
    }

    private String open(String path) throws IOException {
        sockets.add(rawHttp("GET " + path + " HTTP/1.1\r\n\r\n"));
        return new BufferedReader(new InputStreamReader(sockets.getLast().getInputStream(), StandardCharsets.UTF_8))
                .readLine();
    }
}
