package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Event;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A client spares a new leader, which has the backlog of its election to clear. A starved node may be left, so each test may try again. */
class NewLeaderTest {
    private static final Append SALE = Append.of(Event.of("Sold"));

    @Test
    void itsClientsLeaveAsSoonAsTheyHearOfItsElection() {
        FakeCluster.await(() -> {
            try (FakeCluster cluster = new FakeCluster(5)) {
                KestrelClient client = cluster.connectAt(1);
                long leadersBefore = client.stats().leaderChanges();
                cluster.nodes.get(0).kill();
                cluster.elect(1);
                FakeCluster.await(() -> client.append(Append.of(Event.of("Sold"))) instanceof Committed
                        && client.stats().leaderChanges() > leadersBefore);
                return cluster.homeOf(client) > 1;
            }
        });
    }

    @Test
    void anAppendThatWaitsAtAFollowerGetsTimeToGoOnByItself() {
        FakeCluster.await(() -> {
            try (FakeCluster cluster = new FakeCluster(3)) {
                KestrelClient client = cluster.connectAt(1);
                var resentNanos = new CompletableFuture<Long>();
                cluster.onAppend = group -> null;
                var answer = client.async().append(SALE);
                FakeCluster.await(() -> cluster.nodes.get(2).pings.get() > 4);

                cluster.onAppend = group -> {
                    resentNanos.complete(System.nanoTime());
                    return cluster.log.append(group);
                };
                long electedNanos = System.nanoTime();
                cluster.elect(2);

                assertThat(answer.join()).isInstanceOf(Committed.class);
                return resentNanos.join() - electedNanos >= TimeUnit.MILLISECONDS.toNanos(450);
            }
        });
    }
}
