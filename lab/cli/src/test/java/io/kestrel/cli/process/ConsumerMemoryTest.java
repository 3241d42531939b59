package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.Nack;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.model.UnavailableException;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The most consumers, with the longest order keys and the largest queries, on the smallest nodes. */
class ConsumerMemoryTest extends RealProcessTest {
    private static final List<String> NAMES = IntStream.range(0, ConsumerLimits.CONSUMERS)
            .mapToObj(number -> "c" + number)
            .toList();

    private static final List<String> THIRTY = NAMES.subList(0, 30);
    /** With 512 MiB of heap, so many fill half of the share of one of thirty consumers, which then defers what waits for them. */
    private static final int KEYS_OF_HALF_A_SHARE = 150;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void oneAppendWithTheLongestOrderKeysGoesOutInItsTurn() {
        start(options(1).replicas(1).customise(ConsumerMemoryTest::small));
        KestrelClient kestrel = client();
        List<Position> messages = holdUpAWideMessage(plainCalls(), NAMES, 1);

        workOff(kestrel, NAMES, messages);
    }

    @Test
    void aFolderWithMoreOpenKeysThanTheHeapIsWorkedOff() throws IOException {
        List<Position> messages = holdUpAWideMessage(startAnEarlierRelease(), THIRTY, 1);

        restartAsSmallNodesOfThisRelease();

        workOff(client(), THIRTY, messages);
    }

    @Test
    void aFolderWithMoreDeferredKeysThanTheHeapIsWorkedOff() throws IOException {
        List<Position> messages = holdUpAWideMessage(startAnEarlierRelease(), THIRTY, KEYS_OF_HALF_A_SHARE);
        awaitTheDeferrals();

        restartAsSmallNodesOfThisRelease();

        workOff(client(), THIRTY, messages);
    }

    @Test
    void aFolderWithTheLargestQueriesIsServed() throws IOException {
        PlainCalls before = startAnEarlierRelease();
        for (String name : NAMES) before.put(ConsumerDefinition.of(name, largestQuery()));

        restartAsSmallNodesOfThisRelease();

        KestrelClient kestrel = client();
        workOff(
                kestrel,
                NAMES,
                List.of(committed(kestrel.append(Append.of(Event.of("A")))).first()));
        try {
            assertThat(closedAfterwards(KestrelClient.builder(cluster.addressList())
                                    .timeout(Duration.ofSeconds(15))
                                    .build())
                            .consumers()
                            .list())
                    .hasSameSizeAs(NAMES);
        } catch (UnavailableException _) {
            // A small node may refuse so large an answer.
        }
        requireEveryNodeToServe(kestrel);
    }

    /** Its share is that of one of a hundred, and holds about forty messages. */
    @Test
    void aStrictConsumerReadsOnPastMoreParkedKeysThanItHasMemoryFor() {
        start(options(1).customise(ConsumerMemoryTest::small));
        KestrelClient kestrel = client();
        for (String name : NAMES)
            kestrel.consumers()
                    .put(ConsumerDefinition.of(name, Query.ofTypes("Sold"))
                            .orderBy("k")
                            .strict(true)
                            .maxAttempts(1)
                            .ackWithin(Duration.ofHours(1)));
        List<Position> first = appendToEachOf(kestrel, 300);
        List<Position> second = appendToEachOf(kestrel, 300);
        assertThat(settle(kestrel, 300, Nack.failed("no", Duration.ZERO))).hasSameElementsAs(first);

        for (int run = 0; run < 2; run++) {
            append(kestrel, List.of("k0"));
            Position free = append(kestrel, List.of("k-free"));
            assertThat(settle(kestrel, 1, null)).containsExactly(free);
            cluster.stopAll();
            cluster.startAll();
            cluster.awaitReady();
        }

        kestrel.consumers().discard("c0", first.get(1));
        assertThat(settle(kestrel, 1, null)).containsExactly(second.get(1));
        assertThat(kestrel.consumers().replay("c0")).isEqualTo(299);
        List<Position> handled = settle(kestrel, 600, null);
        assertThat(handled).doesNotHaveDuplicates().doesNotContain(first.get(1), second.get(1));
        for (int key = 2; key < 300; key++) assertThat(handled).containsSubsequence(first.get(key), second.get(key));
        assertThat(kestrel.consumers().list().getFirst().lagEvents()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"k", "#"})
    void aStrictConsumerReadsOnPastParkedMessagesThatHaveNoOrderKey(String orderBy) {
        start(options(1).customise(ConsumerMemoryTest::small));
        KestrelClient kestrel = client();
        for (String name : NAMES)
            kestrel.consumers()
                    .put(ConsumerDefinition.of(name, Query.ofTypes("Sold"))
                            .orderBy(orderBy)
                            .strict(true)
                            .maxAttempts(1)
                            .ackWithin(Duration.ofHours(1)));
        List<Position> parked = Stream.generate(() -> append(kestrel, List.of("other")))
                .limit(200)
                .toList();
        assertThat(settle(kestrel, 200, Nack.failed("no", Duration.ZERO))).containsExactlyInAnyOrderElementsOf(parked);

        for (int run = 0; run < 2; run++) {
            Position free =
                    append(kestrel, List.of("k-free", "#" + parked.getFirst().value()));
            assertThat(settle(kestrel, 1, null)).containsExactly(free);
            assertThat(kestrel.consumers().list().getFirst().position().value())
                    .isLessThan(parked.getFirst().value());
            cluster.stopAll();
            cluster.startAll();
            cluster.awaitReady();
        }

        kestrel.consumers().discard("c0", parked.get(1));
        kestrel.consumers().replay("c0", parked.getFirst());
        assertThat(settle(kestrel, 1, null)).containsExactly(parked.getFirst());
        await(
                "the position before the oldest message that is left",
                () -> kestrel.consumers().list().getFirst().position().value() + 1
                        == parked.get(2).value());
        assertThat(kestrel.consumers().replay("c0")).isEqualTo(198);
        assertThat(settle(kestrel, 198, null)).containsExactlyInAnyOrderElementsOf(parked.subList(2, 200));
        await("no lag", () -> kestrel.consumers().list().getFirst().lagEvents() == 0);
        await(
                "its position",
                () -> kestrel.consumers().list().getFirst().position().isAfter(parked.getLast()));
    }

    private static List<Position> appendToEachOf(KestrelClient kestrel, int keys) {
        return IntStream.range(0, keys)
                .mapToObj(key -> append(kestrel, List.of("k" + key)))
                .toList();
    }

    /** Acknowledges so many messages of the first consumer, or gives them back. */
    private List<Position> settle(KestrelClient kestrel, int messages, @Nullable Nack nack) {
        List<Position> settled = new ArrayList<>();
        await(messages + " messages", () -> {
            for (ConsumerMessage message : kestrel.consumers().receive("c0", 100, Duration.ofSeconds(1))) {
                settled.add(message.position());
                if (nack == null) kestrel.consumers().ack("c0", List.of(message.receipt()));
                else kestrel.consumers().nack("c0", List.of(message.receipt()), nack);
            }
            return settled.size() >= messages;
        });
        return settled;
    }

    /** That release puts the deferrals of all consumers that are in use into one batch. */
    @Test
    void aSmallReplicaFollowsALogWithAHugeBatchOfDeferrals() throws IOException {
        PlainCalls before = startAnEarlierRelease();
        LocalNode replica = cluster.replicas().getFirst();
        LocalNode voter = cluster.leader();
        replica.stop();
        List<String> keys = Stream.generate(this::longestKey).limit(1000).toList();
        before.append(soldWith(keys.subList(0, KEYS_OF_HALF_A_SHARE)));
        createAndUse(before, THIRTY);
        before.append(soldWith(keys));
        awaitTheDeferrals();
        voter.stop();
        voter.reconfigure(spec -> spec.withJvmFlags(JvmFlags.light()));
        voter.start();
        Position probe =
                committed(client().append(Append.of(Event.of("Probe")))).first();

        replica.reconfigure(ConsumerMemoryTest::small);
        replica.start();

        await(
                "the replica's fate",
                () -> !replica.isAlive()
                        || replica.status()
                                .filter(status ->
                                        status.ready() && status.head().equals(probe))
                                .isPresent());
        assertThat(replica.isAlive()).isTrue();
    }

    private PlainCalls startAnEarlierRelease() throws IOException {
        PreviousRelease previous = PreviousRelease.findOrBuild(PreviousRelease.WITHOUT_MEMORY_LIMITS);
        start(options(1).replicas(1).customise(spec -> previous.runs(spec.withJvmFlags(JvmFlags.light()))));
        return plainCalls();
    }

    private PlainCalls plainCalls() {
        return closedAfterwards(new PlainCalls(cluster.leader(), at(cluster.leader())));
    }

    private void restartAsSmallNodesOfThisRelease() {
        cluster.stopAll();
        cluster.nodes().forEach(node -> node.reconfigure(ConsumerMemoryTest::small));
        cluster.startAll();
        cluster.awaitReady();
    }

    /** By the folder's size, since any call about consumers would end their batch early. */
    private void awaitTheDeferrals() {
        File folder = cluster.leader().dataDir().toFile();
        await("the deferrals", () -> bytesIn(folder) > 20 << 20);
    }

    private static long bytesIn(File folder) {
        return folder.listFiles() instanceof File[] files
                ? Stream.of(files).mapToLong(ConsumerMemoryTest::bytesIn).sum()
                : folder.length();
    }

    private static NodeSpec small(NodeSpec spec) {
        return spec.withJvmFlags(JvmFlags.small());
    }

    private static Query largestQuery() {
        return new Query(IntStream.range(0, Limits.QUERY_ITEMS)
                .mapToObj(item -> new Query.Item(
                        IntStream.range(0, 16)
                                .mapToObj(type -> Character.toString('A' + (item + type) % 26))
                                .toList(),
                        List.of()))
                .toList());
    }

    /** Appends three messages, of which the second has 1,000 keys, and shares some with each of the others. Every consumer finds them. */
    private List<Position> holdUpAWideMessage(PlainCalls kestrel, List<String> names, int firstKeys) {
        List<String> keys = Stream.generate(this::longestKey).limit(1000).toList();
        List<Position> messages = Stream.of(keys.subList(0, firstKeys), keys, keys.subList(999, 1000))
                .map(tags -> kestrel.append(soldWith(tags)))
                .toList();
        createAndUse(kestrel, names);
        return messages;
    }

    private static Position append(KestrelClient kestrel, List<String> tags) {
        return committed(kestrel.append(soldWith(tags))).first();
    }

    private static Append soldWith(List<String> tags) {
        List<Event> events = tags.stream()
                .gather(Gatherers.windowFixed(Limits.TAGS_PER_EVENT))
                .map(some -> Event.of("Sold", some.toArray(String[]::new)))
                .toList();
        return Append.of(events);
    }

    private static void createAndUse(PlainCalls kestrel, List<String> names) {
        for (String name : names)
            kestrel.put(ConsumerDefinition.of(name, Query.ofTypes("Sold"))
                    .orderBy("k")
                    .ackWithin(Duration.ofHours(1)));
        names.forEach(kestrel::takeOneAndGiveItBack);
    }

    /** It hardly compresses, and takes two bytes of heap for each character. */
    private String longestKey() {
        byte[] noise = new byte[765];
        random.nextBytes(noise);
        return "kж" + Base64.getEncoder().encodeToString(noise);
    }

    private void workOff(KestrelClient kestrel, List<String> names, List<Position> messages) {
        for (Position expected : messages) {
            List<Receipt> out = new ArrayList<>();
            for (String name : names) {
                ConsumerMessage message = receive(kestrel, name);
                assertThat(message.position()).isEqualTo(expected);
                out.add(message.receipt());
            }
            for (Receipt receipt : out)
                assertThat(kestrel.consumers().ack(receipt.consumer(), List.of(receipt)))
                        .isEmpty();
        }
        requireEveryNodeToServe(kestrel);
    }

    private ConsumerMessage receive(KestrelClient kestrel, String name) {
        List<ConsumerMessage> received = new ArrayList<>();
        await("a message of " + name, () -> {
            assertThat(cluster.nodes()).noneMatch(LocalNode::endedByItself);
            return received.addAll(kestrel.consumers().receive(name, 10, Duration.ofSeconds(1)));
        });
        assertThat(received.size()).isOne();
        return received.getFirst();
    }

    private void requireEveryNodeToServe(KestrelClient kestrel) {
        String tag = "probe:" + random.nextLong();
        committed(kestrel.append(Append.of(Event.of("Probe", tag))));
        for (LocalNode node : cluster.nodes())
            assertThat(at(node).events(Query.tagged(tag))).hasSize(1);
    }
}
