package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Limits;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follow-ups that are small in the log, and cost far more than a heap under the rules that are in force when they fall due. */
class LargestFollowUpsTest extends RealProcessTest {
    private static final Duration AT_ONCE = Duration.ofMillis(1);

    /** The limit includes the first build of that release. */
    @Test
    @Timeout(value = 20, unit = TimeUnit.MINUTES)
    void aFolderWhoseFollowUpEndedAnEarlierReleaseComesUpAndServes() throws IOException {
        PreviousRelease previous = PreviousRelease.findOrBuild(PreviousRelease.WITHOUT_MEMORY_LIMITS);
        List<NodeSpec> ofThisBuild = new ArrayList<>();
        cluster = closedAfterwards(LocalCluster.prepare(options(1).customise(spec -> {
            ofThisBuild.add(spec.plusJvmFlags("-Xmx128m", "-XX:+ExitOnOutOfMemoryError"));
            return previous.runs(ofThisBuild.getLast());
        })));
        LocalNode node = cluster.nodes().getFirst();
        node.start();
        await("it to listen", () -> node.status().isPresent());
        cluster.found();
        cluster.awaitReady();
        KestrelClient kestrel = client();
        setRules(kestrel, "s", 600, "Released");
        committed(at(node).settle(holdOf("s", 10_000, Duration.ofSeconds(3))));
        await("it to run out of memory", () -> !node.isAlive());

        node.reconfigure(_ -> ofThisBuild.getFirst());
        node.start();

        awaitCommitted(1);
        committed(kestrel.append(sale("A1", "ada")));
    }

    /** Rules that come after a follow-up has fired do not apply to it, so the order decides which meet. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void theSmallestVotersEndThemAllInAnyOrder(long seed) {
        start(options(3).jvmFlags(_ -> JvmFlags.small()));
        KestrelClient kestrel = client();
        String[] longTypes = IntStream.range(0, Limits.RULE_TYPES)
                .mapToObj(type -> type == 0 ? "Released" : "%01000d".formatted(type))
                .toArray(String[]::new);
        Duration soon = Duration.ofSeconds(5);
        List<Runnable> steps = new ArrayList<>(List.of(
                () -> setRules(kestrel, "many", 200, "Released"),
                () -> setRules(kestrel, "large", 1, longTypes),
                () -> setRules(kestrel, "large-0", 60, longTypes),
                () -> setRules(kestrel, "burst", 8, "Released"),
                () -> committed(kestrel.append(holdOf("many", 10_000, soon))),
                () -> committed(kestrel.append(holdOf("large-", 10_000, soon))),
                () -> IntStream.range(0, 100)
                        .forEach(hold -> committed(kestrel.append(holdOf("burst" + hold + "-", 200, soon))))));
        Collections.shuffle(steps, new Random(seed));
        steps.forEach(Runnable::run);
        committed(kestrel.append(holdOf("many", 10_000, AT_ONCE)));
        committed(kestrel.append(holdOf("large-", 10_000, AT_ONCE)));

        awaitCommitted(104);
        assertThat(at(cluster.leader()).events(Query.tagged("many7"))).hasSize(2);
    }

    @Test
    void oneThatIsTooLargeForItsLeaderWaitsForALargerOneAndLetsOthersPass() {
        start(options(1).customise(spec -> spec.plusJvmFlags("-Xmx512m", "-XX:+ExitOnOutOfMemoryError")));
        LocalNode node = cluster.nodes().getFirst();
        KestrelClient kestrel = client();
        holdWithPictures(kestrel);
        node.kill();
        node.reconfigure(spec -> spec.plusJvmFlags("-Xms60m", "-Xmx60m"));
        node.start();

        await(
                "a warning",
                () -> String.valueOf(node.awaitReady().details().get("warnings"))
                        .contains("too large for this leader"));
        committed(kestrel.append(holdOf("s", 1, AT_ONCE)));
        awaitCommitted(1);
        await(
                "it to show as overdue for longer than it is ever postponed",
                () -> node.awaitReady().details().get("followUps") instanceof Map<?, ?> totals
                        && totals.get("overdueMs") instanceof Number overdue
                        && overdue.intValue() > 3000);

        node.stop();
        node.reconfigure(spec -> spec.plusJvmFlags("-Xmx128m"));
        node.start();
        awaitCommitted(2);
    }

    /** Earlier releases took such a one. Its copies add up to less than this heap, and did not always find free stretches in it. */
    @Test
    void aStoredOneIsRefusedByAHeapThatCouldHoldItOnlyInOneStretch() throws IOException {
        var random = new Random(1);
        String items = IntStream.range(0, 960)
                .mapToObj(_ -> IntStream.range(0, 16)
                        .mapToObj(_ -> "\"%01000d\"".formatted(random.nextInt(1 << 30)))
                        .collect(Collectors.joining(",", "{\"tags\":[", "]}")))
                .collect(Collectors.joining(","));
        Path source = Files.writeString(dir.resolve("export"), """
                {"followUp":{"afterMillis":1,"events":[{"type":"Released"}],"unless":{"items":[%s]}},\
                "type":"Held","timestamp":"2024-05-17T09:30:00Z","key":"large","moreEvents":false}
                """.formatted(items));
        cluster = closedAfterwards(LocalCluster.prepare(
                options(1).customise(spec -> spec.plusJvmFlags("-Xmx128m", "-XX:+ExitOnOutOfMemoryError"))));
        LocalNode node = cluster.nodes().getFirst();
        CommandRun.of("import", source.toString(), "--data", node.dataDir().toString())
                .succeeded();
        node.start();
        await("it to listen", () -> node.status().isPresent());
        cluster.found();

        await(
                "a warning",
                () -> String.valueOf(node.awaitReady().details().get("warnings"))
                        .contains("it needs 177 MiB"));
        Append underItsKey = holdOf("s", 1, AT_ONCE).withKey("large");
        assertThat(at(node).tryPatiently(underItsKey).toString()).contains("no room for that follow-up");

        node.stop();
        node.reconfigure(spec -> spec.plusJvmFlags("-Xmx200m"));
        node.start();
        awaitCommitted(1);
    }

    @Test
    void aLeaderThatIsTooSmallForOneFindsTheVoterThatIsNot() {
        start(options(3).customise(spec -> spec.plusJvmFlags("-Xmx512m", "-XX:+ExitOnOutOfMemoryError")));
        holdWithPictures(client());
        cluster.nodes().forEach(LocalNode::kill);
        LocalNode large = cluster.node("n3");
        for (LocalNode small : cluster.allBut(large)) {
            small.reconfigure(spec -> spec.plusJvmFlags("-Xms60m", "-Xmx60m"));
            small.start();
        }
        cluster.allBut(large).forEach(LocalNode::awaitReady);

        large.start();

        awaitCommitted(1);
    }

    private static void holdWithPictures(KestrelClient kestrel) {
        byte[] noise = new byte[1 << 20];
        new Random(1).nextBytes(noise);
        Event[] pictures = Collections.nCopies(7, Event.of("Picture").withData(Data.wrap(noise)))
                .toArray(Event[]::new);
        committed(kestrel.append(
                Append.of(Event.of("Held")).followedBy(FollowUp.after(Duration.ofSeconds(15), pictures))));
    }

    private static void setRules(KestrelClient kestrel, String prefix, int count, String... types) {
        for (int rule = 0; rule < count; rule++)
            kestrel.admin().setRule(Rule.onPrefix(prefix + "." + rule, prefix, 5, types));
    }

    private static Append holdOf(String prefix, int seats, Duration time) {
        Event[] released = IntStream.iterate(0, first -> first < seats, first -> first + 50)
                .mapToObj(first -> Event.of(
                        "Released",
                        IntStream.range(first, Math.min(seats, first + 50))
                                .mapToObj(seat -> prefix + seat)
                                .toArray(String[]::new)))
                .toArray(Event[]::new);
        return Append.of(Event.of("Held")).followedBy(FollowUp.after(time, released));
    }

    private void awaitCommitted(int count) {
        await(count + " follow-ups to commit", () -> {
            assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
            return cluster.nodes()
                                    .getFirst()
                                    .status()
                                    .map(status -> status.details().get("followUps"))
                                    .orElse(null)
                            instanceof Map<?, ?> totals
                    && totals.get("committed") instanceof Number committed
                    && committed.intValue() == count;
        });
    }
}
