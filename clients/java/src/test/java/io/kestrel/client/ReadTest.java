package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Append;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.Wire;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReadTest {
    private static final Selection EVERYTHING = Selection.events(Query.ALL);

    private final FakeCluster cluster = new FakeCluster(3);

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void readsNeverGoBack() {
        cluster.nodes.forEach(node -> node.headAtMost = 0);
        KestrelClient client = cluster.connectAndSettle();
        client.append(Append.of(Event.of("E")));

        assertThat(client.read(Read.of(EVERYTHING).with(Consistency.ANY)).head())
                .isEqualTo(Position.of(1));
    }

    @Test
    void clientsSpreadTheirReadsOverTheFollowers() {
        List<KestrelClient> clients =
                IntStream.range(0, 30).mapToObj(i -> cluster.connect(0)).toList();

        FakeCluster.await(() -> {
            clients.forEach(client -> client.count(Query.ALL));
            return cluster.nodes.get(1).reads.get() > 0
                    && cluster.nodes.get(2).reads.get() > 0;
        });
    }

    @Test
    void theLeaderTakesSomeReadsOffALoneFollower() {
        List<KestrelClient> clients =
                IntStream.range(0, 60).mapToObj(i -> cluster.connectAndSettle()).toList();
        cluster.nodes.get(2).kill();
        // By the end of this round every client has met the dead node, if it read there.
        clients.forEach(client -> client.count(Query.ALL));
        int byLeader = cluster.nodes.get(0).reads.get();
        int byFollower = cluster.nodes.get(1).reads.get();

        clients.forEach(client -> client.count(Query.ALL));

        assertThat(cluster.nodes.get(0).reads.get()).isGreaterThan(byLeader);
        assertThat(cluster.nodes.get(1).reads.get()).isGreaterThan(byFollower);
    }

    @Test
    void readsLeaveNodesThatAreCutOffOrFrozen() {
        KestrelClient client = cluster.connectAt(1);
        cluster.nodes.get(1).cutOff();
        cluster.nodes.get(2).frozen = true;
        add(3);

        assertThat(client.count(Query.ALL)).isEqualTo(3);
    }

    @Test
    void aCostlyReadLeavesNodesThatAreCutOffOrFrozenToo() {
        KestrelClient client = cluster.connectAt(1);
        cluster.nodes.get(1).cutOff();
        cluster.nodes.get(2).frozen = true;
        add(3);

        assertThat(client.count(Query.tagged("big", "small"))).isZero();
    }

    @Test
    void aCostlyReadIsNotBegunAgainOnOtherNodes() {
        Query costly = Query.tagged("big", "bigger");
        cluster.endless = costly;
        KestrelClient client = cluster.connectAndSettle();

        var answer = client.async().read(Read.of(Selection.count(costly)));
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1500));

        assertThat(answer).isNotDone();
        // A node that is starved of a core for a moment may be left once.
        assertThat(cluster.endlessReadsBegun.get()).isLessThanOrEqualTo(2);
    }

    @Test
    void readsThatMayLagLeaveANodeThatHasLostTheLeader() {
        KestrelClient client = cluster.connectAt(1);
        cluster.nodes.get(1).cutOff();
        cluster.nodes.get(2).cutOff();
        add(3);

        FakeCluster.await(
                () -> client.read(Read.of().with(Consistency.ANY)).head().value() == 3);
    }

    @Test
    void aLongReadIsPagedAsOfOneHeadWhileTheLogGrows() {
        add(50);
        cluster.pageEvents = 7;
        cluster.timer.scheduleWithFixedDelay(() -> add(1), 0, 1, TimeUnit.MILLISECONDS);

        ReadResult result = cluster.connect(0).read(Read.of(EVERYTHING, EVERYTHING.backwards(), EVERYTHING.limit(20)));

        long head = result.head().value();
        assertThat(positions(result.matches().get(0).events())).isEqualTo(range(1, head));
        assertThat(positions(result.matches().get(1).events()))
                .isEqualTo(range(1, head).stream()
                        .sorted(Comparator.reverseOrder())
                        .toList());
        assertThat(positions(result.matches().get(2).events())).isEqualTo(range(1, 20));
        assertThat(result.matches()).map(Matches::truncated).containsExactly(false, false, true);
    }

    @Test
    void aLongReadKeepsItsDeadlineIfTheLoopIsHeldUpBetweenItsPages() {
        add(1_000);
        cluster.pageEvents = 1;
        cluster.nodes.forEach(node -> node.readMillis = 10);
        AsyncClient client = cluster.connectAndSettle().async().withTimeout(Duration.ofSeconds(3));
        var failure = client.read(Read.of(EVERYTHING)).handle((result, why) -> why);
        FakeCluster.await(() -> client.stats().reads() > 1);

        client.executor().execute(failure::join);

        assertThat(failure).succeedsWithin(FakeCluster.PATIENCE);
        assertThat(failure.join())
                .isInstanceOf(CompletionException.class)
                .hasCauseInstanceOf(UnavailableException.class);
    }

    @Test
    void aScanKeepsItsHeadWhenItsNodeDies() {
        add(3000);
        cluster.pageEvents = 10;
        List<StoredEvent> seen = new ArrayList<>();
        try (Scan scan = cluster.connectAndSettle().scan(EVERYTHING, Consistency.FRESH)) {
            streamingNode().kill();
            add(5);
            scan.forEach(seen::add);
            assertThat(scan.head()).isEqualTo(Position.of(3000));
        }
        assertThat(positions(seen)).isEqualTo(range(1, 3000));
    }

    @Test
    void aScanThatChangesNodeDoesNotSearchAgain() {
        add(30);
        cluster.log.add(Event.of("Rare"));
        cluster.firstScanStallsAt = 25;

        try (Scan scan = cluster.connectAndSettle().scan(Selection.events(Query.ofTypes("Rare")), Consistency.FRESH)) {
            streamingNode().kill();
            assertThat(scan).hasSize(1);
        }

        assertThat(cluster.scans).map(Wire.Selection::getAfter).containsExactly(0L, 25L);
    }

    @Test
    void aVisitorIsShownEachEventOnceAlsoWhenItsNodeDies() {
        UUID id = UUID.randomUUID();
        cluster.log.add(
                Event.of("Sold", "seat:A1", "fan:é").withData("80").withId(id).withMetadata(Map.of("by", "web")));
        add(19);
        cluster.pageEvents = 3;
        Transcript seen = new Transcript();
        KestrelClient client = cluster.connectAndSettle();
        CompletableFuture<Void> done = client.async().follow(Query.ALL, Position.START, seen);
        FakeCluster.await(() -> seen.through > 0);

        streamingNode().kill();
        add(20);

        FakeCluster.await(() -> seen.through == 40);
        assertThat(seen.events)
                .hasSize(40)
                .startsWith("1 Sold seat:A1 fan:é (80) " + id + " by=web")
                .endsWith("40 E ()");
        client.close();
        assertThat(done).succeedsWithin(FakeCluster.PATIENCE);
    }

    @Test
    void aVisitorThatThrowsIsNotShownTheSameEventAgain() {
        add(3);
        Transcript seen = new Transcript() {
            @Override
            public void end() {
                super.end();
                throw new ArithmeticException();
            }
        };

        CompletableFuture<Void> done = cluster.connectAndSettle().async().follow(Query.ALL, Position.START, seen);

        assertThatThrownBy(done.orTimeout(30, TimeUnit.SECONDS)::join).hasCauseInstanceOf(ArithmeticException.class);
        assertThat(seen.events).hasSize(1);
    }

    @Test
    void aSubscriptionResumesWithoutGapOrDuplicateWhenItsNodeDies() {
        followWhileItsNode(FakeNode::kill);
    }

    @Test
    void aSubscriptionLeavesANodeThatGoesSilent() {
        followWhileItsNode(node -> node.frozen = true);
    }

    @Test
    void aSubscriptionLeavesANodeThatReportsProgressButMakesNone() {
        followWhileItsNode(FakeNode::cutOff);
    }

    @Test
    void aSubscriberThatStopsAskingStopsTheFlow() {
        Event large = Event.of("E").withData(Data.wrap(new byte[1 << 20]));
        for (int i = 0; i < 40; i++) cluster.log.add(large);
        cluster.pageEvents = 1;
        KestrelClient client = cluster.connectAndSettle();
        Subscription idle = client.subscribe(Query.ALL, Position.START);
        idle.next();

        Subscription eager = client.subscribe(Query.ALL, Position.START);
        FakeCluster.await(() -> eager.next().through().value() == 40);

        assertThat(cluster.nodes.stream()
                        .mapToLong(node -> node.eventsStreamed.get())
                        .sum())
                .isLessThan(40 + 20);
        assertThat(idle.next().through()).isEqualTo(Position.of(2));
    }

    @Test
    void closingTheClientEndsItsSubscriptions() {
        KestrelClient client = cluster.connectAndSettle();
        Subscription subscription = client.subscribe(Query.ALL, Position.START);
        CompletableFuture<Void> done = subscription.forEach(delivery -> client.close());

        assertThat(done).succeedsWithin(FakeCluster.PATIENCE);
        assertThatThrownBy(subscription::next).isInstanceOf(CancellationException.class);
    }

    @Test
    void statusSkipsAnAddressThatDoesNotAnswer() {
        cluster.nodes.get(0).kill();
        try (KestrelClient client = KestrelClient.connect(
                cluster.history + "@" + cluster.nodes.get(0).address, cluster.nodes.get(1).address)) {
            assertThat(client.withTimeout(FakeCluster.PATIENCE).status().node()).isEqualTo("n1");
        }
    }

    private void followWhileItsNode(Consumer<FakeNode> fails) {
        add(20);
        cluster.pageEvents = 3;
        List<StoredEvent> seen = new CopyOnWriteArrayList<>();
        cluster.connectAndSettle()
                .subscribe(Query.ALL, Position.of(4))
                .forEach(delivery -> seen.addAll(delivery.events()));
        FakeCluster.await(() -> !seen.isEmpty());

        fails.accept(streamingNode());
        add(20);

        FakeCluster.await(() -> seen.size() >= 36);
        assertThat(positions(seen)).isEqualTo(range(5, 40));
    }

    private FakeNode streamingNode() {
        return cluster.nodes.stream()
                .filter(node -> node.streams.get() > 0)
                .findFirst()
                .orElseThrow();
    }

    private void add(int events) {
        for (int i = 0; i < events; i++) cluster.log.add(Event.of("E"));
    }

    private static List<Long> positions(List<StoredEvent> events) {
        return events.stream().map(event -> event.position().value()).toList();
    }

    private static List<Long> range(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    private static class Transcript implements EventVisitor {
        final List<String> events = new CopyOnWriteArrayList<>();
        volatile long through;
        private String event = "";

        @Override
        public void begin(long position, long timestampMillis) {
            event = Long.toString(position);
        }

        @Override
        public void type(byte[] bytes, int offset, int length) {
            tag(bytes, offset, length);
        }

        @Override
        public void tag(byte[] bytes, int offset, int length) {
            event += " " + new String(bytes, offset, length, StandardCharsets.UTF_8);
        }

        @Override
        public void data(byte[] bytes, int offset, int length) {
            event += " (" + new String(bytes, offset, length, StandardCharsets.UTF_8) + ")";
        }

        @Override
        public void id(UUID id) {
            event += " " + id;
        }

        @Override
        public void metadata(String name, String value) {
            event += " " + name + "=" + value;
        }

        @Override
        public void end() {
            events.add(event);
        }

        @Override
        public void through(Position position) {
            through = position.value();
        }
    }
}
