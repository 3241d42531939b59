package io.kestrel.client;

import static io.kestrel.client.FakeCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Ancestor;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A restored cluster, and beside it a node that still has the old history. */
class RestoreTest {
    private final FakeCluster cluster = new FakeCluster(2);
    private final FakeNode leftBehind = cluster.nodes.get(1);

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aNewClientPinsNothingThatANodeSaysWhichIsNotReady() {
        leftBehind.oldHistory = cluster.history;
        leftBehind.voter = false;
        leftBehind.ready = false;
        cluster.fork(0, Ancestor.Followers.NOBODY);
        KestrelClient client = cluster.connect(1);

        assertThat(client.append(Append.of(Event.of("Sold")))).isInstanceOf(AppendResult.Committed.class);
        assertThat(client.history()).contains(cluster.history);
    }

    @Test
    void aSubscriptionOnAReplicaThatHasNotHeardOfTheRestoreEnds() {
        leftBehind.voter = false;
        leftBehind.oldHistory = cluster.history;
        KestrelClient client = cluster.connectAndSettle();
        CompletableFuture<Void> done =
                client.subscribe(Query.ALL, Position.START).forEach(delivery -> {});
        FakeCluster.await(() -> leftBehind.streams.get() > 0);

        leftBehind.cutOff();
        cluster.history = UUID.randomUUID();

        assertThat(done)
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .havingCause()
                .isInstanceOfSatisfying(
                        InvalidRequestException.class,
                        invalid -> assertThat(invalid.answer().kind()).isEqualTo(Invalid.Kind.OTHER_HISTORY));
    }
}
