package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each letter is one node's zone. The first node leads. */
class ClientZoneTest {
    @Test
    void clientsSpreadOverTheVotersOfTheirZone() {
        assertThat(clientsAtEach("aabbc", "b")).containsExactly(0, 0, 10, 10, 0);
        assertThat(clientsAtEach("abc", "a")).containsExactly(20, 0, 0);
    }

    @Test
    void theLeaderOfFiveIsSparedEvenByClientsInItsZone() {
        assertThat(clientsAtEach("aabbc", "a")).containsExactly(0, 20, 0, 0, 0);
        assertThat(clientsAtEach("abbcc", "a")).containsExactly(0, 5, 5, 5, 5);
    }

    @Test
    void aClientLeavesAHomeThatHasBecomeTheLeaderOfFive() {
        try (FakeCluster cluster = cluster("aabbc")) {
            KestrelClient client = connect(cluster, "c");
            assertThat(cluster.homeOf(client)).isEqualTo(4);
            cluster.elect(4);
            FakeCluster.await(() ->
                    client.append(Append.of(Event.of("Sold"))) instanceof Committed && cluster.homeOf(client) != 4);
        }
    }

    @Test
    void aClientCarriesOnWithoutTheVotersOfItsZone() {
        try (FakeCluster cluster = cluster("aabbc")) {
            KestrelClient client = connect(cluster, "b");
            cluster.nodes.subList(2, 4).forEach(node -> node.frozen = true);
            assertThat(client.append(Append.of(Event.of("Sold")))).isInstanceOf(Committed.class);
        }
    }

    @Test
    void aClientWhoseZoneIsLostDoesNotStayWithTheNextLeader() {
        try (FakeCluster cluster = cluster("aabbc")) {
            KestrelClient client = connect(cluster, "a");
            assertThat(cluster.homeOf(client)).isEqualTo(1);
            cluster.nodes.subList(0, 2).forEach(FakeNode::kill);
            FakeCluster.await(() -> currentHome(cluster, client) > 1);
            int refuge = currentHome(cluster, client);

            cluster.elect(refuge);

            FakeCluster.await(() -> client.append(Append.of(Event.of("Sold"))) instanceof Committed
                    && currentHome(cluster, client) != refuge);
        }
    }

    @Test
    void subscriptionsStayInTheZone() {
        try (FakeCluster cluster = cluster("aabbc")) {
            KestrelClient client = connect(cluster, "c");
            cluster.homeOf(client);
            for (int i = 0; i < 20; i++) {
                Node chosen = CompletableFuture.supplyAsync(
                                () -> client.route.members.forFeed(false), client.route.loop)
                        .join();
                assertThat(chosen.address).isEqualTo(cluster.nodes.get(4).address);
            }
        }
    }

    @Test
    void readsGoToAReplicaInTheZoneOrElseToAny() {
        try (FakeCluster cluster = cluster("abaaaaab")) {
            List<FakeNode> replicas = List.copyOf(cluster.nodes.subList(2, 8));
            replicas.forEach(replica -> replica.voter = false);

            for (int i = 0; i < 5; i++) readUntilOneAnswers(connect(cluster, "b"), replicas.subList(5, 6));
            assertThat(replicas.subList(0, 5)).allMatch(replica -> replica.pings.get() == 0);

            readUntilOneAnswers(connect(cluster, "elsewhere"), replicas);
        }
    }

    @Test
    void aZoneThatNoNodeCouldNameIsRefused() {
        assertThatThrownBy(() -> KestrelClient.builder(List.of("localhost:1")).zone("eu west"))
                .hasMessageContaining("a zone's name");
    }

    private static int currentHome(FakeCluster cluster, KestrelClient client) {
        Node home = CompletableFuture.supplyAsync(client.route.members::home, client.route.loop)
                .join();
        return cluster.nodes.stream().map(node -> node.address).toList().indexOf(home.address);
    }

    private static void readUntilOneAnswers(KestrelClient client, List<FakeNode> nodes) {
        nodes.forEach(node -> node.reads.set(0));
        FakeCluster.await(() -> {
            client.read(Read.of(Selection.count(Query.ALL)));
            return nodes.stream().anyMatch(node -> node.reads.get() > 0);
        });
    }

    private static int[] clientsAtEach(String zones, String own) {
        try (FakeCluster cluster = cluster(zones)) {
            int[] counts = new int[zones.length()];
            for (int i = 0; i < 20; i++) counts[cluster.homeOf(connect(cluster, own))]++;
            return counts;
        }
    }

    private static FakeCluster cluster(String zones) {
        var cluster = new FakeCluster(zones.length());
        for (int n = 0; n < zones.length(); n++) cluster.nodes.get(n).zone = zones.substring(n, n + 1);
        return cluster;
    }

    private static KestrelClient connect(FakeCluster cluster, String zone) {
        KestrelClient client = KestrelClient.builder(List.of(cluster.nodes.get(0).address))
                .runtime(cluster.runtime)
                .timeout(FakeCluster.PATIENCE)
                .zone(zone)
                .build();
        FakeCluster.await(() -> client.stats().leaderChanges() > 0);
        return client;
    }
}
