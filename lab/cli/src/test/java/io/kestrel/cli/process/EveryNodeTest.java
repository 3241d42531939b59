package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Every node takes every call. */
class EveryNodeTest extends RealProcessTest {
    @Test
    void followersPassAppendsOnAndTheAnswersBack() {
        start(3);

        for (LocalNode follower : cluster.followers()) {
            Append sale = sale("via-" + follower, "ada");
            Committed sold = committed(at(follower).settle(sale));
            assertThat(at(follower).settle(sale)).isEqualTo(new Committed(sold.first(), sold.last(), true));
            assertThat(at(follower).settle(sale("via-" + follower, "bo").askingForMissed()))
                    .isInstanceOfSatisfying(Conflict.class, conflict -> {
                        assertThat(conflict.cause()).isEqualTo(new AppendResult.BrokenClause(0, sold.last()));
                        assertThat(Objects.requireNonNull(conflict.missed()).events())
                                .map(StoredEvent::event)
                                .isEqualTo(sale.events());
                    });
        }

        assertThat(logOfEveryNode()).hasSize(2);
    }

    @Test
    void aFollowerResolvesItsOwnClientsAppends() {
        start(3);
        LocalNode follower = cluster.followers().getFirst();
        committed(at(follower).settle(sale("A1", "ada")));
        AtomicInteger rivals = new AtomicInteger();

        cluster.leader().await("a follower's findings", status -> {
            assertThat(at(follower).settle(sale("A1", "rival" + rivals.incrementAndGet())))
                    .isInstanceOf(Conflict.class);
            return String.valueOf(status.details().get("fronts")).matches(".*adopted=[1-9].*");
        });
    }

    @Test
    void freshAndAtLeastReadsSeeASaleAcknowledgedByAnyOtherNode() {
        start(3);
        int seat = 0;

        for (int round = 0; round < 10; round++) {
            for (LocalNode seller : cluster.nodes()) {
                for (LocalNode reader : cluster.nodes()) {
                    Position sold = committed(at(seller).settle(sale("A" + ++seat, "ada")))
                            .last();
                    Consistency consistency = round % 2 == 0 ? Consistency.FRESH : Consistency.atLeast(sold);
                    assertThat(at(reader)
                                    .read(Selection.count(Query.tagged("fan:ada")), consistency)
                                    .first()
                                    .count())
                            .as("%s at %s after a sale at %s", consistency, reader, seller)
                            .isEqualTo(seat);
                }
            }
        }
    }

    @Test
    void aNodeThatSleptThroughSalesGivesNoStaleFreshRead() {
        start(3);
        for (boolean leading : List.of(false, true)) {
            LocalNode sleeper = leading ? cluster.leader() : cluster.followers().getFirst();
            at(sleeper).wholeLog();
            sleeper.pause();
            Position sold = committed(at(cluster.leader()).settle(sale("while-" + leading, "ada")))
                    .last();

            // The read waits in the socket, so it is among the first things that the node sees.
            var read = CompletableFuture.supplyAsync(
                    () -> at(sleeper).read(Selection.count(Query.ALL), Consistency.FRESH), Thread::startVirtualThread);
            sleeper.resume();

            assertThat(read.join().head()).isEqualTo(sold);
        }
    }

    @Test
    void aReadFailsRatherThanFallShortOfAtLeast() {
        start(3);
        Position head = committed(client().append(sale("A1", "ada"))).last();

        for (LocalNode node : cluster.nodes()) {
            assertThat(at(node).tryReadOnce(
                                    Selection.count(Query.ALL), Consistency.atLeast(Position.of(head.value() + 1))))
                    .isEmpty();
        }
    }
}
