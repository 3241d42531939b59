package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReplicaChoiceTest {
    private static final Read ANYTHING = Read.of(Selection.count(Query.ALL));

    private final FakeCluster cluster = new FakeCluster(10);
    private final List<FakeNode> replicas = List.copyOf(cluster.nodes.subList(2, 10));

    ReplicaChoiceTest() {
        replicas.forEach(replica -> replica.voter = false);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aClientOfOneVoterReadsFromAReplicaAndAppendsAtAVoter() {
        KestrelClient client = cluster.connectAndSettle();

        readUntilAReplicaAnswers(client);
        client.append(Append.of(Event.of("Sold")));

        assertThat(replicas).allMatch(replica -> replica.appends.get() == 0);
        assertThat(replicas).filteredOn(replica -> replica.pings.get() > 0).hasSizeLessThan(replicas.size());
    }

    @Test
    void clientsSpreadOverTheReplicas() {
        FakeCluster.await(() -> {
            try (KestrelClient client = cluster.connect(0)) {
                readUntilAReplicaAnswers(client);
            }
            return replicas.stream().allMatch(replica -> replica.reads.get() > 0);
        });
    }

    @Test
    void aSubscriptionThatBeganOnAVoterMovesToAReplica() {
        cluster.log.add(Event.of("Sold"));

        try (Subscription subscription = cluster.connect(0).subscribe(Query.ALL, Position.of(0))) {
            assertThat(subscription.next().events()).hasSize(1);
            FakeCluster.await(() -> replicas.stream().anyMatch(replica -> replica.streams.get() > 0));
        }
    }

    @Test
    void aDecisionGoesOnWhenEveryReplicaFreezes() {
        cluster.log.add(Event.of("Opened"));
        KestrelClient client = cluster.connectAndSettle();
        readUntilAReplicaAnswers(client);
        replicas.forEach(replica -> replica.frozen = true);

        Fact<Long> sold = Fact.count(Query.ofTypes("Sold"));
        Decision<String> sale = Decision.given(sold).then(facts -> Verdict.append(Event.of("Sold")));

        assertThat(client.decide(sale)).isInstanceOf(Outcome.Accepted.class);
    }

    private void readUntilAReplicaAnswers(KestrelClient client) {
        int before = readsAtReplicas();
        FakeCluster.await(() -> {
            client.read(ANYTHING);
            return readsAtReplicas() > before;
        });
    }

    private int readsAtReplicas() {
        return replicas.stream().mapToInt(replica -> replica.reads.get()).sum();
    }
}
