package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.scale.Past;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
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
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small read replicas under a larger voter, whose log holds the most that it may. */
class SmallReplicaTest extends RealProcessTest {
    @Test
    void oneThatHandsTheLargestEntriesOnOutlastsThemWhileItIsVerified() {
        Map<String, String> metadata = IntStream.range(0, Limits.METADATA_ENTRIES)
                .boxed()
                .collect(Collectors.toMap(name -> "m" + name, _ -> ""));
        startAfter(3, log -> {
            for (int append = 0; append < 6; append++) {
                List<Event> events = IntStream.range(0, Limits.EVENTS_PER_APPEND)
                        .mapToObj(event -> IntStream.range(0, Limits.TAGS_PER_EVENT)
                                .mapToObj(tag -> event % 1_000 + ":" + tag)
                                .toList())
                        .map(tags ->
                                Event.of("T", tags, Data.wrap(new byte[270])).withMetadata(metadata))
                        .toList();
                write(log, List.of(EncodedAppend.of("large-" + append, events)), List.of());
            }
        });

        assertAllFollow();
        assertAllAreSound();
        assertAllFollow();
    }

    /** Earlier builds committed such groups. One fits the heap only once, so no replica may hold one for its children. */
    @Test
    void theyFollowGroupsWithMoreKeysThanAreNowAllowed(@TempDir Path backup) {
        startAfter(3, log -> {
            for (int group = 0; group < 3; group++) write(log, groupOfLongKeys(group), List.of());
        });

        assertAllFollow();
        assertAllOutlastARestartAndAVerification();
        String replica = cluster.replicas().getFirst().spec().grpc();
        CommandRun.of("backup", "--connect", replica, backup.toString()).succeeded();
        assertAllFollow();
    }

    @Test
    void oneRepairsSuchAGroup() throws IOException {
        startAfter(1, log -> {
            for (int group = 0; group < 2; group++) write(log, groupOfLongKeys(group), List.of());
        });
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
                write(log, List.of(), rules);
            }
        });

        assertAllFollow();
        assertAllOutlastARestartAndAVerification();
        LocalNode replica = cluster.replicas().getFirst();
        assertThat(replica.http().send("GET", "/v1/rules?limit=1", "").body()).contains("a-wide-0");
        assertThat(replica.http().send("GET", "/v1/rules/promo-99999", "").body())
                .contains("promo:99999");
    }

    private static List<EncodedAppend> groupOfLongKeys(int group) {
        Event event = Event.of("T").withData(Data.wrap(new byte[830]));
        return IntStream.range(0, Limits.EVENTS_PER_APPEND)
                .mapToObj(member -> EncodedAppend.of("%d%01023d".formatted(group, member), List.of(event)))
                .toList();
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
        LocalNode voter = cluster.voters().getFirst();
        var past = new Past(
                cluster.name(), Map.of(voter.id(), voter.spec().advertisedPeer()), OnSalePlan.scaled(0.01, 1), 16);
        past.writeEvents(voter.dataDir(), 1, _ -> {});
        try (SegmentLog log = SegmentLog.open(voter.dataDir().resolve("log"), LogOptions.defaults())) {
            history.accept(log);
        }
        past.assign(voter.dataDir(), voter.id());
        cluster.startAll();
    }

    private static void write(SegmentLog log, List<EncodedAppend> appends, List<ControlRecord> records) {
        Batch batch = Batch.seal(log.head(), 1, log.head().timestampMillis(), appends, records);
        log.append(List.of(new LogEntry(log.lastIndex() + 1, 1, LogEntry.Kind.BATCH, batch.bytes())));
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
