package io.kestrel.client;

import static io.kestrel.client.FakeCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The calls about consumers, the status and administration, which travel beside the appends' stream. */
class UnaryCallsTest {
    private final FakeCluster cluster = new FakeCluster(3);
    private final CompletableFuture<Void> callbackEnds = new CompletableFuture<>();

    @AfterEach
    void stop() {
        callbackEnds.complete(null);
        cluster.close();
    }

    @Test
    void theyEndWhileACallbackHoldsTheClientsThread() {
        KestrelClient client = cluster.connectAndSettle().withTimeout(Duration.ofMillis(50));
        client.async().executor().execute(callbackEnds::join);

        for (Runnable call : List.<Runnable>of(
                client::status,
                client.admin()::rules,
                client.admin()::confirmClock,
                () -> client.consumers().receive("mail", 1, Duration.ZERO),
                () -> client.consumers().ack("mail", List.of())))
            assertThat(inAThread(call))
                    .failsWithin(PATIENCE)
                    .withThrowableThat()
                    .withCauseInstanceOf(UnavailableException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyLeaveAFrozenNodeWhateverTheirTimeout(boolean receives) {
        KestrelClient client = cluster.connectAndSettle().withTimeout(Duration.ofHours(1));
        var isFirst = new AtomicBoolean(true);
        cluster.nodes.forEach(node -> node.onUnaryCall = () -> {
            if (isFirst.getAndSet(false)) node.frozen = true;
        });

        assertThat(inAThread(
                        receives ? () -> client.consumers().receive("mail", 1, Duration.ZERO) : client.admin()::top))
                .succeedsWithin(PATIENCE);
    }

    @Test
    void aConsumerDoesNotStartFromAPositionOfALostHistory() {
        UUID before = cluster.history;
        cluster.fork(0, Ancestor.Followers.EVERYONE);
        try (KestrelClient client = KestrelClient.builder(List.of(cluster.nodes.get(0).address))
                .history(before)
                .timeout(PATIENCE)
                .build()) {
            assertThatThrownBy(() -> client.consumers()
                            .put(ConsumerDefinition.of("mail", Query.ALL).after(Position.of(5))))
                    .isInstanceOfSatisfying(
                            InvalidRequestException.class,
                            invalid -> assertThat(invalid.answer().kind()).isEqualTo(Invalid.Kind.OTHER_HISTORY));
        }
    }

    private static CompletableFuture<Void> inAThread(Runnable call) {
        return CompletableFuture.runAsync(call, task -> new Thread(task).start());
    }
}
