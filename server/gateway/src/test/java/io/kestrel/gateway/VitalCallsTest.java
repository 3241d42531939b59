package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.Consumers;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A worker's confirmations pass an overloaded node, or else the leader is told. */
class VitalCallsTest extends GatewayTest {
    private static final String CONFIRM = "/v1/consumers/mail/confirm";
    private static final ConsumersWire.ConfirmRequest CONFIRMATION = ConsumersWire.ConfirmRequest.newBuilder()
            .setConsumer("mail")
            .setWorker("w1")
            .build();

    private final AtomicInteger confirmations = new AtomicInteger();
    private final AtomicInteger notices = new AtomicInteger();
    private volatile Supplier<Consumers.Confirmed> leader = () -> new Consumers.Confirmed(List.of(), "1");

    @BeforeEach
    void playTheLeader() {
        store.consumers = (Consumers) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Consumers.class}, (_, method, _) -> {
                    if (method.getName().equals("reportUnheardWorker")) notices.incrementAndGet();
                    if (!method.getName().equals("confirm")) return null;
                    confirmations.incrementAndGet();
                    return leader.get();
                });
    }

    @Test
    void confirmationsAndTheStatusPassWhileOtherCallsHaveAllTheMemory() {
        var channel = connect();
        var consumers = ConsumersGrpc.newBlockingStub(channel);
        consumers.confirm(CONFIRMATION);
        post(CONFIRM, "{'worker':'w1','receipts':[]}");

        Charge everything = takeAllMemory();
        try {
            assertThatThrownBy(() -> consumers.ack(ConsumersWire.AckRequest.getDefaultInstance()))
                    .hasMessageContaining("overloaded");

            assertThat(post(CONFIRM, "{'worker':'w1','receipts':[]}").status()).isEqualTo(200);
            assertThat(consumers.confirm(CONFIRMATION).getEcho()).isEqualTo("1");
            assertThat(AdminGrpc.newBlockingStub(channel)
                            .status(AdminWire.StatusRequest.getDefaultInstance())
                            .getReady())
                    .isTrue();
            // Last, since this refusal closes its connection.
            assertThat(post("/v1/consumers/mail/receive", "{}").status()).isEqualTo(503);
        } finally {
            everything.release();
        }
        assertThat(notices).hasValue(0);
    }

    @Test
    void theLeaderIsToldOfAWorkerWithNoRoomForItsHttpConnection() {
        Charge everything = takeAllMemory();
        try {
            assertThat(post(CONFIRM, "{'worker':'w1','receipts':[]}").status()).isEqualTo(503);
            awaitTheNotice();
        } finally {
            everything.release();
        }
    }

    @Test
    void theLeaderIsToldOfAWorkerWithNoRoomForItsGrpcConnection() {
        Charge everything = takeAllMemory();
        try {
            assertThatThrownBy(() -> ConsumersGrpc.newBlockingStub(connect()).confirm(CONFIRMATION))
                    .isInstanceOf(StatusRuntimeException.class);
            awaitTheNotice();
        } finally {
            everything.release();
        }
    }

    @Test
    void theLeaderIsToldOfAConfirmationThatFailsOnItsWay() {
        leader = () -> {
            throw new UnavailableException("this node is overloaded", Duration.ZERO);
        };

        assertThatThrownBy(() -> ConsumersGrpc.newBlockingStub(connect()).confirm(CONFIRMATION))
                .hasMessageContaining("overloaded");

        awaitTheNotice();
    }

    @Test
    void theLeaderIsToldOfAConfirmationThatItsWorkerGivesUp() throws IOException {
        leader = () -> {
            store.release.join();
            return new Consumers.Confirmed(List.of(), "1");
        };

        try (Socket _ = rawHttp("POST " + CONFIRM + " HTTP/1.1\r\nContent-Length: 15\r\n\r\n{\"receipts\":[]}")) {
            await("the confirmation", () -> confirmations.get() == 1);
        }

        awaitTheNotice();
    }

    @Test
    void anInvalidConfirmationExcusesNobody() {
        var consumers = ConsumersGrpc.newBlockingStub(connect());

        assertThat(post(CONFIRM, "{'nonsense':1}").status()).isEqualTo(400);
        assertThatThrownBy(() -> consumers.confirm(ConsumersWire.ConfirmRequest.getDefaultInstance()))
                .hasMessageContaining("INVALID_ARGUMENT");

        // Each connection has ended its last call before it answers the next.
        post(CONFIRM, "{'receipts':[]}");
        consumers.confirm(CONFIRMATION);
        assertThat(notices).hasValue(0);
    }

    private Charge takeAllMemory() {
        Charge everything = store.memory.newGroup(false).newShare().open();
        everything.resize(BUDGET_BYTES);
        return everything;
    }

    private void awaitTheNotice() {
        await("the notice", () -> notices.get() > 0);
    }
}
