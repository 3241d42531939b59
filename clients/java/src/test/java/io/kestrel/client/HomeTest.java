package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomeTest {
    private static final Read ANYTHING = Read.of(Selection.count(Query.ALL));
    private static final Refused OVERLOADED = new Refused("this node is overloaded", Duration.ofMillis(20));

    @Test
    void clientsSpareTheLeaderOfThree() {
        assertThat(clientsAtEach(3, 12)).containsExactly(0, 6, 6);
    }

    @Test
    void theLeaderSharesTheClientsOfALostFollowerWithTheOtherOne() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            List<KestrelClient> clients = IntStream.range(0, 30)
                    .mapToObj(each -> cluster.connectAt(1))
                    .toList();
            cluster.nodes.get(1).kill();

            for (KestrelClient client : clients)
                assertThat(client.append(Append.of(Event.of("Sold")))).isInstanceOf(Committed.class);

            assertThat(cluster.nodes.get(0).appends).hasPositiveValue();
            assertThat(cluster.nodes.get(2).appends).hasPositiveValue();
        }
    }

    @Test
    void clientsSpareTheLeaderOfFive() {
        assertThat(clientsAtEach(5, 20)).containsExactly(0, 5, 5, 5, 5);
    }

    @Test
    void readsAndAppendsGoToTheSameFollower() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            // A node that is starved of a core for a moment may be left.
            FakeCluster.await(() -> {
                KestrelClient client = cluster.connectAt(2);
                FakeNode home = cluster.nodes.get(2);
                home.appends.set(0);
                home.reads.set(0);
                client.read(ANYTHING);
                int reads = home.reads.get();
                client.append(Append.of(Event.of("Sold")));
                return reads == 1 && home.appends.get() == 1 && client.stats().resends() == 0;
            });
        }
    }

    @Test
    void aClientHasTheSameHomeAfterAnElectionInWhichEveryNodeRefusedIt() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            KestrelClient client = cluster.connectAt(1);
            cluster.onAppend = group -> group.answerAll(new Refused("no leader", Duration.ofMinutes(1)));
            cluster.nodes.get(0).kill();
            var answer = client.async().append(Append.of(Event.of("Sold")));
            FakeCluster.await(() -> cluster.homeOf(client) != 1);

            cluster.onAppend = cluster.log::append;
            cluster.elect(2);

            assertThat(answer.join()).isInstanceOf(Committed.class);
            assertThat(cluster.homeOf(client)).isEqualTo(1);
        }
    }

    @Test
    void anAppendThatAFollowerPassedToTheOldLeaderIsSentAgain() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            KestrelClient client = cluster.connectAt(1);
            cluster.onAppend = group -> {
                cluster.onAppend = cluster.log::append;
                cluster.nodes.get(0).frozen = true;
                cluster.timer.schedule(() -> cluster.elect(2), 50, TimeUnit.MILLISECONDS);
                return null;
            };

            assertThat(client.append(Append.of(Event.of("Sold")))).isInstanceOf(Committed.class);
        }
    }

    @Test
    void appendsLeaveAHomeThatIsDeadFrozenUnreadyOrCutOff() {
        List<Consumer<FakeNode>> faults =
                List.of(FakeNode::kill, node -> node.frozen = true, node -> node.ready = false, FakeNode::cutOff);
        for (Consumer<FakeNode> fault : faults) {
            try (FakeCluster cluster = new FakeCluster(3)) {
                KestrelClient client = cluster.connectAt(1);
                fault.accept(cluster.nodes.get(1));

                assertThat(client.append(Append.of(Event.of("Sold")))).isInstanceOf(Committed.class);
                assertThat(cluster.homeOf(client)).isNotEqualTo(1);
            }
        }
    }

    @Test
    void aHomeThatServesIsNotLeftForRefusingItsExcess() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            // A node that is starved of a core for a moment may be left.
            FakeCluster.await(() -> {
                KestrelClient client = cluster.connectAt(1);
                client.append(Append.of(Event.of("Sold")));
                cluster.nodes.get(1).appends.set(0);
                cluster.onAppend = group -> {
                    cluster.onAppend = cluster.log::append;
                    return group.answerAll(OVERLOADED);
                };
                return client.append(Append.of(Event.of("Sold"))) instanceof Committed
                        && cluster.nodes.get(1).appends.get() == 2;
            });
        }
    }

    @Test
    void oneThatRefusesEveryAppendAsExcessIsLeft() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            KestrelClient client = cluster.connectAt(1);
            client.append(Append.of(Event.of("Sold")));
            cluster.onAppend = group ->
                    cluster.nodes.get(2).appends.get() > 0 ? cluster.log.append(group) : group.answerAll(OVERLOADED);

            assertThat(client.append(Append.of(Event.of("Sold")))).isInstanceOf(Committed.class);
        }
    }

    @Test
    void appendsLeaveACutOffHomeThatRefusesReads() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            KestrelClient client = cluster.connectAt(1);
            cluster.nodes.get(1).cutOff();
            cluster.nodes.get(1).refusesReads = true;

            assertThat(client.append(Append.of(Event.of("Sold")))).isInstanceOf(Committed.class);
        }
    }

    @Test
    void appendsLeaveACutOffHomeWhileAnswersQueue() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            KestrelClient client = cluster.connectAt(1);
            for (int i = 0; i < 20; i++) client.read(ANYTHING);
            cluster.nodes.forEach(node -> node.readMillis = 120);
            for (int i = 0; i < 3; i++) client.read(ANYTHING);
            cluster.nodes.get(1).cutOff();

            var answer = client.async().withTimeout(Duration.ofSeconds(8)).append(Append.of(Event.of("Sold")));
            while (!answer.isDone()) client.read(ANYTHING);

            assertThat(answer.join()).isInstanceOf(Committed.class);
        }
    }

    @Test
    void aRefusalDoesNotSendAClientToAdvertisedAddressesThatHaveNeverAnswered() throws IOException {
        List<ServerSocket> silent = new ArrayList<>();
        try (FakeCluster cluster = new FakeCluster(5)) {
            for (FakeNode node : cluster.nodes) {
                silent.add(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
                node.advertised = "127.0.0.1:" + silent.get(silent.size() - 1).getLocalPort();
            }
            KestrelClient client = cluster.connect(0);
            assertThat(client.append(Append.of(Event.of("Sold")))).isInstanceOf(Committed.class);
            Members members = client.route.members;
            Node given = members.all().get(0);

            // A silent connection is given up after a while, and its address may then be tried again.
            List<Node> homes = new CopyOnWriteArrayList<>();
            FakeCluster.await(() -> CompletableFuture.supplyAsync(
                            () -> {
                                if (members.all().stream().noneMatch(node -> node.hasFailed() && node.isResponsive()))
                                    return false;
                                client.route.avoid(given);
                                return homes.add(members.home());
                            },
                            client.route.loop)
                    .join());

            assertThat(homes).containsExactly(given);
        } finally {
            for (ServerSocket socket : silent) socket.close();
        }
    }

    @Test
    void anAppendThatIsHeldForItsTurnStaysAtAFollowerThatReachesTheLeader() {
        try (FakeCluster cluster = new FakeCluster(3)) {
            KestrelClient client = cluster.connectAt(1);
            cluster.onAppend = group -> null;

            client.withTimeout(Duration.ofMillis(1500)).append(Append.of(Event.of("Sold")));

            // A node that is starved of a core for a moment may be left once.
            assertThat(cluster.received(request -> request.hasAppend())).hasSizeBetween(1, 2);
        }
    }

    @Test
    void aClientLeavesAHomeThatIsSlowThoughItAnswers() {
        try (FakeCluster cluster = new FakeCluster(2)) {
            KestrelClient client = cluster.connectAt(1);
            cluster.nodes.get(1).readMillis = 80;

            FakeCluster.await(() -> {
                client.read(ANYTHING);
                return cluster.nodes.get(0).reads.get() > 0;
            });
        }
    }

    @Test
    void clientsStayThroughAHiccupAndDoNotLeaveAllAtOnce() {
        assertThat(moves(4)).isZero();
        assertThat(moves(5)).isBetween(1L, 30L);
    }

    @Test
    void theyMoveOnlyOnceIfTheNextNodeIsAsSlow() {
        assertThat(moves(80)).isEqualTo(100);
    }

    private static int[] clientsAtEach(int voters, int clients) {
        try (FakeCluster cluster = new FakeCluster(voters)) {
            int[] counts = new int[voters];
            for (int i = 0; i < clients; i++) counts[cluster.homeOf(cluster.connectAndSettle())]++;
            return counts;
        }
    }

    /** Of a hundred clients, whose calls take 100 ms wherever they go. */
    private static long moves(int intervals) {
        var random = new SplittableRandom(1);
        return IntStream.range(0, 100)
                .mapToObj(each -> new SlowHome(random))
                .mapToLong(client -> IntStream.range(0, intervals)
                        .filter(interval -> client.shouldLeave(TimeUnit.MILLISECONDS.toNanos(100)))
                        .count())
                .sum();
    }
}
