package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.lab.net.Link;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bugs that other stores have had in replication, each as a scenario. */
class ReplicationBugsOfOtherStoresTest extends RealProcessTest {
    private final FaultyNetwork network = closedAfterwards(new FaultyNetwork());

    /** KurrentDB 3472. */
    @Test
    void aDeposedLeaderAcknowledgesNothingThatIsLost() {
        startBehindProxies(3);
        LocalNode deposed = cluster.leader();
        committed(at(deposed).settle(sale("A0", "ada")));

        FaultyNetwork.Trouble partition = network.isolate(index(deposed));
        Append doomed = sale("A1", "ada");
        var answer = at(deposed).handle().append(doomed, PATIENCE);
        Append winner = sale("A1", "bo");
        Position sold =
                committed(at(cluster.allBut(deposed).getFirst()).settle(winner)).last();
        partition.mendAndReset();

        assertThat(answer.join()).isNotInstanceOf(Committed.class);
        assertThat(at(deposed).settle(doomed)).isEqualTo(new Conflict(new AppendResult.BrokenClause(0, sold)));
        assertThat(logOfEveryNode())
                .hasSize(2)
                .last()
                .extracting(StoredEvent::event)
                .isEqualTo(winner.events().getFirst());
    }

    /** KurrentDB 3994. */
    @Test
    void aFollowerShowsNoEventThatOnlyAMinorityHolds() {
        startBehindProxies(5);
        LocalNode leader = cluster.leader();
        LocalNode follower = cluster.allBut(leader).getFirst();
        Subscriber subscriber =
                closedAfterwards(new Subscriber(at(follower).handle().subscribe(Query.ALL, Position.START)));
        Set<Integer> minority = Set.of(index(leader), index(follower));

        FaultyNetwork.Trouble partition =
                network.disturb((from, to) -> minority.contains(from) != minority.contains(to), Link.CUT);
        assertThat(at(leader).tryOnce(sale("A1", "ada")))
                .as("an append that reached the log of two")
                .isInstanceOf(Unknown.class);

        assertThat(at(follower)
                        .read(Selection.events(Query.ALL), Consistency.ANY)
                        .first()
                        .events())
                .isEmpty();
        committed(at(cluster.allBut(leader).getLast()).settle(sale("A1", "bo")));
        partition.mendAndReset();
        List<StoredEvent> log = logOfEveryNode();
        assertThat(log).hasSize(1);
        subscriber.awaitExactly(log);
    }

    /** KurrentDB 4338. The election timeout is long, so that only starved heartbeats fail this, and not a busy machine. */
    @Test
    void loadAloneCausesNoElection() {
        Duration electionTimeout = Duration.ofSeconds(4);
        start(options(3)
                .customise(spec ->
                        spec.plusArguments("--election-timeout-ms", Long.toString(electionTimeout.toMillis()))));
        LocalNode leader = cluster.leader();
        long term = leader.awaitReady().term();
        Event event = Event.of("PageViewed", "show:1").withData("x".repeat(500));
        var inFlight = new Semaphore(20_000);
        var committed = new LongAdder();

        long end = System.nanoTime() + electionTimeout.multipliedBy(2).toNanos();
        while (System.nanoTime() - end < 0) {
            inFlight.acquireUninterruptibly();
            at(leader).handle().append(Append.of(event), PATIENCE).whenComplete((answer, _) -> {
                if (answer instanceof Committed) committed.increment();
                inFlight.release();
            });
        }
        inFlight.acquireUninterruptibly(20_000);

        assertThat(committed.sum()).isPositive();
        assertThat(cluster.nodes())
                .allSatisfy(node -> assertThat(node.awaitReady().term()).isEqualTo(term));
    }

    /** KurrentDB 1970. */
    @Test
    void oneKeySentToEveryNodeAtOnceIsStoredOnceEvenAsTheLeaderDies() {
        start(3);
        LocalNode leader = cluster.leader();
        List<Append> appends = IntStream.range(0, 300)
                .mapToObj(i -> Append.of(Event.of("PageViewed", "page:" + i)))
                .toList();
        Map<Append, List<CompletableFuture<AppendResult>>> copies = new LinkedHashMap<>();
        Map<LocalNode, Direct> doors = new LinkedHashMap<>();
        for (LocalNode node : cluster.nodes()) doors.put(node, at(node));

        for (Append append : appends) {
            copies.put(
                    append,
                    doors.values().stream()
                            .map(door -> door.handle().append(append, PATIENCE))
                            .toList());
            if (copies.size() == 100) copies.values().forEach(answers -> answers.forEach(CompletableFuture::join));
            if (copies.size() == 200) leader.kill();
        }

        Direct survivor = at(cluster.leader());
        copies.forEach((append, answers) -> {
            Position settled = committed(survivor.settle(append)).first();
            assertThat(answers.stream().map(CompletableFuture::join).filter(Direct::isFinal))
                    .allSatisfy(answer -> assertThat(committed(answer).first()).isEqualTo(settled));
        });
        assertThat(logOfEveryNode()).hasSameSizeAs(appends);
    }

    /** jetcd, as found by Jepsen. */
    @Test
    void aRetryAfterALostAnswerNeitherAppliesTwiceNorReportsFailure() {
        startBehindProxies(3);
        LocalNode leader = cluster.leader();
        List<LocalNode> followers = cluster.allBut(leader);
        KestrelClient client = client();
        committed(client.append(sale("A0", "ada")));

        // The followers store the sale, but the leader never hears so, and dies without answering.
        FaultyNetwork.Trouble deaf = network.disturb((_, to) -> to == index(leader), Link.CUT);
        Append sale = sale("A1", "ada");
        var answer = client.async().append(sale);
        await(
                "the sale to commit under a new leader",
                () -> at(followers.getFirst())
                                .read(Selection.count(Query.tagged("seat:A1")), Consistency.ANY)
                                .first()
                                .count()
                        == 1);
        leader.kill();
        deaf.mendAndReset();

        assertThat(committed(answer.join()).first()).isEqualTo(Position.of(2));
        assertThat(logOfEveryNode()).hasSize(2);
    }

    private void startBehindProxies(int nodes) {
        start(options(nodes).customise(spec -> PeerProxy.behindAProxy(spec, network)));
    }

    private static int index(LocalNode node) {
        return node.spec().number() - 1;
    }
}
