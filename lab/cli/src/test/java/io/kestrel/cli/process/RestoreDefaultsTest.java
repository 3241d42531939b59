package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.lab.bucket.TestCredentials;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Rule;
import io.kestrel.node.tree.FollowedAt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    void alsoIfItsFirstRuleIsNewerThanTheBackup() throws IOException {
        start(1);
        committed(client().append(sale("A1", "ada")));
        kestrel("backup", backup()).succeeded();
        client().admin().setRule(ONE_A_SEAT);
        String rules = savedRules();
        cluster.killAll();

        assertThat(restoring("--parent-dead").endedWith(ExitCode.INVALID).err()).contains("--rules", "--no-rules");
        restoring("--parent-dead", "--rules", rules).succeeded();

        start(ClusterOptions.in(dir.resolve("restored")).light());
        assertThat(sellsTheSeatAgain()).isFalse();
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

        String archive = archiveFolder().toString();
        CommandRun refused = onlyTheArchiveHasARule
                ? promoteWithOnly(data, STOPPED, "--archive", archive, "--through", "1")
                : promoteWithOnly(data, STOPPED);
        assertThat(refused.endedWith(ExitCode.INVALID).err()).contains("--rules", "--keep-rules");
        promoteWithOnly(data, STOPPED, "--archive", archive).endedWith(ExitCode.INVALID);
        assertThat(data.resolve("restored")).doesNotExist();
        withArchive(data, "--keep-rules").succeeded();

        found(next);
        assertThat(sellsTheSeatAgain()).isFalse();
    }

    @Test
    void alsoIfItsFirstRuleReachedNoReplica() throws IOException {
        start(options(1).replicas(1));
        committed(client().append(sale("A1", "ada")));
        stopCurrent(cluster.node("r2"));
        client().admin().setRule(ONE_A_SEAT);
        String rules = savedRules();
        cluster.killAll();
        LocalCluster next = newRegion(1);
        Path data = move(cluster.node("r2"), next.node("n1"));

        assertThat(promoteWithOnly(data, STOPPED).endedWith(ExitCode.INVALID).err())
                .contains("--rules", "--no-rules");
        promote(data, STOPPED, "--rules", rules).succeeded();

        found(next);
        assertThat(sellsTheSeatAgain()).isFalse();
    }

    @Test
    void aReplicaThatHasNotRunSinceARestoreLearnsOfItFromTheOldArchive() {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        committed(client().append(sale("A1", "ada")));
        committed(client().append(sale("A2", "mallory")));
        loseTheRegion();
        Path replica = cluster.node("r2").dataDir();
        Folders.copy(replica, dir.resolve("before"));

        restore(archiveFolder().toString(), "rehearsal", "--nodes", "1", "--through", "1");
        withArchive(dir.resolve("before")).succeeded();
        restore(archiveFolder().toString(), "real", "--nodes", "1", "--through", "1", "--parent-dead", "--keep-rules");

        assertThat(withArchive(replica).endedWith(ExitCode.FAILED).err()).contains("had given up");
        withArchive(replica, "--revive").succeeded();
    }

    @Test
    void aMarkThatTheRestoreCouldNotMakeIsMadeByItsCluster() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1)));
        committed(client().append(sale("A1", "ada")));
        loseTheRegion();
        restore(archiveFolder().toString(), "earlier", "--nodes", "1", "--parent-dead", "--keep-rules");
        Path mark = filesIn(archiveFolder(), "/ends/-replaced/").getFirst();
        Files.delete(mark);
        Files.createDirectories(mark.resolve("obstacle"));
        CommandRun restore = CommandRun.of("restore %s --dir %s --nodes 1 --base-port 0 --parent-dead --keep-rules"
                .formatted(archiveFolder(), dir.resolve("restored"))
                .split(" "));
        assertThat(restore.succeeded().err()).contains("could not be noted");
        Folders.delete(mark);

        start(ClusterOptions.in(dir.resolve("restored")).light());

        await("the mark", () -> !filesIn(archiveFolder(), "/ends/-replaced/").isEmpty());
    }

    @Test
    void anArchiveWhoseSuccessorHasServedIsRestoredAgainOnlyOnPurpose() throws IOException {
        String archive = archiveFolder().toString();
        start(archivingTo(archive, options(1)));
        committed(client().append(sale("A1", "ada")));
        loseTheRegion();
        restore(archive, "restored", "--nodes", "1", "--parent-dead", "--keep-rules");
        restore(archive, "sibling", "--nodes", "1", "--parent-dead", "--keep-rules");
        start(ClusterOptions.in(dir.resolve("restored")).light());
        committed(client().append(sale("A2", "ada")));
        await("the mark", () -> Files.notExists(cluster.node("n1").dataDir().resolve("promoted-archive")));
        Path again = dir.resolve("again");

        CommandRun refused =
                CommandRun.of("restore", archive, "--data", again.toString(), "--parent-dead", "--keep-rules");

        assertThat(refused.endedWith(ExitCode.FAILED).err()).contains("restored or promoted before", "--revive");
        assertThat(again).doesNotExist();
        restore(archive, "rehearsal", "--nodes", "1");
        restore(archive, "revived", "--nodes", "1", "--parent-dead", "--keep-rules", "--revive");
    }

    /** The restore reads the archive through a second, distant server, which is held up while the cluster sells. */
    @Test
    void anArchiveThatGrowsDuringItsRestoreIsNotReplaced() throws IOException {
        start(archivingTo(faultyBucket().location(), options(1)));
        committed(client().append(sale("A1", "ada")));
        await("the archive", () -> archiveAt(cluster.leader(), "position").equals("1"));
        FaultyBucket distant = faultyBucket();
        distant.moveAway(Duration.ofMillis(200));
        Path target = dir.resolve("restored");
        var restore = CompletableFuture.supplyAsync(
                () -> CommandRun.of("restore %s --dir %s --nodes 5 --base-port 0 --parent-dead --keep-rules"
                        .formatted(distant.location(), target)
                        .split(" ")),
                Thread.ofPlatform()::start);
        await("it to begin", () -> Files.exists(target.resolve("n1/log")));
        distant.moveAway(Duration.ofSeconds(3));
        committed(client().append(sale("A2", "ada")));
        await("the archive", () -> archiveAt(cluster.leader(), "position").equals("2"));
        distant.moveAway(Duration.ZERO);

        assertThat(restore.join().endedWith(ExitCode.FAILED).err()).contains("the old cluster still runs");
        assertThat(target.resolve("n1/log")).doesNotExist();
        assertThat(distant.keysEverPut()).isEmpty();
    }

    /** It may have missed a restore, of which no archive need know. */
    @Test
    void norIsOneThatFellSilentBeforeTheLossPromotedUnasked() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        committed(client().append(sale("A1", "ada")));
        LocalNode replica = cluster.node("r2");
        await("it to note that it follows", () -> Files.exists(replica.dataDir().resolve("followed-at")));
        loseTheRegion();
        for (String copy : List.of("idle", "silent")) Folders.copy(replica.dataDir(), dir.resolve(copy));
        Path silent = dir.resolve("silent");
        Instant loss = Instant.now().plus(Duration.ofMinutes(2));
        new FollowedAt(dir.resolve("idle")).write(loss.minusSeconds(50), 1);

        assertThat(promoteWithOnly(silent, STOPPED, "--no-rules")
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("--lost-at");
        assertThat(promote(silent, STOPPED, "--lost-at", loss.toString())
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("last followed", "--revive");
        withArchive(silent, "--lost-at", loss.toString()).endedWith(ExitCode.FAILED);
        assertThat(silent.resolve("restored")).doesNotExist();

        promote(silent, STOPPED, "--lost-at", loss.toString(), "--revive").succeeded();
        promote(dir.resolve("idle"), STOPPED, "--lost-at", loss.toString()).succeeded();
    }

    @Test
    void norOneThatHasLostWhatItHadThen() throws IOException {
        start(options(1).replicas(1));
        LocalNode replica = cluster.node("r2");
        stopCurrent(replica);
        Path log = replica.dataDir().resolve("log");
        Folders.copy(log, dir.resolve("short"));
        committed(client().append(sale("A1", "ada")));
        Files.deleteIfExists(replica.dataDir().resolve("followed-at"));
        replica.start();
        await("it to note that it follows", () -> Files.exists(replica.dataDir().resolve("followed-at")));
        cluster.killAll();
        Folders.delete(log);
        Folders.copy(dir.resolve("short"), log);

        assertThat(promote(
                                replica.dataDir(),
                                STOPPED,
                                "--lost-at",
                                Instant.now().toString())
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("--revive");
    }

    @Test
    void unlessItsLogOrTheArchiveReachesThatTime() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        committed(client().append(sale("A1", "ada")));
        LocalNode replica = cluster.node("r2");
        stopCurrent(replica);
        Path behind = dir.resolve("behind");
        Folders.copy(replica.dataDir(), behind);
        replica.start();
        replica.awaitReady();
        committed(client().append(sale("A2", "ada")));
        String loss = loseTheRegion().getLast().timestamp().plusSeconds(60).toString();
        for (Path data : List.of(behind, replica.dataDir())) Files.deleteIfExists(data.resolve("followed-at"));

        promote(behind, STOPPED, "--lost-at", loss).endedWith(ExitCode.FAILED);

        withArchive(behind, "--lost-at", loss).succeeded();
        promote(replica.dataDir(), STOPPED, "--lost-at", loss).succeeded();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePreviousReleaseRestoresOnlyWhatItCanRead(boolean isTheArchive) throws IOException {
        Path settings = Files.writeString(dir.resolve("voter.conf"), "max-entry-format = 5");
        start(archivingTo(archiveFolder().toString(), options(1))
                .customise(spec -> spec.plusArguments("--config", settings.toString())));
        String place = isTheArchive ? archiveFolder().toString() : backup();
        sellAndSave("A1");
        byThePreviousRelease(place, "held-back");
        assertThat(formatOfARestoreOf(place, "held")).isEqualTo(5);

        cluster.stopAll();
        Files.writeString(settings, "");
        cluster.startAll();
        await(
                "the format to move",
                () -> FormatFile.inspect(cluster.node("n1").dataDir(), EntryFormat.NEWEST)
                                .format()
                        > 5);
        sellAndSave("A2");

        assertThatThrownBy(() -> byThePreviousRelease(place, "six")).hasMessageContaining("release");
        assertThat(dir.resolve("six")).doesNotExist();
        restore(place, "own", "--nodes", "1");
        assertThat(formatOfARestoreOf(place, "moved"))
                .as("what keeps that release from starting on the folder")
                .isEqualTo(6);
    }

    private int formatOfARestoreOf(String place, String folder) {
        Path data = dir.resolve(folder);
        CommandRun.of("restore", place, "--data", data.toString()).succeeded();
        return FormatFile.inspect(data, EntryFormat.NEWEST).format();
    }

    @Test
    void alsoIfItTookTheBackupItself() throws IOException {
        start(1);
        committed(client().append(sale("A1", "ada")));
        LocalNode node = cluster.node("n1");
        await(
                "the format to move",
                () -> FormatFile.inspect(node.dataDir(), EntryFormat.NEWEST).format() > 5);
        PreviousRelease previous = PreviousRelease.findOrBuild();

        assertThatThrownBy(() -> {
                    previous.kestrel(
                            "backup", backup(), "--connect", node.spec().grpc());
                    byThePreviousRelease(backup(), "six");
                })
                .hasMessageContaining("release");
        assertThat(dir.resolve("six")).doesNotExist();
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

    private String savedRules() throws IOException {
        String listed = kestrel("rule", "list", "--json").succeeded().out();
        return Files.writeString(dir.resolve("rules.jsonl"), listed).toString();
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
