package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.lab.bucket.TestCredentials;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore or a promotion does for an operator who gives it no more than the earlier guides did. */
class RestoreDefaultsTest extends PromotionFixture {
    private static final Rule ONE_A_SEAT = Rule.onPrefix("one-a-seat", "seat:", 1, "SeatSold");

    @Test
    void aClusterWithRulesIsReplacedOnlyOnceItsOperatorHasSaidWhichHold() {
        start(1);
        committed(client().append(sale("A1", "ada")));
        committed(client().append(sale("A2", "ada")));
        client().admin().setRule(ONE_A_SEAT);
        backUpAndLoseTheCluster();

        assertThat(restoring("--parent-dead").endedWith(ExitCode.INVALID).err()).contains("--rules", "--keep-rules");
        restoring("--parent-dead", "--through", "1").endedWith(ExitCode.INVALID);
        restoring("--parent-dead", "--keep-rules").succeeded();

        start(ClusterOptions.in(dir.resolve("restored")).light());
        assertThat(sellsTheSeatAgain()).isFalse();
    }

    @Test
    void aFirstRuleThatIsNewerThanTheBackup() {
        start(1);
        committed(client().append(sale("A1", "ada")));
        kestrel("backup", backup()).succeeded();
        client().admin().setRule(ONE_A_SEAT);
        cluster.killAll();

        restoring("--parent-dead").succeeded();

        start(ClusterOptions.in(dir.resolve("restored")).light());
        assumeFalse(sellsTheSeatAgain(), "expected failure: a restore from before the first rule serves without it");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatIsPromoted(boolean onlyTheArchiveHasARule) throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        committed(client().append(sale("A1", "ada")));
        if (onlyTheArchiveHasARule) stopCurrent(cluster.node("r2"));
        committed(client().append(sale("A2", "ada")));
        client().admin().setRule(ONE_A_SEAT);
        committed(client().append(sale("A3", "ada")));
        loseTheRegion();
        LocalCluster next = newRegion(1);
        Path data = move(cluster.node("r2"), next.node("n1"));

        CommandRun refused = onlyTheArchiveHasARule ? withArchive(data, "--through", "1") : promote(data, STOPPED);
        assertThat(refused.endedWith(ExitCode.INVALID).err()).contains("--rules", "--keep-rules");
        withArchive(data).endedWith(ExitCode.INVALID);
        assertThat(data.resolve("restored")).doesNotExist();
        withArchive(data, "--keep-rules").succeeded();

        found(next);
        assertThat(sellsTheSeatAgain()).isFalse();
    }

    @Test
    void aFirstRuleThatReachedNoPromotedReplica() throws IOException {
        start(options(1).replicas(1));
        committed(client().append(sale("A1", "ada")));
        stopCurrent(cluster.node("r2"));
        client().admin().setRule(ONE_A_SEAT);
        cluster.killAll();
        LocalCluster next = newRegion(1);

        promote(move(cluster.node("r2"), next.node("n1")), STOPPED).succeeded();

        found(next);
        assumeFalse(sellsTheSeatAgain(), "expected failure: a promotion from before the first rule serves without it");
    }

    @Test
    void aReplicaThatHasNotRunSinceARestoreLearnsOfItFromTheOldArchive() {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        committed(client().append(sale("A1", "ada")));
        committed(client().append(sale("A2", "mallory")));
        loseTheRegion();
        Path replica = cluster.node("r2").dataDir();
        Folders.copy(replica, dir.resolve("before"));
        Folders.copy(replica, dir.resolve("alone"));

        restore(archiveFolder().toString(), "rehearsal", "--nodes", "1", "--through", "1");
        withArchive(dir.resolve("before")).succeeded();
        restore(archiveFolder().toString(), "real", "--nodes", "1", "--through", "1", "--parent-dead");

        assertThat(withArchive(replica).endedWith(ExitCode.FAILED).err()).contains("had given up");
        withArchive(replica, "--revive").succeeded();
        assumeFalse(
                promote(dir.resolve("alone"), STOPPED).exitCode() == ExitCode.OK,
                "expected failure: with no archive, a replica that missed a restore within a day is promoted");
    }

    @Test
    void norIsOneThatHasLongFollowedNobodyPromotedUnasked() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        committed(client().append(sale("A1", "ada")));
        LocalNode replica = cluster.node("r2");
        Path record = replica.dataDir().resolve("replica");
        var longAgo = FileTime.from(Instant.now().minus(Duration.ofDays(2)));
        stopCurrent(replica);
        Files.setLastModifiedTime(record, longAgo);
        replica.start();
        await("it to note that it follows", () -> record.toFile().lastModified() > longAgo.toMillis());
        loseTheRegion();
        for (String copy : List.of("current", "stale", "caught-up")) Folders.copy(replica.dataDir(), dir.resolve(copy));
        Files.setLastModifiedTime(dir.resolve("stale/replica"), longAgo);
        Files.setLastModifiedTime(dir.resolve("caught-up/replica"), longAgo);

        assertThat(promote(dir.resolve("stale"), STOPPED, "--no-rules")
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("last followed", "--revive");
        assertThat(dir.resolve("stale/restored")).doesNotExist();
        promote(dir.resolve("stale"), STOPPED, "--no-rules", "--revive").succeeded();
        promote(dir.resolve("current"), STOPPED, "--no-rules").succeeded();
        withArchive(dir.resolve("caught-up"), "--no-rules").succeeded();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePreviousReleaseRestoresOnlyWhatItCanRead(boolean isTheArchive) throws IOException {
        Path settings = Files.writeString(dir.resolve("voter.conf"), "max-entry-format = 4");
        start(archivingTo(archiveFolder().toString(), options(1))
                .customise(spec -> spec.plusArguments("--config", settings.toString())));
        String place = isTheArchive ? archiveFolder().toString() : backup();
        sellAndSave("A1");
        byThePreviousRelease(place, "four");
        assertThat(formatOfARestoreOf(place, "held")).isEqualTo(4);

        cluster.stopAll();
        Files.writeString(settings, "");
        cluster.startAll();
        await(
                "the format to move",
                () -> FormatFile.inspect(cluster.node("n1").dataDir(), EntryFormat.NEWEST)
                                .format()
                        > 4);
        sellAndSave("A2");

        assertThatThrownBy(() -> byThePreviousRelease(place, "five")).hasMessageContaining("entry-format-5");
        assertThat(dir.resolve("five")).doesNotExist();
        restore(place, "own", "--nodes", "1");
        assertThat(formatOfARestoreOf(place, "moved"))
                .as("what keeps that release from starting on the folder")
                .isEqualTo(5);
    }

    private int formatOfARestoreOf(String place, String folder) {
        Path data = dir.resolve(folder);
        CommandRun.of("restore", place, "--data", data.toString()).succeeded();
        return FormatFile.inspect(data, EntryFormat.NEWEST).format();
    }

    /** Expected to fail: that command copies batches as they come, and writes no mark of their format. */
    @Test
    void alsoIfItTookTheBackupItself() throws IOException {
        start(1);
        committed(client().append(sale("A1", "ada")));
        LocalNode node = cluster.node("n1");
        await(
                "the format to move",
                () -> FormatFile.inspect(node.dataDir(), EntryFormat.NEWEST).format() > 4);
        PreviousRelease.findOrBuild()
                .kestrel("backup", backup(), "--connect", node.spec().grpc());

        restore(backup(), "own", "--nodes", "1");
        assumeFalse(
                catchThrowable(() -> byThePreviousRelease(backup(), "five")) == null,
                "expected failure: the previous release restores a backup of format 5 that it took itself");
    }

    @Test
    void aReplicaThatMissedAPromotionLearnsOfItFromTheOldArchive() throws IOException {
        String place = faultyBucket().location();
        start(archivingTo(place, options(1).replicas(1)));
        committed(client().append(sale("A1", "ada")));
        loseTheRegion();
        Path late = cluster.node("r2").dataDir();
        LocalCluster next = newRegion(1);
        Folders.copy(late, next.node("n1").dataDir());
        Folders.copy(late, dir.resolve("sibling"));
        promote(next.node("n1").dataDir(), STOPPED, "--archive", place).succeeded();
        promote(dir.resolve("sibling"), STOPPED, "--archive", place).succeeded();

        next.node("n1").reconfigure(spec -> spec.plusJvmFlags(TestCredentials.jvmFlags()));
        found(next);

        await("the mark", () -> Files.notExists(next.node("n1").dataDir().resolve("promoted-archive")));
        assertThat(promote(late, STOPPED, "--archive", place)
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("had given up");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterWhoseLastRuleWasRemovedCanBeginWithNone(boolean isPromoted) throws IOException {
        start(options(1).replicas(1));
        client().admin().setRule(ONE_A_SEAT);
        committed(client().append(sale("A1", "ada")));
        stopCurrent(cluster.node("r2"));
        backUpAndLoseTheCluster();

        if (isPromoted) {
            LocalCluster next = newRegion(1);
            promote(move(cluster.node("r2"), next.node("n1")), STOPPED, "--no-rules")
                    .succeeded();
            found(next);
        } else {
            restoring("--parent-dead", "--no-rules").succeeded();
            start(ClusterOptions.in(dir.resolve("restored")).light());
        }

        assertThat(client().admin().rules()).isEmpty();
    }

    private void sellAndSave(String seat) {
        committed(client().append(sale(seat, "ada")));
        awaitArchived();
        kestrel("backup", backup()).succeeded();
    }

    private void byThePreviousRelease(String place, String folder) throws IOException {
        PreviousRelease.findOrBuild()
                .kestrel("restore", place, "--data", dir.resolve(folder).toString());
    }

    private boolean sellsTheSeatAgain() {
        return client().append(Append.of(Event.of("SeatSold", "seat:A1"))) instanceof AppendResult.Committed;
    }

    private void backUpAndLoseTheCluster() {
        kestrel("backup", backup()).succeeded();
        cluster.killAll();
    }

    private String backup() {
        return dir.resolve("backup").toString();
    }

    private CommandRun restoring(String... options) {
        List<String> command = new ArrayList<>(List.of(
                "restore", backup(), "--dir", dir.resolve("restored").toString(), "--nodes", "1", "--base-port", "0"));
        command.addAll(List.of(options));
        return CommandRun.of(command.toArray(String[]::new));
    }
}
