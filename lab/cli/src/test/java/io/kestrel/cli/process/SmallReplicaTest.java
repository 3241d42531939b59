package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Consistency;
import io.kestrel.model.Limits;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Small read replicas under a larger voter, whose log holds the most that it may. */
class SmallReplicaTest extends RealProcessTest {
    @Test
    void oneThatHandsTheLargestEntriesOnOutlastsThemWhileItIsVerified() {
        startAfter(3, log -> LargestEntries.writeAppends(log, 6));

        assertAllFollow();
        assertAllAreSound();
        assertAllFollow();
    }

    /** Earlier builds committed such groups. One fits the heap only once, so no replica may hold one for its children. */
    @Test
    void theyFollowGroupsWithMoreKeysThanAreNowAllowed(@TempDir Path backup) {
        startAfter(3, log -> LargestEntries.writeGroupsOfLongKeys(log, 3));

        assertAllFollow();
        assertAllOutlastARestartAndAVerification();
        String replica = cluster.replicas().getFirst().spec().grpc();
        CommandRun.of("backup", "--connect", replica, backup.toString()).succeeded();
        assertAllFollow();
    }

    @Test
    void oneRepairsSuchAGroup() throws IOException {
        startAfter(1, log -> LargestEntries.writeGroupsOfLongKeys(log, 2));
        assertAllFollow();
        LocalNode replica = cluster.replicas().getFirst();
        replica.awaitReady();
        Path damaged = largestSegmentOf(replica);
        try (var file = new RandomAccessFile(damaged.toFile(), "rw")) {
            file.seek(file.length() / 2);
            file.writeLong(-1);
        }

        assertAllAreSound();

        replica.await("to repair it", status -> status.details().toString().contains("repairedEntries=1"));
        assertAllFollow();
    }

    /** The wide ones alone are larger than the heap. */
    @Test
    void oneFollowsAClusterWithTheMostRules() throws IOException {
        String[] longTypes = IntStream.range(0, Limits.RULE_TYPES)
                .mapToObj("%01024d"::formatted)
                .toArray(String[]::new);
        startAfter(1, log -> {
            for (int first = 0; first < Limits.RULES; first += 1_000) {
                List<ControlRecord> rules = IntStream.range(first, first + 1_000)
                        .<ControlRecord>mapToObj(number -> new ControlRecord.RuleAdded(
                                number % 100 == 0
                                        ? Rule.onTag("a-wide-" + number, "wide:" + number, 100, longTypes)
                                        : Rule.onTag("promo-" + number, "promo:" + number, 100, "SeatHeld", "SeatSold")
                                                .less("SeatReleased", "SeatRefunded")))
                        .toList();
                LargestEntries.write(log, List.of(), rules);
            }
        });

        assertAllFollow();
        assertAllOutlastARestartAndAVerification();
        LocalNode replica = cluster.replicas().getFirst();
        assertThat(replica.http().send("GET", "/v1/rules?limit=1", "").body()).contains("a-wide-0");
        assertThat(replica.http().send("GET", "/v1/rules/promo-99999", "").body())
                .contains("promo:99999");
    }

    /** Earlier releases had no limit on their size in all. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void oneFollowsMoreRulesThanItHasMemory() throws IOException {
        String[] longTypes = IntStream.range(0, Limits.RULE_TYPES)
                .mapToObj("%01024d"::formatted)
                .toArray(String[]::new);
        startAfter(1, log -> {
            for (int first = 0; first < 5_000; first += 10) {
                List<ControlRecord> rules = IntStream.range(first, first + 10)
                        .<ControlRecord>mapToObj(number -> new ControlRecord.RuleAdded(
                                Rule.onTag("wide-" + number, "wide:" + number, 100, longTypes)))
                        .toList();
                LargestEntries.write(log, List.of(), rules);
            }
        });
        assertAllFollow();

        LocalNode replica = cluster.replicas().getFirst();
        assertThat(replica.http().send("GET", "/v1/rules/wide-4999", "").body()).contains("wide:4999");
        String peak = Files.readString(Path.of("/proc/" + replica.pid() + "/status"))
                .replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1");
        assertThat(Long.parseLong(peak) >> 10).as("MiB, beside 312 of rules").isLessThan(400);
    }

    private static Path largestSegmentOf(LocalNode node) throws IOException {
        try (Stream<Path> files = Files.list(node.dataDir().resolve("log"))) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }

    private void assertAllOutlastARestartAndAVerification() {
        cluster.replicas().forEach(LocalNode::stop);
        cluster.replicas().forEach(LocalNode::start);
        assertAllFollow();
        assertAllAreSound();
        assertAllFollow();
    }

    private void assertAllAreSound() {
        for (LocalNode replica : cluster.replicas()) {
            replica.awaitReady();
            assertThat(at(replica).handle().admin(PATIENCE).verify().problems()).isEmpty();
            assertThat(replica.awaitReady().details().get("indexRebuilds")).hasToString("0");
        }
    }

    /** The voter feeds one replica, and that one the others. */
    private void startAfter(int replicas, Consumer<SegmentLog> history) {
        ClusterOptions options = options(1).replicas(replicas).customise(spec -> spec.plusArguments("--fan-out", "2"));
        cluster = closedAfterwards(LocalCluster.prepare(options));
        LargestEntries.giveHistory(cluster, history);
        cluster.startAll();
    }

    private void assertAllFollow() {
        for (LocalNode replica : cluster.replicas()) {
            await(
                    replica + " to catch up",
                    () -> !dead().isEmpty()
                            || at(replica)
                                    .tryReadOnce(Selection.count(Query.ALL), Consistency.FRESH)
                                    .isPresent());
        }
        assertThat(dead()).as("the replicas that have died").isEmpty();
    }

    private List<LocalNode> dead() {
        return cluster.replicas().stream().filter(replica -> !replica.isAlive()).toList();
    }
}
