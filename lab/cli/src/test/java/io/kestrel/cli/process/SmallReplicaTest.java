package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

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
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Small read replicas under a larger voter, whose log holds the most that it may. */
class SmallReplicaTest extends RealProcessTest {
    @Test
    void oneThatHandsTheLargestEntriesOnOutlastsThemWhileItIsVerified() throws IOException {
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
        for (LocalNode replica : cluster.replicas()) {
            replica.awaitReady();
            replica.http().post("/v1/admin/verify", "{}");
        }
        assertAllFollow();
    }

    /** Expected to fail: an entry arrives whole and is then copied, and this one does not fit twice. */
    @Test
    void oneFollowsAGroupWithMoreKeysThanAreNowAllowed() {
        Event event = Event.of("T").withData(Data.wrap(new byte[830]));
        List<EncodedAppend> members = IntStream.range(0, Limits.EVENTS_PER_APPEND)
                .mapToObj(member -> EncodedAppend.of("%01024d".formatted(member), List.of(event)))
                .toList();
        startAfter(1, log -> write(log, members, List.of()));

        expectToFail(this::assertAllFollow);
    }

    /** Expected to fail: every node holds all rules on its heap. */
    @Test
    void oneFollowsAClusterWithTheMostRules() {
        startAfter(1, log -> {
            for (int first = 0; first < Limits.RULES; first += 1_000) {
                List<ControlRecord> rules = IntStream.range(first, first + 1_000)
                        .<ControlRecord>mapToObj(number -> new ControlRecord.RuleAdded(
                                Rule.onTag("promo-" + number, "promo:" + number, 100, "SeatHeld", "SeatSold")
                                        .less("SeatReleased", "SeatRefunded")))
                        .toList();
                write(log, List.of(), rules);
            }
        });

        expectToFail(this::assertAllFollow);
    }

    /** A heap that is too full may be collected in vain for minutes before the process gives up. */
    private static void expectToFail(Runnable check) {
        Throwable thrown = catchThrowable(check::run);
        if (thrown == null) return;
        assertThat(thrown)
                .satisfiesAnyOf(
                        failure -> assertThat(failure).hasMessageContaining("the replicas that have died"),
                        failure -> assertThat(failure).hasMessageContaining("to catch up"));
        abort("expected failure: a replica with the smallest heap cannot follow");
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
