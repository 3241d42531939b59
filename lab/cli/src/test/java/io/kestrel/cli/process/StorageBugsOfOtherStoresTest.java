package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.disks.Noise;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.cli.torture.TorturedNode;
import io.kestrel.lab.torture.machine.Controls.Ailment;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Keys;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Bugs that other stores have had in conditions, indexes and files, each as a scenario on nodes with tiny segments. */
class StorageBugsOfOtherStoresTest extends RealProcessTest {
    /** Marten 4591 and 5300. */
    @Test
    void rivalsThatStartSlightlyApartNeverBothWin() {
        startTiny(3);
        List<Direct> doors = cluster.nodes().stream().map(this::at).toList();
        int seats = 200;

        for (int seat = 0; seat < seats; seat++) {
            Append early = sale("A" + seat, "ada");
            Append late = sale("A" + seat, "bo");
            Direct earlyDoor = doors.get(seat % 3);
            Direct lateDoor = doors.get(seat / 3 % 3);
            var underWay = earlyDoor.handle().append(early, PATIENCE);
            // From "in the same batch" to "already committed", in steps of 40 microseconds.
            LockSupport.parkNanos(seat * 40_000L);
            AppendResult second = lateDoor.settle(late);
            AppendResult first = Direct.isFinal(underWay.join()) ? underWay.join() : earlyDoor.settle(early);

            assertThat(List.of(first, second))
                    .hasAtLeastOneElementOfType(Committed.class)
                    .hasAtLeastOneElementOfType(Conflict.class);
        }

        assertThat(logOfEveryNode()).hasSize(seats);
    }

    /** KurrentDB 4023. */
    @Test
    void aSubscriptionSkipsNothingAsItTurnsLive() {
        startTiny(3);
        Buyers buyers = startBuyers();
        List<Subscriber> subscribers = new ArrayList<>();

        for (int wave = 0; wave < 4; wave++) {
            for (LocalNode node : cluster.nodes())
                subscribers.add(closedAfterwards(
                        new Subscriber(at(node).handle().subscribe(Query.ofTypes("SeatSold"), Position.START))));
            buyers.awaitMoreSales();
        }

        List<StoredEvent> log = audit(buyers);
        subscribers.forEach(subscriber -> subscriber.awaitExactly(log));
    }

    /** KurrentDB 1072, where it took the store down for days. How long it takes here is a matter for the benchmarks. */
    @Test
    void anIndexIsRebuiltByItselfWhileTheSaleGoesOn() {
        startTiny(3);
        Append first = sale("first", "ada");
        Buyers buyers = startBuyers();
        LocalNode node = cluster.leader();

        node.kill();
        Folders.delete(node.dataDir().resolve("index"));
        node.start();
        buyers.awaitMoreSales();

        List<StoredEvent> log = audit(buyers);
        kestrel("member", "transfer-leader", node.id()).succeeded();
        assertThat(at(node).read(Selection.count(Query.ofTypes("SeatSold")), Consistency.FRESH)
                        .first()
                        .count())
                .isEqualTo(log.size());
        assertThat(at(node).settle(sale("0", "eve"))).isInstanceOf(Conflict.class);
        committed(at(node).settle(first));
    }

    /** TigerBeetle, as found by Jepsen. */
    @Test
    void intersectionsOfSeveralTagsMissNothing() {
        startTiny(3);
        KestrelClient client = client();
        List<Integer> divisors = List.of(2, 3, 5, 7, 97);
        for (int from = 1; from <= 3000; from += 50) {
            committed(client.append(Append.of(IntStream.range(from, from + 50)
                    .mapToObj(n -> Event.of(
                            n % 11 == 0 ? "Rare" : "Usual",
                            divisors.stream()
                                    .filter(d -> n % d == 0)
                                    .map(d -> "by:" + d)
                                    .toArray(String[]::new)))
                    .toList())));
        }
        List<StoredEvent> log = logOfEveryNode();

        for (int subset = 1; subset < 1 << divisors.size(); subset++) {
            int chosen = subset;
            String[] tags = IntStream.range(0, divisors.size())
                    .filter(i -> (chosen >> i & 1) == 1)
                    .mapToObj(i -> "by:" + divisors.get(i))
                    .toArray(String[]::new);
            Direct node = at(cluster.nodes().get(subset % 3));
            for (Query query : List.of(Query.tagged(tags), Query.typeAndTags("Rare", tags))) {
                List<StoredEvent> expected = log.stream()
                        .filter(stored -> query.matches(stored.event()))
                        .toList();
                assertThat(node.read(Selection.events(query), Consistency.FRESH)
                                .first()
                                .events())
                        .isEqualTo(expected);
                assertThat(node.read(Selection.events(query).backwards(), Consistency.FRESH)
                                .first()
                                .events())
                        .isEqualTo(expected.reversed());
                assertThat(node.read(Selection.count(query), Consistency.FRESH)
                                .first()
                                .count())
                        .isEqualTo(expected.size());
            }
        }
    }

    /** NATS, as found by Jepsen. */
    @Test
    void damageOnAMinorityLosesNoAcknowledgedSale() throws IOException {
        startTiny(3);
        Buyers buyers = startBuyers();
        buyers.awaitMoreSales();
        LocalNode damaged = cluster.leader();
        cluster.killAll();
        damaged.loseSeal();
        List<Path> segments = segmentsOf(damaged);
        flipABit(segments.get(segments.size() / 2));
        Files.write(segments.getLast(), new byte[0]);

        cluster.startAll();
        buyers.awaitMoreSales();

        audit(buyers);
    }

    /** Tephra. */
    @Test
    void aDiskThatFillsAtASegmentChangeDoesNotBlockARestart() throws IOException {
        start(options(1).customise(spec -> Machine.install(spec, true).withMainClass(TorturedNode.class.getName())));
        LocalNode node = cluster.node("n1");
        var machine = new Machine(node, closedAfterwards(new HistoryWriter(dir.resolve("history"))));
        Append endsTheSegment = Append.of(Event.of("PosterUploaded").withData(Data.wrap(Noise.bytes(0, 1 << 20))));
        List<Event> acknowledged = new ArrayList<>(endsTheSegment.events());
        committed(at(node).settle(endsTheSegment));

        machine.afflict(Ailment.FULL, controls -> controls);
        await("an append that finds no room", () -> {
            Append another = endsTheSegment.withKey(Keys.next());
            if (!(at(node).tryOnce(another) instanceof Committed)) return machine.met(Ailment.FULL);
            acknowledged.addAll(another.events());
            return false;
        });
        node.restart();
        node.await("saying that its disk is full", status -> status.waitingFor() != null);
        machine.cure(Ailment.FULL);

        committed(at(node).settle(sale("A1", "ada")));
        assertThat(logOfEveryNode()).map(StoredEvent::event).startsWith(acknowledged.toArray(Event[]::new));
    }

    private void startTiny(int nodes) {
        start(options(nodes).customise(spec -> spec.plusArguments("--size", "tiny")));
    }

    private static List<Path> segmentsOf(LocalNode node) throws IOException {
        try (Stream<Path> files = Files.list(node.dataDir().resolve("log"))) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .toList();
        }
    }

    private static void flipABit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }
}
