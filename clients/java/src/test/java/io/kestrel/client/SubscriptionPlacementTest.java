package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SubscriptionPlacementTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(3);

    @Test
    void aSubscriptionLeavesTheVoterThatIsElectedAndMissesNothing() {
        KestrelClient client = cluster.connectAndSettle();
        List<Long> seen = new CopyOnWriteArrayList<>();
        client.subscribe(Query.ALL, Position.START)
                .forEach(delivery -> delivery.events()
                        .forEach(event -> seen.add(event.position().value())));
        client.append(Append.of(Event.of("Opened")));
        FakeCluster.await(() -> seen.size() == 1);
        FakeNode first = cluster.nodes.stream()
                .filter(node -> node.eventsStreamed.get() > 0)
                .findAny()
                .orElseThrow();

        cluster.elect(cluster.nodes.indexOf(first));
        FakeCluster.await(() -> {
            client.append(Append.of(Event.of("Sold")));
            return cluster.nodes.stream().anyMatch(node -> !node.equals(first) && node.eventsStreamed.get() > 0);
        });

        long head = client.count(Query.ALL);
        FakeCluster.await(() -> seen.size() >= head);
        assertThat(seen).isEqualTo(LongStream.rangeClosed(1, head).boxed().toList());
    }
}
