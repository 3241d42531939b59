package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.model.Append;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Read replicas with {@code --keep-local}, each on a heap of 60 MiB. */
class OldLogTest extends RealProcessTest {
    private static final int MIB = 1 << 20;

    private final Random noise = new Random(1);

    @Test
    void aReplicaWithATenthOfTheLogOnItsDiskServesAllOfIt() throws IOException {
        String archive = Files.createDirectory(dir.resolve("archive")).toString();
        start(small(options(3).replicas(1))
                .customise(spec -> spec.plusArguments("--archive", archive, "--archive-interval-ms", "500")));
        LocalNode replica = cluster.replicas().getFirst();
        fill(40);
        await(
                "a tenth",
                () -> 10 * logBytes(replica) < logBytes(cluster.leader()) && figure(replica, "firstPosition") > 30_000);
        List<StoredEvent> log = logOfEveryNode();
        assertThat(at(replica).events(Query.tagged("row:7")))
                .hasSize(400)
                .isEqualTo(at(cluster.leader()).events(Query.tagged("row:7")));
        closedAfterwards(new Subscriber(at(replica).handle().subscribe(Query.ALL, Position.START)))
                .awaitExactly(log);
        assertThat(replica.http()
                        .metric("kestrel_old_log_fetched_bytes_total{source=\"archive\"}")
                        .orElseThrow())
                .isGreaterThan(30 * MIB);
        assertThat(replica.http().metric("kestrel_old_log_cached_bytes").orElseThrow())
                .isLessThan(4 * MIB);
        assertThat(replica.http().metric("kestrel_local_log_bytes").orElseThrow())
                .isLessThan(4 * MIB);

        String backup = dir.resolve("backup").toString();
        assertThat(CommandRun.of("backup", backup, "--connect", replica.spec().grpc())
                        .exitCode())
                .isZero();

        Buyers buyers = startBuyers();
        replica.kill();
        replica.wipe();
        replica.start();
        replica.awaitReady();
        assertThat(replica.output()).contains("This node's log now begins after position");
        buyers.close();
        log = logOfEveryNode();

        cluster.voters().forEach(LocalNode::kill);
        assertThat(at(replica)
                        .read(Selection.events(Query.ALL).limit(10), Consistency.ANY)
                        .first()
                        .events())
                .isEqualTo(log.subList(0, 10));
        Files.move(Path.of(archive), dir.resolve("unmounted"));
        NodeHttp.Answer answer =
                replica.http().post("/v1/read", "{\"after\":10000,\"limit\":10,\"consistency\":\"any\"}");
        assertThat(answer.code()).isEqualTo(503);
        assertThat(answer.body()).contains("keeps only the recent log", "the archive: ", "n1: ");
    }

    @Test
    void aSmallParentFeedsTheWholeLogAndPassesOldReadsOnEvenOfTheLargestEntries() {
        start(small(options(1).replicas(2)).customise(spec -> spec.plusArguments("--fan-out", "1")));
        fill(4);
        for (int i = 0; i < 2; i++) committed(at(cluster.leader()).settle(append("large-" + i, 70, 100_000)));
        fill(5);
        List<LocalNode> chain = cluster.replicas().stream()
                .sorted(Comparator.comparing(node -> !"n1".equals(detail(node, "tree", "parent"))))
                .toList();
        LocalNode parent = chain.getFirst();
        LocalNode child = chain.getLast();
        await(
                "both to drop the large entries",
                () -> chain.stream().allMatch(node -> figure(node, "firstPosition") > 5_000));
        assertThat(at(child).wholeLog()).isEqualTo(at(cluster.leader()).wholeLog());
        assertThat(figure(parent, "peerBytes")).isPositive();

        child.kill();
        child.wipe();
        child.reconfigure(spec -> spec.withArguments(List.of("--fan-out", "1")));
        child.start();
        child.awaitReady();
        assertThat(child.output()).contains("Following " + parent.id());
        logOfEveryNode();
        await("the whole log", () -> logBytes(child) > 20 * MIB);
        assertThat(chain).allMatch(LocalNode::isAlive);
    }

    @Test
    void whileItsParentIsFrozenOldReadsFailAndHoldUpNoOther() throws IOException {
        start(small(options(1).replicas(1)));
        LocalNode replica = cluster.replicas().getFirst();
        fill(12);
        at(replica).read(Selection.count(Query.ALL), Consistency.FRESH);
        await("a drop", () -> figure(replica, "firstPosition") > 8_000);
        LocalNode voter = cluster.leader();
        voter.pause();

        List<CompletableFuture<ReadResult>> old = IntStream.range(0, 3)
                .mapToObj(i -> at(replica)
                        .handle()
                        .read(
                                Read.of(Selection.events(Query.ALL).after(Position.of(1000L * i)))
                                        .with(Consistency.ANY),
                                PATIENCE))
                .toList();
        assertThat(replica.http()
                        .post("/v1/read", "{\"after\":11990,\"consistency\":\"any\"}")
                        .json()
                        .path("events"))
                .hasSize(10);
        for (var read : old) assertThatThrownBy(read::join).cause().isInstanceOf(UnavailableException.class);
        assertThat(old.getFirst().exceptionNow()).hasMessageContaining("keeps only the recent log");

        voter.resume();
        logOfEveryNode();
    }

    @Test
    void itFollowsAVouchIntoTheNewHistory() {
        start(small(options(3).replicas(1)));
        LocalNode replica = cluster.replicas().getFirst();
        fill(6);
        logOfEveryNode();
        await("a drop", () -> figure(replica, "firstPosition") > 3_000);
        UUID before = replica.awaitReady().history();

        cluster.killAllAndLoseSeals();
        List<LocalNode> survivors = cluster.voters().subList(0, 2);
        survivors.forEach(LocalNode::start);
        replica.start();
        survivors.forEach(node -> node.await("its history", status -> status.history() != null));
        kestrel("member", "vouch", "--all", "--timeout", "120").succeeded();
        replica.await("the new history", status -> status.ready() && !Objects.equals(before, status.history()));
        assertThat(logOfEveryNode()).hasSize(6_000);
        assertThat(figure(replica, "firstPosition")).isGreaterThan(3_000);
    }

    private static ClusterOptions small(ClusterOptions options) {
        return options.customise(spec -> spec.plusArguments("--segment-mib", "1"))
                .customise(spec -> spec.isReplica() ? spec.plusArguments("--keep-local", "2MiB") : spec);
    }

    private void fill(int megabytes) {
        Direct leader = at(cluster.leader());
        for (int i = 0; i < 10 * megabytes; i++)
            committed(leader.settle(append("order-" + noise.nextLong(), 100, 1000)));
    }

    private Append append(String key, int events, int bytesEach) {
        return Append.of(IntStream.range(0, events)
                        .mapToObj(row -> {
                            byte[] data = new byte[bytesEach];
                            noise.nextBytes(data);
                            return Event.of("Scanned", "row:" + row).withData(Data.wrap(data));
                        })
                        .toList())
                .withKey(key);
    }

    private static long logBytes(LocalNode node) {
        return Stream.of(Objects.requireNonNull(
                        node.dataDir().resolve("log").toFile().listFiles()))
                .filter(file -> !file.getName().equals("reserve"))
                .mapToLong(file -> file.length())
                .sum();
    }

    private static long figure(LocalNode node, String name) {
        return detail(node, "localLog", name) instanceof Number number ? number.longValue() : 0;
    }

    private static @Nullable Object detail(LocalNode node, String part, String name) {
        return node.status()
                .map(status -> (Map<?, ?>) status.details().get(part))
                .map(details -> details.get(name))
                .orElse(null);
    }
}
