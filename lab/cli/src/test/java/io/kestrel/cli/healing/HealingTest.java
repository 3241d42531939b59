package io.kestrel.cli.healing;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.Main;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.lab.torture.machine.Fork;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes with real files. Whenever a node answers a read at all, the answer must be the right one. */
@Execution(ExecutionMode.CONCURRENT)
@SuppressWarnings("NullAway.Init")
@Tag("slow")
class HealingTest {
    private static final int SALES = 80;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private record Verified(int exitCode, String output) {}

    @TempDir
    Path dir;

    private LocalCluster cluster;
    private int sold;

    @BeforeEach
    void sellSomeSeats() throws IOException {
        cluster = LocalCluster.start(
                ClusterOptions.in(dir).nodes(3).light().customise(spec -> spec.plusArguments("--size", "tiny")));
        sell(SALES);
        awaitEverySaleOn(cluster.nodes());
    }

    @AfterEach
    void stop() {
        List<LocalNode> died =
                cluster.nodes().stream().filter(LocalNode::endedByItself).toList();
        String report = cluster.describe();
        cluster.close();
        assertThat(died).as(report).isEmpty();
    }

    @Test
    void damageThatNobodyReadsIsFoundAndRepairedOnEveryRunningNode() throws IOException {
        var leader = new Vandal(cluster.leader());
        var follower = new Vandal(cluster.followers().getFirst());
        var other = new Vandal(cluster.followers().getLast());
        leader.spoil(data(5));
        Files.delete(follower.segments().get(1));
        Files.delete(follower.segments().get(1));
        Vandal.truncate(other.segments().get(3), 1000);
        Vandal.flipBit(other.files("log", ".offsets").getFirst(), 3);
        Vandal.flipBit(leader.node().dataDir().resolve("identity"), 10);

        for (LocalNode node : cluster.nodes()) {
            node.await(
                    "a repair",
                    status -> count(status, "repairedEntries") > 0 && count(status, "damagedSegments") == 0);
        }
        other.node().await("a new sidecar", status -> count(status, "rebuiltSidecars") > 0);
        leader.node()
                .await(
                        "a new identity file",
                        status -> status.details().toString().contains("identity was damaged"));
        assertThat(leader.files("log/damaged", "")).isNotEmpty();
        sell(5);
        awaitEverySaleOn(cluster.nodes());
        assertAllSound();
    }

    @Test
    void aStoppedClusterWithDifferentDamageOnEveryNodeLosesNothing() throws IOException {
        cluster.stopAll();
        cluster.nodes().forEach(LocalNode::loseSeal);
        for (int i = 0; i < 3; i++) {
            var vandal = new Vandal(cluster.nodes().get(i));
            vandal.spoil(data(SALES - i));
            vandal.spoil(data(30 + i));
            Vandal.flipBit(vandal.segments().get(i), 20);
            Verified offline = verify("--data", vandal.node().dataDir().toString());
            assertThat(offline.exitCode()).isOne();
            assertThat(offline.output())
                    .contains("DAMAGED", vandal.segments().get(i).toString());
        }
        cluster.startAll();
        awaitEverySaleOn(cluster.nodes());
        sell(5);
        assertAllSound();
    }

    @Test
    void aDamagedLeaderStillBringsAWipedFollowerUpToDate() throws IOException {
        LocalNode wiped = cluster.followers().getFirst();
        var leader = new Vandal(cluster.leader());
        wiped.kill();
        wiped.wipe();
        wiped.start();
        // Again and again, so that replication meets damage however quick the scrubber is.
        List<Path> old = leader.segments().subList(0, 3);
        var random = new SplittableRandom(1);
        await("the wiped node", () -> {
            if (wiped.status().filter(status -> status.head().value() > 0).isPresent()) return true;
            try {
                Vandal.flipBit(old.get(random.nextInt(3)), random.nextInt(4000));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return false;
        });
        awaitEverySaleOn(cluster.nodes());
        assertAllSound();
    }

    @Test
    void aReplicaWithAnIntactButDifferentLogNeverServesItAndGivesWay() throws IOException {
        LocalNode odd = cluster.leader();
        odd.stop();
        new Vandal(odd).forgeFrom(50);
        Folders.delete(odd.dataDir().resolve("index"));
        assertThat(verify(odd.dataDir().toString()).exitCode())
                .as("a forgery passes every checksum")
                .isZero();
        sell(5);

        odd.start();
        awaitEverySaleOn(List.of(odd));
        assertThat(count(odd.awaitReady(), "suffixesSetAside")).isOne();
        assertThat(odd.output()).contains("differs from the majority's");
        assertThat(new Vandal(odd).files("log/damaged", "")).isNotEmpty();
        assertAllSound();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVoterWhoseCommittedEntriesHaveAnotherTermGivesWay(boolean itsLogIsLonger) {
        LocalNode odd = cluster.followers().getFirst();
        odd.stop();
        if (itsLogIsLonger) for (int i = 0; i < 50; i++) new Vandal(odd).appendUncommitted("only here " + i);
        else sell(5);
        Fork.plant(odd.dataDir(), cluster.name(), odd.id(), 30);

        odd.start();
        awaitEverySaleOn(cluster.nodes());
        assertThat(odd.output()).contains("differs from the majority's");
        assertAllSound();
    }

    @Test
    void verifyDoesNotRestOnAnEarlierAgreement() {
        LocalNode alone = cluster.leader();
        cluster.allBut(alone).forEach(LocalNode::kill);

        assertThat(verify("--connect", alone.spec().grpc()).output()).contains(alone.id() + ": NOT SOUND");
    }

    @Test
    void oneOfTwoVotersGivesUpDamageThatNeverCommitted() throws IOException {
        cluster.close();
        cluster = LocalCluster.start(
                ClusterOptions.in(dir.resolve("two")).nodes(2).light());
        sold = 0;
        sell(3);
        awaitEverySaleOn(cluster.nodes());
        spoilAnUncommittedEntryAndAwaitRecovery();
    }

    @Test
    void aSegmentFromAnotherHistoryInTheMiddleOfALogIsNeverServedAndIsReplaced() throws IOException {
        LocalNode odd = cluster.followers().getFirst();
        odd.stop();
        swapIn(forgedCopyOfTheLog(odd), odd, 0);
        assertThat(verify(odd.dataDir().toString()).output()).contains("the hash chain breaks");

        odd.start();
        awaitEverySaleOn(List.of(odd));
        odd.await("the forgery to be replaced", status -> count(status, "repairedEntries") > 0);
        assertThat(new Vandal(odd).files("log/damaged", "")).isNotEmpty();
        assertAllSound();
    }

    @Test
    void withoutItsSealsANodeAsksTheVotersWhichSideOfABreakIsWrong() throws IOException {
        LocalNode odd = cluster.followers().getFirst();
        odd.stop();
        swapIn(forgedCopyOfTheLog(odd), odd, 0);
        Files.delete(odd.dataDir().resolve("log/seals"));

        odd.start();
        awaitEverySaleOn(List.of(odd));
        odd.await("the forgery to be set aside", status -> count(status, "suffixesSetAside") == 1);
        assertAllSound();
    }

    @Test
    void aLastSegmentFromAnotherHistoryIsNeverServed() throws IOException {
        LocalNode odd = cluster.followers().getFirst();
        odd.stop();
        swapIn(forgedCopyOfTheLog(odd), odd, new Vandal(odd).segments().size() - 1);

        odd.start();
        awaitEverySaleOn(List.of(odd));
        assertAllSound();
    }

    @Test
    void segmentsOverwrittenUnderARunningNodeAreNeverServed() throws IOException {
        LocalNode odd = cluster.followers().getFirst();
        odd.stop();
        Path forged = forgedCopyOfTheLog(odd);
        odd.start();
        awaitEverySaleOn(List.of(odd));

        for (int segment = 0; segment < 3; segment++) swapIn(forged, odd, segment);
        awaitEverySaleOn(List.of(odd));
        odd.await("the forgery to be replaced", status -> count(status, "repairedEntries") > 0);
        awaitEverySaleOn(List.of(odd));
        assertAllSound();
    }

    @Test
    void aLostEndOfTheLogAndADamagedIndexAreMadeGood() throws IOException {
        LocalNode hurt = cluster.followers().getFirst();
        hurt.stop();
        var vandal = new Vandal(hurt);
        Files.delete(vandal.segments().getLast());
        Vandal.truncate(vandal.segments().getLast(), 500);
        for (Path table : vandal.files("index", ".sst")) Vandal.flipBit(table, 10);
        assertThat(verify(hurt.dataDir().toString()).output()).contains("had been synced", ".sst");

        hurt.start();
        awaitEverySaleOn(List.of(hurt));
        hurt.await(
                "a new index",
                status -> status.ready()
                        && status.details().get("indexRebuilds") instanceof Number n
                        && n.intValue() > 0);
        assertThat(hurt.output()).contains("counts as having lost data");
        assertAllSound();
    }

    @Test
    void damageInAnEntryThatNeverCommittedDoesNotKeepANodeOut() throws IOException {
        spoilAnUncommittedEntryAndAwaitRecovery();
    }

    private void spoilAnUncommittedEntryAndAwaitRecovery() throws IOException {
        LocalNode hurt = cluster.leader();
        cluster.killAll();
        hurt.loseSeal();
        var vandal = new Vandal(hurt);
        vandal.appendUncommitted("never committed");
        vandal.spoil("never committed");

        cluster.startAll();
        awaitEverySaleOn(cluster.nodes());
        assertThat(count(hurt.awaitReady(), "suffixesSetAside")).isOne();
        assertAllSound();
    }

    @Test
    void damageThatNobodyCanRepairIsReportedAndNeverServed() throws IOException {
        cluster.stopAll();
        cluster.nodes().forEach(LocalNode::loseSeal);
        for (LocalNode node : cluster.nodes()) new Vandal(node).spoil(data(7));
        cluster.startAll();
        for (LocalNode node : cluster.nodes()) {
            node.await(
                    "the report", status -> String.valueOf(status.waitingFor()).contains("an intact copy of entry"));
            assertThat(node.http()
                            .post("/v1/read", "{\"query\":{\"items\":[]}}")
                            .code())
                    .isEqualTo(503);
        }
        Verified online = verify("--connect", String.join(",", cluster.addressList()));
        assertThat(online.exitCode()).isOne();
        assertThat(online.output()).contains("NOT SOUND");
    }

    private Path forgedCopyOfTheLog(LocalNode stopped) throws IOException {
        Path log = stopped.dataDir().resolve("log");
        Folders.copy(log, dir.resolve("original"));
        new Vandal(stopped).forgeFrom(2);
        Path forged = Files.move(log, dir.resolve("forged"));
        Files.move(dir.resolve("original"), log);
        return forged;
    }

    /** Into the very file, which the node may have open. */
    private static void swapIn(Path forgedLog, LocalNode node, int number) throws IOException {
        Path segment = new Vandal(node).segments().get(number);
        Files.write(segment, Files.readAllBytes(forgedLog.resolve(segment.getFileName())));
    }

    private void sell(int seats) {
        for (int last = sold + seats; sold < last; sold++) {
            String append =
                    "{\"key\":\"key-%d\",\"events\":[{\"type\":\"Sold\",\"tags\":[\"seat:%d\"],\"data\":\"%s\"}]}"
                            .formatted(sold + 1, sold + 1, data(sold + 1));
            await(
                    "a sale",
                    () -> cluster.nodes().stream()
                            .anyMatch(node -> post(node, "/v1/append", append).isPresent()));
        }
    }

    private void awaitEverySaleOn(List<LocalNode> nodes) {
        for (LocalNode node : nodes) {
            await(
                    node.id() + " to serve every sale",
                    () -> post(node, "/v1/read", "{\"query\":{\"items\":[]},\"consistency\":\"any\",\"limit\":1000}")
                            .filter(this::holdsEverySale)
                            .isPresent());
        }
    }

    private boolean holdsEverySale(JsonNode answer) {
        JsonNode events = answer.get("events");
        for (int i = 0; i < events.size(); i++)
            assertThat(events.get(i).get("data").asText()).isEqualTo(data(i + 1));
        return events.size() == sold;
    }

    /** Both as the nodes run, and from their folders once they have stopped. */
    private void assertAllSound() {
        cluster.awaitReady();
        Verified online = verify("--connect", String.join(",", cluster.addressList()));
        assertThat(online.exitCode()).as(online.output()).isZero();
        assertThat(online.output().split(": sound")).hasSize(cluster.nodes().size() + 1);
        cluster.stopAll();
        cluster.nodes().forEach(LocalNode::loseSeal);
        for (LocalNode node : cluster.nodes()) {
            Verified offline = verify("--data", node.dataDir().toString());
            assertThat(offline.exitCode()).as(offline.output()).isZero();
        }
    }

    private static Optional<JsonNode> post(LocalNode node, String path, String json) {
        try {
            NodeHttp.Answer answer = node.http().post(path, json);
            return answer.code() == 200 ? Optional.of(answer.json()) : Optional.empty();
        } catch (IOException down) {
            return Optional.empty();
        }
    }

    private void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0)
                throw new AssertionError("Gave up waiting for " + what + "\n" + cluster.describe());
            LockSupport.parkNanos(5_000_000);
        }
    }

    private static Verified verify(String... arguments) {
        var text = new StringWriter();
        var out = new PrintWriter(text, true);
        int exitCode = Main.run(
                out,
                out,
                Stream.concat(Stream.of("verify"), Stream.of(arguments)).toArray(String[]::new));
        return new Verified(exitCode, text.toString());
    }

    private static long count(NodeStatus status, String name) {
        return status.details().get("healing") instanceof Map<?, ?> healing
                        && healing.get(name) instanceof Number number
                ? number.longValue()
                : -1;
    }

    private static String data(int sale) {
        return "sale %04d ".formatted(sale) + "x".repeat(100);
    }
}
