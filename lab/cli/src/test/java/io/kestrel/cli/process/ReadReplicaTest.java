package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.TreeStatus;
import io.kestrel.model.Verification;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadReplicaTest extends RealProcessTest {
    private static final Selection EVERYTHING = Selection.events(Query.ALL);

    /** With a fan-out of one, the replicas of a lone voter form a chain, so every hop is an inner node. */
    private void startChain(int replicas) {
        start(options(1).replicas(replicas).customise(spec -> spec.plusArguments("--fan-out", "1")));
    }

    @Test
    void theEndOfAChainPassesAppendsOnAndReadsFresh() {
        startChain(3);
        LocalNode last = atDepth(3);
        assertThat(last.status().orElseThrow().role()).isEqualTo(NodeStatus.Role.REPLICA);

        Append first = sale("A1", "ada").withKey("order-1");
        AppendResult.Committed sold = committed(at(last).settle(first));
        assertThat(at(last).settle(sale("A1", "bo"))).isInstanceOf(AppendResult.Conflict.class);
        assertThat(committed(at(last).settle(first)).first()).isEqualTo(sold.first());

        for (int seat = 0; seat < 100; seat++) {
            Position acknowledged = committed(at(cluster.leader()).settle(sale("B" + seat, "cy")))
                    .last();
            assertThat(at(last).read(Selection.count(Query.ALL), Consistency.FRESH)
                            .head())
                    .isEqualTo(acknowledged);
        }

        JsonNode replicas = kestrel("member", "list", "--json").json().path("replicas");
        assertThat(replicas.valueStream().map(replica -> replica.path("depth").asInt()))
                .containsExactly(1, 2, 3);
        assertThat(replicas.path(2).path("parent").asText())
                .isEqualTo(atDepth(2).id());
    }

    @Test
    void aSubscriberBelowAParentThatDiesOrFreezesMissesNothing() {
        startChain(3);
        LocalNode top = atDepth(1);
        LocalNode middle = atDepth(2);
        LocalNode last = atDepth(3);
        Subscriber subscriber =
                closedAfterwards(new Subscriber(at(last).handle().subscribe(Query.ALL, Position.of(0))));
        Buyers buyers = startBuyers();

        middle.kill();
        buyers.awaitMoreSales();
        await("a new parent", () -> top.id().equals(place(last).parent()));
        top.pause();
        buyers.awaitMoreSales();
        await("the voter as its parent", () -> "n1".equals(place(last).parent()));
        top.resume();
        middle.start();
        cluster.awaitReady();

        subscriber.awaitExactly(audit(buyers));
    }

    @Test
    void theLeaderHandsItsReplicasOnAndTheyOutliveIt() {
        start(options(3).replicas(2));
        Buyers buyers = startBuyers();
        LocalNode parent = cluster.node(
                Objects.requireNonNull(place(cluster.replicas().getFirst()).parent()));

        assertThat(kestrel("member", "transfer-leader", parent.id()).exitCode()).isZero();
        await(
                "a leader with no children",
                () -> place(cluster.leader()).children().isEmpty());
        cluster.leader().kill();
        buyers.awaitMoreSales();

        audit(buyers);
    }

    @Test
    void aReturningReplicaServesNothingWithoutAFreshHead() {
        startChain(2);
        LocalNode top = atDepth(1);
        LocalNode last = atDepth(2);
        LocalNode voter = cluster.leader();
        committed(at(voter).settle(sale("A1", "ada")));
        at(last).wholeLog();
        last.kill();
        committed(at(voter).settle(sale("A2", "bo")));
        at(top).wholeLog();

        // Its parent has every event, but cannot know that.
        voter.pause();
        last.start();
        last.await("running", _ -> true);
        assertThat(at(top).tryReadOnce(EVERYTHING, Consistency.FRESH)).isEmpty();
        assertThat(at(last).tryReadOnce(EVERYTHING, Consistency.ANY)).isEmpty();
        assertThat(at(last).tryOnce(sale("A3", "cy"))).isInstanceOf(AppendResult.Refused.class);
        assertThat(last.isReady()).isFalse();

        voter.resume();
        last.awaitReady();
        assertThat(at(last).read(EVERYTHING, Consistency.ANY).first().events()).hasSize(2);
    }

    @Test
    void anOldOrEmptyOrDamagedDiskIsRefilled() throws IOException {
        startChain(1);
        LocalNode replica = atDepth(1);
        Buyers buyers = startBuyers();
        await("events on its disk", () -> detail(replica, "durableIndex") > 20);
        replica.stop();
        Path old = dir.resolve("old");
        Folders.copy(replica.dataDir(), old);

        replica.wipe();
        returnsWithAllThatWasSold(replica);
        buyers.awaitMoreSales();
        replica.kill();
        replica.wipe();
        Folders.copy(old, replica.dataDir());
        returnsWithAllThatWasSold(replica);

        try (Stream<Path> files = Files.list(replica.dataDir().resolve("log"));
                FileChannel segment = FileChannel.open(
                        files.filter(file -> file.toString().endsWith(".log"))
                                .sorted()
                                .findFirst()
                                .orElseThrow(),
                        StandardOpenOption.WRITE)) {
            segment.write(ByteBuffer.wrap("damage".repeat(20).getBytes(StandardCharsets.UTF_8)), 600);
        }
        Verification verified = at(replica).handle().admin(PATIENCE).verify();
        assertThat(verified.problems()).isEmpty();
        await("a repair", () -> detail(replica, "healing", "repairedEntries") > 0);
        audit(buyers);
    }

    @Test
    void onlyTheAgreedIndexTellsThatAHashCoversAClosedKey() {
        start(options(1).replicas(1));
        committed(client().append(sale("A1", "ada")));
        Object before = hashOfEveryNode();

        client().abandon("order-2");

        assertThat(hashOfEveryNode()).isNotEqualTo(before);
        assertThat(detail(cluster.leader(), "healing", "agreedPosition")).isEqualTo(1);
    }

    private Object hashOfEveryNode() {
        Object committed = cluster.leader().awaitReady().details().get("commitIndex");
        long last = Long.parseLong(String.valueOf(committed));
        var hashes = cluster.nodes().stream()
                .map(node -> {
                    await("entry " + last + " on " + node, () -> detail(node, "healing", "agreedIndex") >= last);
                    return CopiedFilesFixture.healing(node, "agreedHash");
                })
                .distinct()
                .toList();
        assertThat(hashes).hasSize(1);
        return hashes.getFirst();
    }

    @Test
    void aDiskOfAnotherClusterIsRejectedAndALogThatDiffersIsReplaced() throws IOException {
        Path foreign = dir.resolve("foreign");
        try (LocalCluster other = LocalCluster.start(
                ClusterOptions.in(dir.resolve("other")).nodes(1).replicas(1).light())) {
            cluster = other;
            for (int seat = 0; seat < 20; seat++) committed(at(other.leader()).settle(sale("X" + seat, "mallory")));
            LocalNode theirs = other.replicas().getFirst();
            await("events on its disk", () -> detail(theirs, "healing", "agreedPosition") == 20);
            theirs.stop();
            Folders.copy(theirs.dataDir(), foreign);
        }
        startChain(1);
        LocalNode replica = atDepth(1);
        committed(at(cluster.leader()).settle(sale("A1", "ada")));
        replica.stop();
        byte[] ownName = Files.readAllBytes(replica.dataDir().resolve("replica"));

        replica.wipe();
        Folders.copy(foreign, replica.dataDir());
        replica.start();
        assertThat(replica.awaitExit()).isEqualTo(1);
        assertThat(replica.output()).contains("Nothing was changed");

        Files.write(replica.dataDir().resolve("replica"), ownName);
        returnsWithAllThatWasSold(replica);
        assertThat(detail(replica, "healing", "suffixesSetAside")).isEqualTo(1);
        assertThat(logOfEveryNode()).hasSize(1);
    }

    @Test
    void aReplicaOfAnEarlierHistoryAndAVotersDiskAreRejected() {
        startChain(1);
        LocalNode replica = atDepth(1);
        LocalNode voter = cluster.leader();
        replica.stop();
        voter.stop();
        Path votersDisk = dir.resolve("voter");
        Folders.copy(voter.dataDir(), votersDisk);
        voter.wipe();
        voter.start();
        voter.await("running", _ -> true);
        at(voter).handle().admin(PATIENCE).found();

        replica.start();
        assertThat(replica.awaitExit()).isEqualTo(1);
        assertThat(replica.output()).contains("holds history", "Nothing was changed");

        replica.wipe();
        Folders.copy(votersDisk, replica.dataDir());
        replica.start();
        assertThat(replica.awaitExit()).isEqualTo(1);
        assertThat(replica.output()).contains("belongs to node n1");
    }

    @Test
    void anEmptyReplicaNeedsTheIdBesideAnAddressThatMayBeAnotherClusters() {
        startChain(1);
        LocalNode replica = cluster.replicas().getFirst();
        UUID history = cluster.leader().awaitReady().history();
        NodeSpec usual = replica.spec();
        replica.stop();
        replica.wipe();

        Map.of("", "give --replica-of " + history + "@", UUID.randomUUID() + "@", "is not of the cluster")
                .forEach((id, why) -> {
                    replica.reconfigure(_ -> usual.plusArguments("--replica-of", id + "127.0.0.1:1"));
                    replica.start();
                    replica.await(
                            "its objection, or a history",
                            status -> status.history() != null
                                    || String.valueOf(status.waitingFor()).contains(why));
                    assertThat(replica.status().orElseThrow().history()).isNull();
                    replica.stop();
                });

        replica.reconfigure(_ -> usual.plusArguments("--replica-of", history + "@127.0.0.1:1"));
        replica.start();
        assertThat(replica.awaitReady().history()).isEqualTo(history);
    }

    @Test
    void aClientThatKnowsOneVoterSubscribesAtAReplica() {
        startChain(1);
        LocalNode replica = atDepth(1);
        LocalNode voter = cluster.leader();
        voter.await("telling of its replica", status -> status.members().size() == 2);
        KestrelClient client =
                closedAfterwards(KestrelClient.connect(voter.spec().grpc()));

        await("a subscription at the replica", () -> {
            try (var subscription = client.subscribe(Query.ALL, Position.of(0))) {
                subscription.next();
                return detail(replica, "subscriptions") > 0;
            }
        });
    }

    private void returnsWithAllThatWasSold(LocalNode replica) {
        Position sold = at(cluster.leader())
                .read(Selection.count(Query.ALL), Consistency.FRESH)
                .head();
        replica.start();
        // The first answer that it gives, however soon, must already reach that far.
        assertThat(at(replica)
                        .read(Selection.count(Query.tagged("fan:ada")), Consistency.ANY)
                        .head()
                        .value())
                .isGreaterThanOrEqualTo(sold.value());
    }

    private LocalNode atDepth(int depth) {
        Supplier<Optional<LocalNode>> found = () -> cluster.replicas().stream()
                .filter(node -> place(node).depth() == depth)
                .findAny();
        await("a replica at depth " + depth, () -> found.get().isPresent());
        return found.get().orElseThrow();
    }

    private static TreeStatus place(LocalNode node) {
        return TreeStatus.of(node.await("answering", _ -> true));
    }

    private static long detail(LocalNode node, String... path) {
        Object value = node.await("answering", _ -> true).details();
        for (String name : path) value = value instanceof Map<?, ?> map ? map.get(name) : null;
        return value instanceof Number number ? number.longValue() : -1;
    }
}
