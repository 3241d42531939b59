package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Subscription;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps all that a subscription delivers. */
final class Subscriber implements AutoCloseable {
    private final Subscription subscription;
    private final List<StoredEvent> events = Collections.synchronizedList(new ArrayList<>());
    private final CompletableFuture<Void> end;

    Subscriber(Subscription subscription) {
        this.subscription = subscription;
        this.end = subscription.forEach(delivery -> events.addAll(delivery.events()));
    }

    void awaitExactly(List<StoredEvent> expected) {
        Position last = expected.getLast().position();
        RealProcessTest.await(
                "a delivery through " + last,
                () -> end.isDone()
                        || (!events.isEmpty() && !last.isAfter(events.getLast().position())));
        assertThat(end).isNotDone();
        assertThat(List.copyOf(events)).isEqualTo(expected);
    }

    @Override
    public void close() {
        subscription.close();
    }
}
