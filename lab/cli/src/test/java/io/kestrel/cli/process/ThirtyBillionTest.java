package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Positions whose low 32 bits wrap round during the test, through every part of a real cluster. */
class ThirtyBillionTest extends RealProcessTest {
    private static final int SALES = 200;

    @Test
    void sellsRestartsAndCatchesUpOnALogThatBeginsThere() {
        start(options(3).customise(spec -> spec.withMainClass(LateNode.class.getName())));
        KestrelClient client = client();
        List<Append> sales = IntStream.range(0, SALES)
                .mapToObj(seat -> sale("A" + seat, "fan" + seat % 10))
                .toList();
        for (int i = 0; i < SALES; i++)
            assertThat(committed(client.append(sales.get(i))).last().value()).isEqualTo(LateNode.ORIGIN + i + 1);

        LocalNode wiped = cluster.followers().getFirst();
        wiped.kill();
        wiped.wipe();
        wiped.start();
        wiped.awaitReady();
        cluster.killAllAndLoseSeals();
        cluster.startAll();

        Position last = Position.of(LateNode.ORIGIN + SALES);
        for (LocalNode node : cluster.nodes()) {
            assertThat(at(node).settle(sales.getLast())).isEqualTo(new Committed(last, last, true));
            assertThat(at(node).settle(sale("A0", "bo"))).isInstanceOf(Conflict.class);
            assertThat(at(node).read(Selection.events(Query.ALL), Consistency.FRESH)
                            .first()
                            .events())
                    .map(event -> event.position().value())
                    .isEqualTo(LongStream.rangeClosed(LateNode.ORIGIN + 1, last.value())
                            .boxed()
                            .toList());
        }
        Selection afterTheWrap = Selection.count(Query.tagged("fan:fan0")).after(Position.of(7L << 32));
        assertThat(client.read(Read.of(afterTheWrap)).first().count()).isEqualTo(18);

        List<StoredEvent> seen = new CopyOnWriteArrayList<>();
        closedAfterwards(client.subscribe(Query.tagged("fan:fan9"), Position.of(0)))
                .forEach(delivery -> seen.addAll(delivery.events()));
        await("the subscriber has every match", () -> seen.size() == SALES / 10);
        assertThat(seen.getLast().position()).isEqualTo(last);
    }
}
