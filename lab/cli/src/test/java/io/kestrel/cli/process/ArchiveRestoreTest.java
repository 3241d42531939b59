package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.Main;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A cluster is restored from its archive, and not from one that is incomplete or wrong. */
class ArchiveRestoreTest extends ArchiveFixture {
    private static final Rule ONE_A_SEAT = Rule.onPrefix("one-a-seat", "held:", 1, "SeatHeld");

    @Test
    void aClusterThatIsLostComesBackFromARealS3ServerWithItsIndexRulesAndClosedKeys() throws IOException {
        S3Server s3 = closedAfterwards(new S3Server(dir.resolve("s3")));
        String place = s3.location("on%20sale/2027");
        start(archivingTo(place, options(3)));
        KestrelClient client = client();
        UUID oldHistory = Objects.requireNonNull(client.status().history());
        client.admin().setRule(ONE_A_SEAT);
        committed(client.append(hold("A1")));
        Append tooLate = hold("A1").withKey("too-late");
        AppendResult declined = client.append(tooLate);
        Append early = sale("early", "ada").withKey("order-1");
        AppendResult.Committed first = committed(client.append(early));
        fill(20_000);

        // The voter that uploads dies, and then the leader changes.
        awaitArchived();
        LocalNode uploader = uploader();
        uploader.kill();
        fill(20_000);
        awaitArchived();
        uploader.start();
        cluster.awaitReady();
        cluster.leader().restart();
        fill(20_000);
        cluster.awaitReady();
        await("a checkpoint", () -> newestCheckpoint(place) > 40_000);
        client.abandon("cancelled");
        awaitArchived();
        List<StoredEvent> log = logOfEveryNode();
        assertNoCredentialShows();
        cluster.killAllAndLoseSeals();

        assertThat(CommandRun.of("backup", place, "--check", "--json")
                        .succeeded()
                        .json()
                        .get("head")
                        .asInt())
                .isEqualTo(log.size());
        assertThat(restore(place, "restored").get("indexed").asInt()).isGreaterThan(40_000);
        // As an operator would, who has forgotten to change the setting.
        start(archivingTo(place, ClusterOptions.in(dir.resolve("restored")).light()));

        assertThat(logOfEveryNode()).isEqualTo(log);
        client = client();
        assertThat(client.status().history()).isNotEqualTo(oldHistory);
        assertThat(client.count(Query.tagged("wall:7"))).isEqualTo(600);
        assertThat(client.append(early)).isEqualTo(new AppendResult.Committed(first.first(), first.last(), true));
        assertThat(client.append(tooLate)).isEqualTo(((AppendResult.Declined) declined).asDuplicate());
        assertThat(client.append(hold("A2").withKey("cancelled"))).isInstanceOf(AppendResult.Declined.class);
        assertThat(client.append(hold("A1"))).isInstanceOf(AppendResult.Declined.class);
        committed(client.append(hold("A2")));
        for (LocalNode node : cluster.nodes()) {
            assertThat(node.awaitReady().details().get("indexRebuilds")).hasToString("0");
            awaitWarning(node, "is a backup of history " + oldHistory);
        }
        assertThat(restore(place, "again", "--nodes", "1").get("head").asInt()).isEqualTo(log.size());
    }

    @Test
    void aRestoreToAPositionOrATimeTakesAnEarlierCheckpoint() {
        String place = archiveFolder().toString();
        start(archivingTo(place, options(1)));
        fill(20_000);
        await("a checkpoint", () -> newestCheckpoint(place) > 10_000);
        long mistake = committed(client().append(sale("A1", "mallory"))).first().value();
        client().admin().setRule(ONE_A_SEAT);
        fill(10_000);
        await("a later checkpoint", () -> newestCheckpoint(place) > mistake);
        awaitArchived();
        List<StoredEvent> log = logOfEveryNode();
        cluster.killAll();

        String before = log.get((int) mistake - 1).timestamp().minusMillis(1).toString();
        JsonNode byTime = restore(place, "by-time", "--nodes", "1", "--until", before);
        assertThat(byTime.get("head").asLong()).isEqualTo(mistake - 1);
        assertThat(byTime.get("indexed").asLong()).isBetween(1L, mistake - 1);
        for (List<String> tooFar : List.of(List.of("--until", "2999-01-01T00:00:00Z"), List.of("--through", "99999"))) {
            Path target = dir.resolve("too-far");
            assertThat(CommandRun.of("restore", place, "--data", target.toString(), tooFar.get(0), tooFar.get(1))
                            .endedWith(ExitCode.FAILED)
                            .err())
                    .contains("ends earlier, at position " + log.size());
            assertThat(target).doesNotExist();
        }

        // The index then ends with the very last entry of the log.
        long newest = newestCheckpoint(place);
        JsonNode exact = restore(place, "exact", "--through", Long.toString(newest));
        assertThat(exact.get("indexed").asLong()).isEqualTo(newest);
        start(ClusterOptions.in(dir.resolve("exact")).light());
        assertThat(logOfEveryNode()).isEqualTo(log.subList(0, (int) newest));
        cluster.killAll();

        start(ClusterOptions.in(dir.resolve("by-time")).light());
        assertThat(client().admin().rules()).isEmpty();
        assertThat(committed(client().append(sale("A1", "ada"))).first().value())
                .isEqualTo(mistake);
    }

    @Test
    void aCopyOfAnArchiveThatLacksItsLastSegmentsIsNotTakenForWhole() throws IOException {
        Path place = archiveFolder();
        start(archivingTo(place.toString(), options(1)));
        fill(10_000);
        awaitArchived();
        await("the end to be marked", () -> !filesIn(place, "/ends/0").isEmpty());
        cluster.killAll();
        for (Path segment : filesIn(place, "/log/0")) Files.delete(segment);

        for (CommandRun run : List.of(
                CommandRun.of("backup", place.toString(), "--check"),
                CommandRun.of(
                        "restore",
                        place.toString(),
                        "--data",
                        dir.resolve("restored").toString())))
            assertThat(run.endedWith(ExitCode.FAILED).err()).contains("a segment is missing");
    }

    @Test
    void aCheckpointThatLacksOneSeatIsNotRestored() {
        String place = archiveFolder().toString();
        start(options(1).customise(spec -> spec.plusArguments("--index-memory-mib", "1")));
        committed(client().append(sale("A1", "ada")));
        fill(10_000);
        LocalNode node = cluster.leader();
        node.stop();
        WrongIndex.lacking("seat:A1", node.dataDir());
        node.reconfigure(spec -> spec.plusArguments("--archive", place, "--archive-checkpoint-seconds", "1"));
        node.start();
        await("a checkpoint", () -> newestCheckpoint(place) > 0);
        awaitArchived();
        node.kill();

        Path target = dir.resolve("restored");
        CommandRun run = CommandRun.of("restore", place, "--dir", target.toString(), "--nodes", "1", "--base-port", "0")
                .succeeded();

        assertThat(run.err()).contains("is not used", "not those of the log");
        start(ClusterOptions.in(target).light());
        assertThat(client().append(sale("A1", "bo"))).isInstanceOf(AppendResult.Conflict.class);
    }

    @Test
    void aRestoreWithASmallHeapWritesTheSegmentsOfASmallNode() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1)));
        fill(50_000);
        awaitArchived();
        cluster.killAll();
        Path target = dir.resolve("small");

        Process restore = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx60m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "restore",
                        archiveFolder().toString(),
                        "--data",
                        target.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(restore.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(restore.onExit().join().exitValue()).as(output).isZero();
        assertThat(filesIn(target.resolve("log"), ".log"))
                .hasSizeGreaterThan(2)
                .allMatch(segment -> segment.toFile().length() < 5 << 20);
    }

    private static Append hold(String seat) {
        return Append.of(Event.of("SeatHeld", "held:" + seat));
    }

    private LocalNode uploader() {
        return cluster.followers().stream()
                .filter(node -> archiveAt(node, "uploads").equals("true"))
                .findFirst()
                .orElseThrow();
    }
}
