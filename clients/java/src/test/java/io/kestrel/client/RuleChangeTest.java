package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.CallErrors;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RuleChangeTest {
    private static final List<Invalid.Kind> TURNED_AWAY =
            List.of(Invalid.Kind.UNAUTHENTICATED, Invalid.Kind.FORBIDDEN, Invalid.Kind.TOO_LARGE);

    private final FakeCluster cluster = new FakeCluster(1);
    private final FakeNode node = cluster.nodes.get(0);
    private final KestrelClient client = cluster.connect(0);
    private final RuleChange change = RuleChange.remove("seats");

    @AfterEach
    void close() {
        client.close();
        cluster.close();
    }

    @Test
    void aRevokedTokenOrAFullSetOfRulesDoesNotSettleALostAttempt() {
        for (Invalid.Kind kind : TURNED_AWAY) {
            node.ruleChangeFailures.add(Status.DEADLINE_EXCEEDED.asException());
            node.ruleChangeFailures.add(invalid(kind));

            assertThatThrownBy(() -> client.admin().change(change))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContainingAll(change.key(), "may or may not take effect", "is no good");
        }
    }

    @Test
    void atTheFirstAttemptTheyAreInvalid() {
        for (Invalid.Kind kind : TURNED_AWAY) {
            node.ruleChangeFailures.add(invalid(kind));

            assertThatThrownBy(() -> client.admin().change(change)).isInstanceOf(InvalidRequestException.class);
        }
    }

    @Test
    void anAttemptThatEndsBeforeTheChangeIsSentLeavesNoDoubt() {
        node.ready = false;
        AtomicInteger sendings = new AtomicInteger();
        try (KestrelClient astray = KestrelClient.builder(List.of(node.address))
                .history(UUID.randomUUID())
                .timeout(FakeCluster.PATIENCE)
                .build()) {
            var answer = CompletableFuture.runAsync(() -> astray.admin().change(change, sendings::incrementAndGet));
            FakeCluster.await(() -> cluster.requests.size() >= 3);
            node.ready = true;

            assertThatThrownBy(answer::join)
                    .cause()
                    .isInstanceOfSatisfying(
                            InvalidRequestException.class,
                            invalid -> assertThat(invalid.answer().kind()).isEqualTo(Invalid.Kind.OTHER_HISTORY));
            assertThat(sendings).hasValue(0);
        }
    }

    private static Throwable invalid(Invalid.Kind kind) {
        return CallErrors.toStatus(new InvalidRequestException(new Invalid(kind, "request", "is no good")));
    }
}
