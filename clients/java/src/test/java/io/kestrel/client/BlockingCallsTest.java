package io.kestrel.client;

import static io.kestrel.client.FakeCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.decision.Decision;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A blocking call on the event loop throws, and so it must have done nothing. */
class BlockingCallsTest {
    private final FakeCluster cluster = new FakeCluster(1);
    private final KestrelClient client = cluster.connectAndSettle();

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void itSendsNothing() {
        assertThrowsOnTheLoop(() -> client.append(Append.of(Event.of("Appended"))));
        assertThrowsOnTheLoop(() -> client.decide(Decision.toAppend(Event.of("Decided"))));
        assertThrowsOnTheLoop(() -> client.abandon("order-17"));

        // One connection carries them all, so this comes after any of those.
        assertThat(client.append(Append.of(Event.of("Sold")).withKey("order-17")))
                .isInstanceOf(Committed.class);
        assertThat(cluster.log.events()).containsExactly(Event.of("Sold"));
    }

    @Test
    void itTakesNoDeliveryFromASubscription() {
        cluster.log.add(Event.of("Sold"));
        Subscription subscription = client.subscribe(Query.ALL, Position.START);

        assertThrowsOnTheLoop(subscription::next);

        assertThat(subscription.next(PATIENCE).events()).hasSize(1);
    }

    private void assertThrowsOnTheLoop(Callable<?> call) {
        assertThat(client.async().executor().submit(call))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withCauseInstanceOf(IllegalStateException.class);
    }
}
