package io.kestrel.cli.process;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.disks.Noise;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node that is sized to fit in 200 MiB may be slow, and may refuse. It must not run out of memory, which ends it. */
class SmallNodeTest extends RealProcessTest {
    private static final Query SALES = Query.tagged("show:1");

    @Test
    void aLeaderOutlastsARushFromFourHundredClientsWhoAllSubscribe() {
        start(small(options(5)));
        List<KestrelClient> servers = clients(400);
        List<LongSupplier> followers = IntStream.range(0, servers.size())
                .mapToObj(server -> follow(servers.get(server), Query.tagged("server:" + server)))
                .toList();

        int each = 100;
        commitAll(
                servers.size() * each,
                servers,
                order -> Append.of(Event.of("SeatSold", "seat:" + order, "server:" + order % servers.size())
                        .withData(noise(1_000))));

        followers.forEach(seen -> await("a subscriber's events", () -> seen.getAsLong() == each));
        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
    }

    @Test
    void aLeaderOutlastsTheLargestEventsWhileAFollowerFreezesAndCatchesUp() {
        start(small(options(5)));
        LocalNode frozen = cluster.followers().getFirst();

        frozen.pause();
        commitAll(80, clients(8), _ -> megabytes(1));
        frozen.resume();

        assertThat(salesAt(frozen)).isEqualTo(80);
        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
    }

    @Test
    void anAppendThatWouldNotFitIsRefusedWithTheRemedy() {
        start(small(options(3)));

        for (LocalNode node : cluster.nodes()) {
            for (int size : List.of(3, 7)) {
                assertThat(at(node).handle().append(megabytes(size), PATIENCE).join())
                        .isInstanceOfSatisfying(
                                AppendResult.Refused.class,
                                refused -> assertThat(refused.reason()).contains("-Xmx"));
            }
        }
        committed(client().append(sale("A1", "ada")));
        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
    }

    @Test
    void anAppendOfManyShortNamesCommitsAlsoThroughAFollowerOrElseIsRefusedWithTheRemedy() {
        start(small(options(3)));
        List<String> letters = tags(Limits.TAGS_PER_EVENT, tag -> Character.toString('0' + tag));
        Event described = Event.of("A").withMetadata(letters.stream().collect(toMap(name -> name, _ -> "v")));
        List<Event> tagged = Collections.nCopies(7_000, Event.of("A", letters, Data.EMPTY));

        for (LocalNode node : cluster.nodes()) {
            committed(at(node).settle(Append.of(Collections.nCopies(2_000, described))));
            await(
                    "the remedy",
                    () -> at(node).handle().append(Append.of(tagged), PATIENCE).join()
                                    instanceof AppendResult.Refused refused
                            && refused.reason().contains("so many parts"));
        }
        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
    }

    @Test
    void readReplicasHandOnTheLargestAppendsOfALargerVoter() {
        // The voter feeds one replica, and that one the others.
        start(options(1).replicas(3).customise(spec -> spec.plusArguments("--fan-out", "2")));

        for (int i = 0; i < 6; i++) committed(at(cluster.leader()).settle(megabytes(7)));

        for (LocalNode replica : cluster.replicas())
            assertThat(salesAt(replica)).isEqualTo(42);
    }

    /** They are stored in a few hundred bytes each, so very many arrive before the next write. */
    @Test
    void aReadReplicaCatchesUpOnEventsThatCompressToNothing() {
        start(options(1).replicas(1));
        LocalNode replica = cluster.replicas().getFirst();
        var leader = at(cluster.leader());
        Event blank = Event.of("Poster", "show:1").withData(Data.wrap(new byte[1_000_000]));

        replica.pause();
        for (int i = 0; i < 1_000; i++) committed(leader.settle(Append.of(blank)));
        replica.resume();

        assertThat(salesAt(replica)).isEqualTo(1_000);
        assertVerifies(replica);
    }

    @Test
    void aReadReplicaIndexesAndVerifiesAnAppendWithTheMostTagsAlsoAfterARestart() throws IOException {
        start(options(1).replicas(1));
        LocalNode replica = cluster.replicas().getFirst();

        committed(at(cluster.leader())
                .settle(Append.of(IntStream.range(0, Limits.EVENTS_PER_APPEND)
                        .mapToObj(event -> Event.of(
                                "SeatSold",
                                tags(Limits.TAGS_PER_EVENT, tag -> tag == 0 ? "show:1" : event + ":" + tag),
                                Data.EMPTY))
                        .toList())));

        assertThat(salesAt(replica)).isEqualTo(Limits.EVENTS_PER_APPEND);
        replica.restart();
        assertThat(salesAt(replica)).isEqualTo(Limits.EVENTS_PER_APPEND);
        assertVerifies(replica);
    }

    @Test
    void aReadReplicaAnswersAWideCountFromItsFiles() {
        start(options(1).replicas(1));
        LocalNode replica = cluster.replicas().getFirst();
        List<String> tags = tags(20, tag -> tag == 0 ? "show:1" : "t" + tag);
        // With many types, each block of postings begins with many counts.
        committed(at(cluster.leader())
                .settle(Append.of(IntStream.range(0, 2_000)
                        .mapToObj(event -> Event.of("Type" + event % 1_000, tags, Data.EMPTY))
                        .toList())));
        assertThat(salesAt(replica)).isEqualTo(2_000);
        replica.stop();
        replica.start();
        assertThat(salesAt(replica)).isEqualTo(2_000);
        var random = new Random(1);
        var wide = new Query(Stream.generate(() -> {
                    List<String> some = new ArrayList<>(tags);
                    Collections.shuffle(some, random);
                    return new Query.Item(List.of(), some.subList(0, 12));
                })
                .limit(Limits.QUERY_ITEMS)
                .toList());
        Selection count = Selection.count(wide).after(Position.of(1_700)).before(Position.of(1_751));

        assertThat(at(replica).read(count, Consistency.FRESH).first().count()).isEqualTo(50);
    }

    private void assertVerifies(LocalNode node) {
        node.awaitReady();
        assertThat(at(node).handle().admin(PATIENCE).verify().problems()).isEmpty();
        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
        assertThat(node.awaitReady().details().get("indexRebuilds")).hasToString("0");
    }

    private static List<String> tags(int count, IntFunction<String> tag) {
        return IntStream.range(0, count).mapToObj(tag).toList();
    }

    private static ClusterOptions small(ClusterOptions options) {
        return options.customise(spec -> spec.withJvmFlags(JvmFlags.small()));
    }

    private boolean allAlive() {
        return cluster.nodes().stream().allMatch(LocalNode::isAlive);
    }

    private List<KestrelClient> clients(int count) {
        return IntStream.range(0, count).mapToObj(_ -> client()).toList();
    }

    /** Sends them all at once. */
    private void commitAll(int count, List<KestrelClient> clients, IntFunction<Append> appends) {
        List<CompletableFuture<AppendResult>> answers = IntStream.range(0, count)
                .mapToObj(order -> clients.get(order % clients.size()).async().append(appends.apply(order)))
                .toList();
        for (CompletableFuture<AppendResult> answer : answers) {
            if (!answer.isDone()) await("an answer", () -> answer.isDone() || !allAlive());
            assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
            committed(answer.join());
        }
    }

    private LongSupplier follow(KestrelClient client, Query query) {
        var seen = new AtomicLong();
        closedAfterwards(client.subscribe(query, Position.of(0)))
                .forEach(delivery -> seen.addAndGet(delivery.events().size()));
        return seen::get;
    }

    private long salesAt(LocalNode node) {
        await(
                node + " to catch up",
                () -> !allAlive()
                        || at(node).tryReadOnce(Selection.count(SALES), Consistency.FRESH)
                                .isPresent());
        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
        return at(node).read(Selection.count(SALES), Consistency.FRESH).first().count();
    }

    private static Append megabytes(int count) {
        return Append.of(Collections.nCopies(count, Event.of("Poster", "show:1").withData(noise(Limits.DATA_BYTES))));
    }

    private static Data noise(int bytes) {
        return Data.wrap(Noise.bytes(0, bytes));
    }
}
