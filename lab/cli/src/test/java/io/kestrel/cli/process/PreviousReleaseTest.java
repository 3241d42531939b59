package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.Balances;
import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TagBalance;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real processes of the previous release and of this build, side by side and under load. */
class PreviousReleaseTest extends ArchiveFixture {
    private static final String AUDIT = "It is audited before it answers";

    private final Map<String, NodeSpec> ofThisBuild = new HashMap<>();
    private final Path seals = SealDirectory.usual().path().resolve("test-" + UUID.randomUUID());

    /** The limit includes the first build of the previous release. */
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void aClusterMovesToThisBuildAndBackWhileItIsHeldAndThenOnToTheNewestFormat() throws IOException {
        PreviousRelease previous = PreviousRelease.findOrBuild();
        String archive = archiveFolder().toString();
        String backup = dir.resolve("backup").toString();
        found(archivingTo(archive, options(3).replicas(1)), previous::runs);
        Buyers buyers = startBuyers();
        Holders holders = closedAfterwards(new Holders(client()));
        UnaryOperator<NodeSpec> held = spec -> heldAt(PreviousRelease.NEWEST_FORMAT, spec);

        for (String id : List.of("r4", "n1", "n2")) restart(id, held, buyers);
        // Each release leads the other, and refills it.
        refill("n3", "n1", buyers);
        assertThat(protocolBetween("n1", "n3")).isEqualTo(Versions.PREVIOUS_PROTOCOL);
        assertThat(protocolBetween("n1", "n2")).isEqualTo(Versions.PROTOCOL);
        refill("n2", "n3", buyers);
        restart("n3", held, buyers);
        assertThat(formats()).containsOnly(PreviousRelease.NEWEST_FORMAT);
        for (String id : List.of("n1", "n2", "n3", "r4")) restart(id, previous::runs, buyers);
        previous.kestrel("backup", backup, "--connect", cluster.leader().spec().grpc());

        for (String id : List.of("r4", "n1", "n2")) restart(id, UnaryOperator.identity(), buyers);
        assertThat(formats()).containsOnly(PreviousRelease.NEWEST_FORMAT);
        restart("n3", UnaryOperator.identity(), buyers);
        await("the newest format", () -> formats().stream().allMatch(format -> format == EntryFormat.NEWEST));
        buyers.awaitMoreSales();

        buyers.close();
        holders.finish();
        List<StoredEvent> log = logOfEveryNode();
        buyers.checkAgainst(log, holders.checkAgainst(log));
        holders.close();
        for (LocalNode node : cluster.nodes())
            assertThat(node.output()).as("what %s logged", node).doesNotContain(AUDIT, "Rebuilding the index");
        kestrel("verify").succeeded();
        awaitArchived();
        cluster.killAll();
        assertThat(logRestoredFrom(archive, "from-archive")).isEqualTo(log);
        List<StoredEvent> backedUp = logRestoredFrom(backup, "from-backup").stream()
                // It releases the holds that were pending.
                .takeWhile(stored -> stored.timestamp().isBefore(log.getLast().timestamp()))
                .toList();
        assertThat(backedUp).isNotEmpty().isEqualTo(log.subList(0, backedUp.size()));
    }

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void itsIndexIsAuditedOnlyIfItLacksTheMarkOfACheckedOne() throws IOException {
        found(options(1), PreviousRelease.findOrBuild()::runs);
        LocalNode node = cluster.node("n1");
        committed(client().append(sale("A1", "ada")));

        relaunch(node, UnaryOperator.identity());
        node.awaitReady();
        assertThat(node.output()).doesNotContain(AUDIT);

        node.stop();
        Files.delete(node.dataDir().resolve("index/checked"));
        node.start();
        node.awaitReady();
        assertThat(node.output()).contains(AUDIT);
    }

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void aClusterThatIsHeldAtAnOlderFormatCannotBeRolledButOpensAfterAFullStop() throws IOException {
        PreviousRelease previous = PreviousRelease.findOrBuild();
        int older = EntryFormat.LEAST_SERVED - 1;
        found(options(3), spec -> previous.runs(heldAt(older, spec)));
        committed(at(cluster.leader()).settle(sale("A1", "ada")));
        LocalNode first = cluster.node("n1");

        relaunch(first, spec -> heldAt(older, spec));
        assertThat(first.awaitExit()).isEqualTo(ExitCode.INVALID);
        assertThat(first.output()).contains("--max-entry-format must be at least 5", "Leave it out");

        relaunch(first, UnaryOperator.identity());
        first.await(
                "it to say what to do",
                status ->
                        !status.ready() && String.valueOf(status.waitingFor()).contains("Restart every voter without"));
        committed(at(cluster.node("n2")).settle(sale("A2", "bo")));

        // The third voter stays away, and still the format rises far enough.
        cluster.stopAll();
        for (String id : List.of("n1", "n2")) relaunch(cluster.node(id), UnaryOperator.identity());
        assertThat(at(first).settle(sale("A2", "cy"))).isInstanceOf(AppendResult.Conflict.class);
        committed(at(first).settle(sale("A3", "cy")));
        assertThat(first.awaitReady().details().get("entryFormat")).hasToString("5");
    }

    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void itRefusesTheReadsThatItLacksAndThisBuildAnswersThemFromItsFiles() throws IOException {
        found(
                options(1).customise(spec -> spec.plusArguments("--index-memory-mib", "8")),
                PreviousRelease.findOrBuild()::runs);
        LocalNode node = cluster.node("n1");
        KestrelClient client = client();
        var random = new Random(1);
        Map<String, TagBalance> cards = new TreeMap<>();
        for (int append = 0; append < 20; append++) {
            List<Event> events = Stream.generate(() -> "card:" + random.nextInt(1 + random.nextInt(30_000)))
                    .map(card -> Event.of(random.nextBoolean() ? "Loaded" : "Charged", card)
                            .withAmount(card, random.nextInt(3)))
                    .limit(5000)
                    .toList();
            long position = committed(client.append(Append.of(events))).first().value();
            for (Event event : events) {
                String card = event.tags().getFirst();
                long change =
                        event.amounts().getOrDefault(card, 0L) * (event.type().equals("Loaded") ? 1 : -1);
                var row = new TagBalance(
                        card, BigInteger.valueOf(change), new Newest(Position.of(position++), event.type()));
                cards.merge(
                        card,
                        row,
                        (was, now) -> new TagBalance(card, was.balance().add(now.balance()), now.newest()));
            }
        }
        client.admin()
                .setRule(Rule.onPrefix("cards", "card:", Limit.UNBOUNDED, "Loaded")
                        .less("Charged")
                        .summing());
        Instant end = client.read(Read.of(Selection.latest(Query.ALL)))
                .first()
                .events()
                .getFirst()
                .timestamp();
        Query card = Query.tagged("card:0");

        List<ThrowingCallable> timed = List.of(
                () -> client.read(Read.of(Selection.count(card).since(end)).with(Consistency.ANY)),
                () -> client.read(Read.of(Selection.events(card).until(Instant.EPOCH))),
                () -> client.scan(Selection.events(card).since(end), Consistency.FRESH),
                () -> client.subscribeSince(card, end).next());
        timed.forEach(call -> assertThatThrownBy(call)
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("is no field"));
        for (String path : List.of("/v1/read", "/v1/count", "/v1/sum"))
            assertThat(node.http()
                            .send("POST", path, "{\"since\":\"" + end + "\"}")
                            .code())
                    .isEqualTo(400);
        assertThat(node.http().send("GET", "/v1/subscribe?since=" + end, "").code())
                .isEqualTo(400);
        assertThatThrownBy(() -> client.withTimeout(BRIEFLY).balances(BalanceQuery.of("cards", "")))
                .isInstanceOf(UnavailableException.class);

        relaunch(node, UnaryOperator.identity());
        node.awaitReady();
        try (Balances balances = client.balances(BalanceQuery.of("cards", ""))) {
            assertThat(StreamSupport.stream(balances.spliterator(), false).toList())
                    .isEqualTo(cards.values().stream()
                            .filter(row -> row.balance().signum() != 0)
                            .toList());
        }
        assertThat(client.read(Read.of(Selection.count(Query.ALL).since(end)))
                        .first()
                        .count())
                .isEqualTo(5000);
        assertThat(node.output()).doesNotContain("Rebuilding the index");
    }

    private void found(ClusterOptions options, UnaryOperator<NodeSpec> release) {
        closedAfterwards(() -> Folders.delete(seals));
        cluster = closedAfterwards(LocalCluster.prepare(options.customise(spec -> {
            NodeSpec own = spec.plusArguments("--seal-dir", seals.toString());
            ofThisBuild.put(spec.id(), own);
            return release.apply(own);
        })));
        cluster.nodes().forEach(PreviousReleaseTest::launch);
        cluster.found();
        cluster.awaitReady();
    }

    private static NodeSpec heldAt(int format, NodeSpec spec) {
        return spec.plusArguments("--max-entry-format", String.valueOf(format));
    }

    private List<Integer> formats() {
        return cluster.nodes().stream()
                .map(node -> Integer.valueOf(
                        String.valueOf(node.awaitReady().details().get("entryFormat"))))
                .toList();
    }

    private void relaunch(LocalNode node, UnaryOperator<NodeSpec> release) {
        if (node.isAlive()) node.stop();
        node.reconfigure(_ -> release.apply(Objects.requireNonNull(ofThisBuild.get(node.id()))));
        launch(node);
    }

    private void restart(String id, UnaryOperator<NodeSpec> release, Buyers buyers) {
        LocalNode node = cluster.node(id);
        node.stop();
        buyers.awaitMoreSales();
        relaunch(node, release);
        cluster.awaitReady();
        buyers.awaitMoreSales();
    }

    private void refill(String id, String leader, Buyers buyers) {
        await(leader + " to lead", () -> {
            kestrel("member", "transfer-leader", leader);
            return cluster.leader().id().equals(leader);
        });
        LocalNode node = cluster.node(id);
        node.kill();
        node.wipe();
        buyers.awaitMoreSales();
        launch(node);
        cluster.awaitReady();
        buyers.awaitMoreSales();
    }

    private static void launch(LocalNode node) {
        node.start();
        await(node + " to listen", () -> !node.isAlive() || node.status().isPresent());
    }

    private int protocolBetween(String id, String other) {
        Map<?, ?> voters = (Map<?, ?>)
                Objects.requireNonNull(cluster.node(id).awaitReady().details().get("voterVersions"));
        Map<?, ?> versions = (Map<?, ?>) Objects.requireNonNull(voters.get(other));
        return ((Number) Objects.requireNonNull(versions.get("protocol"))).intValue();
    }

    private List<StoredEvent> logRestoredFrom(String place, String folder) {
        restore(place, folder, "--nodes", "1");
        start(ClusterOptions.in(dir.resolve(folder)).light());
        List<StoredEvent> log = logOfEveryNode();
        cluster.killAll();
        return log;
    }
}
