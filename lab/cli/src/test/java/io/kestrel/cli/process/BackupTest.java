package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.disks.Noise;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.BackupRestorer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackupTest extends SecureProcessTest {
    @Test
    void aUrlIsNotTakenForALocalFolder() {
        assertThat(CommandRun.of("backup", "gs://bucket/x")
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("is a URL");
        assertThat(CommandRun.of("restore", "https://example.com/x", "--dir", dir.toString())
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("is a URL");
    }

    @Test
    void aBackupTakenUnderLoadFoundsANewClusterWithTheSameEvents() {
        start(3);
        KestrelClient oldClient = client();
        Append early = sale("early", "ada").withKey("order-1");
        AppendResult.Committed first = committed(oldClient.append(early));
        UUID oldHistory = oldClient.history().orElseThrow();
        Buyers buyers = startBuyers();

        JsonNode full = backUp();
        buyers.awaitMoreSales();
        cluster.leader().kill();
        long acknowledged =
                committed(oldClient.append(sale("late", "bo"))).last().value();
        JsonNode incremental = backUp();
        int head = incremental.get("head").asInt();
        assertThat(head).isGreaterThanOrEqualTo((int) acknowledged);
        assertThat(incremental.get("added").asInt())
                .isEqualTo(head - full.get("head").asInt());
        buyers.awaitMoreSales();
        buyers.close();
        List<StoredEvent> oldLog = logOfEveryNode();
        cluster.killAllAndLoseSeals();

        Path again = dir.resolve("restored");
        CommandRun.of("restore", backup(), "--dir", again.toString(), "--base-port", "0")
                .succeeded();
        start(ClusterOptions.in(again).light());

        assertThat(logOfEveryNode()).isEqualTo(oldLog.subList(0, head));
        KestrelClient client = client();
        assertThat(client.append(early)).isEqualTo(new AppendResult.Committed(first.first(), first.last(), true));
        assertThat(client.append(sale("early", "cy"))).isInstanceOf(AppendResult.Conflict.class);
        assertThat(committed(client.append(sale("new", "cy"))).first().value()).isEqualTo(head + 1);
        assertThat(client.history().orElseThrow()).isNotEqualTo(oldHistory);

        KestrelClient pinned = closedAfterwards(KestrelClient.builder(cluster.addressList())
                .history(oldHistory)
                .timeout(PATIENCE)
                .build());
        assertThatThrownBy(() -> pinned.count(Query.ALL))
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("restore");
        assertThat(kestrel("backup", backup()).endedWith(ExitCode.FAILED).err())
                .contains("is a backup of history " + oldHistory);

        // From here on it is a cluster like any other.
        cluster.killAllAndLoseSeals();
        cluster.startAll();
        cluster.awaitReady();
        cluster.killAll();
        cluster.node("n1").loseSeal();
        cluster.node("n1").wipe();
        cluster.startAll();
        cluster.awaitReady();
        assertThat(logOfEveryNode()).hasSize(head + 1);
    }

    @Test
    void anOldMemberCannotJoinTheClusterThatWasRestoredInItsPlace() throws IOException {
        start(3);
        committed(client().append(sale("A1", "ada")));
        backUp();
        committed(client().append(sale("A2", "ada")));
        cluster.killAllAndLoseSeals();
        LocalNode n3 = cluster.node("n3");
        cluster.allBut(n3).forEach(this::restoreInto);
        assertThat(startAndInit().endedWith(ExitCode.INVALID).err()).contains("n3 holds its history");
        n3.kill();
        assertThat(n3.output())
                .as("two restored logs are no majority against the old one")
                .doesNotContain("differs");
        Path oldDisk = Files.move(n3.dataDir(), dir.resolve("old-disk"));

        restoreInto(n3);
        startAndInit().succeeded();
        cluster.awaitReady();
        committed(client().append(sale("A2", "bo")));
        n3.kill();
        Folders.delete(n3.dataDir());
        Files.move(oldDisk, n3.dataDir());
        cluster.startAll();

        assertThat(n3.awaitExit()).isEqualTo(ExitCode.FAILED);
        assertThat(n3.output()).contains("holds history");
        assertThat(logOfEveryNode().getLast().event().tags()).contains("fan:bo");
    }

    @Test
    void aRestoredFolderNeitherJoinsARunningClusterNorFoundsOneWithOtherEvents() {
        start(3);
        committed(client().append(sale("A1", "ada")));
        committed(client().append(sale("A2", "ada")));
        backUp();

        LocalNode n3 = cluster.node("n3");
        n3.kill();
        restoreInto(n3);
        n3.start();
        n3.await(
                "its refusal to join",
                status -> String.valueOf(status.waitingFor()).contains("never joins"));
        committed(client().append(sale("A3", "ada")));
        assertThat(n3.status().orElseThrow().history()).isNull();

        cluster.killAllAndLoseSeals();
        restoreInto(cluster.node("n1"));
        restoreInto(cluster.node("n2"), "--through", "1");
        assertThat(startAndInit().endedWith(ExitCode.INVALID).err()).contains("n2", "same backup");

        cluster.killAllAndLoseSeals();
        cluster.node("n2").wipe();
        assertThat(startAndInit().endedWith(ExitCode.INVALID).err()).contains("n2", "same backup");

        cluster.killAllAndLoseSeals();
        restoreInto(cluster.node("n2"));
        startAndInit().succeeded();
        cluster.awaitReady();
        assertThat(logOfEveryNode()).hasSize(2);
    }

    @Test
    void whatIsDamagedOrHalfWrittenIsRefused() throws IOException {
        start(1);
        LocalNode node = cluster.node("n1");
        for (String seat : List.of("A1", "A2")) {
            committed(client().append(sale(seat, "ada")));
            backUp();
        }
        assertThat(CommandRun.of("restore", backup(), "--data", node.dataDir().toString())
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("not empty");

        Path second;
        try (Stream<Path> files = Files.walk(Path.of(backup()))) {
            second = files.filter(file -> file.toString().contains("2.2.full."))
                    .findFirst()
                    .orElseThrow();
        }
        byte[] bytes = Files.readAllBytes(second);
        bytes[bytes.length - 1] ^= 1;
        Files.write(second, bytes);
        Path target = dir.resolve("target");
        kestrel("backup", backup()).endedWith(ExitCode.FAILED);
        CommandRun.of("backup", backup(), "--check").endedWith(ExitCode.FAILED);
        assertThat(CommandRun.of("restore", backup(), "--data", target.toString())
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("damaged", "--through 1");
        assertThat(target).doesNotExist();

        node.kill();
        node.wipe();
        BackupRestorer.begin(node.dataDir()).close();
        cluster.startAll();
        assertThat(node.awaitExit()).isEqualTo(ExitCode.FAILED);
        assertThat(node.output()).contains("did not finish");
    }

    @Test
    void aRunThatWasCutOffBeforeItsLastStepIsRefusedUntilAnotherFinishes() throws IOException {
        start(1);
        committed(client().append(sale("A1", "ada")));
        backUp();
        for (Path mark : ArchiveFixture.filesIn(Path.of(backup()), "/ends/0")) Files.delete(mark);
        String target = dir.resolve("target").toString();

        for (CommandRun run : List.of(
                CommandRun.of("backup", backup(), "--check"), CommandRun.of("restore", backup(), "--data", target)))
            assertThat(run.endedWith(ExitCode.FAILED).err()).contains("unfinished", "--through 1");
        CommandRun.of("restore", backup(), "--data", target, "--through", "1").succeeded();

        backUp();
        CommandRun.of("backup", backup(), "--check").succeeded();
    }

    /** Both go on for more than a segment, so a run would store one before it came to the backup's last entry. */
    @Test
    void aClusterThatWasRolledBackStoresNothingInTheGapOfALongBackup() throws IOException {
        start(1);
        LocalNode node = first();
        committed(client().append(sale("A1", "ada")));
        backUp();
        Path lost = ArchiveFixture.filesIn(Path.of(backup()), "/log/0").getFirst();
        node.stop();
        Folders.copy(node.dataDir(), dir.resolve("snapshot"));
        node.start();
        appendMebibytes("Poster", 36);
        backUp();
        Files.delete(lost);
        List<Path> kept = ArchiveFixture.filesIn(Path.of(backup()), "");

        cluster.killAllAndLoseSeals();
        node.wipe();
        Folders.copy(dir.resolve("snapshot"), node.dataDir());
        node.start();
        appendMebibytes("Banner", 37);

        assertThat(kestrel("backup", backup()).endedWith(ExitCode.FAILED).err()).contains("not those in the backup");
        assertThat(ArchiveFixture.filesIn(Path.of(backup()), "")).containsExactlyInAnyOrderElementsOf(kept);
    }

    @Test
    void anInterruptedRestoreGoesOnWithoutWhatItHasFetched() throws IOException {
        start(1);
        committed(client().append(sale("A1", "ada")));
        backUp();
        List<Path> firstSegments = ArchiveFixture.filesIn(Path.of(backup()), "/log/");
        committed(client().append(sale("A2", "ada")));
        committed(client().append(sale("A3", "ada")));
        backUp();
        List<StoredEvent> oldLog = logOfEveryNode();
        cluster.killAllAndLoseSeals();
        Path again = dir.resolve("restored");
        Path rules = Files.writeString(
                dir.resolve("rules.jsonl"),
                "{\"name\":\"once\",\"tagPrefix\":\"card:\",\"atMost\":1,\"taken\":[\"Used\"]}\n");
        // The first folder was finished, with rules of its own, and the second was cut off.
        restoreInto(again.resolve("n1"), "--rules", rules.toString());
        restoreInto(again.resolve("n2"), "--through", "2");
        new RestoreMark(again.resolve("n2")).begin();
        assertThat(firstSegments).isNotEmpty();
        for (Path segment : firstSegments) Files.write(segment, new byte[(int) Files.size(segment)]);
        CommandRun.of("backup", backup(), "--check").endedWith(ExitCode.FAILED);

        CommandRun resumed = CommandRun.of(
                        "restore", backup(), "--dir", again.toString(), "--nodes", "1", "--base-port", "0")
                .succeeded();
        assertThat(resumed.err()).contains("3 events from an earlier run");
        JsonNode second = restoreInto(again.resolve("n2"));

        start(ClusterOptions.in(again).light());
        assertThat(logOfEveryNode()).isEqualTo(oldLog);
        assertThat(second.get("head").asInt()).isEqualTo(3);
        assertThat(kestrel("rule", "list").succeeded().out()).doesNotContain("once");
    }

    @Test
    void aRestoreOverwritesNoEventOfAnother() {
        start(1);
        committed(client().append(sale("A1", "ada")));
        backUp();
        committed(client().append(sale("A2", "ada")));
        backUp();
        Path folder = dir.resolve("target");
        JsonNode whole = restoreInto(folder);
        assertThat(refusalOf(backup(), folder)).contains("is not empty");
        new RestoreMark(folder).begin();
        cluster.killAllAndLoseSeals();
        start(ClusterOptions.in(dir.resolve("other")).nodes(1).light());
        String other = dir.resolve("other-backup").toString();
        for (String seat : List.of("B1", "B2", "B3")) {
            committed(client().append(sale(seat, "bo")));
            kestrel("backup", other).succeeded();
        }

        assertThat(refusalOf(other, folder)).contains("did not finish", "other events");
        assertThat(refusalOf(backup(), folder, "--through", "1")).contains("did not finish", "or more");

        assertThat(restoreInto(folder)).isEqualTo(whole);
    }

    @Test
    void aRestoreGoesOnAfterAKillAtItsFirstFileAndAfterANodeWasRefused() throws IOException {
        start(1);
        committed(client().append(sale("A1", "ada")));
        backUp();
        Path folder = Files.createDirectory(dir.resolve("target"));
        Files.createFile(folder.resolve("restored.new"));
        JsonNode whole = restoreInto(folder);

        new RestoreMark(folder).begin();
        // A node notes this before it finds that the restore did not finish.
        Files.createFile(folder.resolve("synced"));
        assertThat(restoreInto(folder)).isEqualTo(whole);
    }

    @Test
    void aRestoreThatIsRefusedLeavesAFinishedOneFinished() {
        start(1);
        committed(client().append(sale("A1", "ada")));
        committed(client().append(sale("A2", "ada")));
        backUp();
        Path again = dir.resolve("restored");
        restoreInto(again.resolve("n1"));

        CommandRun.of("restore", backup(), "--dir", again.toString(), "--base-port", "0", "--through", "1")
                .endedWith(ExitCode.FAILED);

        assertThat(new RestoreMark(again.resolve("n1")).isFinished()).isTrue();
    }

    private JsonNode restoreInto(Path folder, String... options) {
        return restore(backup(), folder, options).succeeded().json();
    }

    private static String refusalOf(String place, Path folder, String... options) {
        return restore(place, folder, options).endedWith(ExitCode.FAILED).err();
    }

    private static CommandRun restore(String place, Path folder, String... options) {
        return CommandRun.of(
                Stream.concat(Stream.of("restore", place, "--json", "--data", folder.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }

    @Test
    void onlyAnAdminMayTakeABackup() {
        startSecure(1);
        committed(clientWith(() -> secrets().secret(Grant.APPEND)).append(sale("A1", "ada")));
        Function<Grant, CommandRun> backUpWith = grant -> CommandRun.of(
                "backup",
                backup(),
                "--connect",
                first().spec().grpc(),
                "--timeout",
                "120",
                "--ca",
                secrets().authority().toString(),
                "--token-file",
                secrets().secretFile(grant).toString());

        assertThat(backUpWith.apply(Grant.READ).endedWith(ExitCode.INVALID).err())
                .contains("admin");
        assertThat(backUpWith.apply(Grant.ADMIN).succeeded().out()).contains("holds 1 events");
    }

    private void appendMebibytes(String type, int count) {
        cluster.awaitReady();
        KestrelClient client = client();
        Event large = Event.of(type).withData(Data.wrap(Noise.bytes(0, 1 << 20)));
        for (int i = 0; i < count; i++) committed(client.append(Append.of(large)));
    }

    private String backup() {
        return dir.resolve("backup").toString();
    }

    private JsonNode backUp() {
        return kestrel("backup", backup(), "--json", "--timeout", "120")
                .succeeded()
                .json();
    }

    private void restoreInto(LocalNode node, String... options) {
        node.wipe();
        CommandRun.of(Stream.concat(
                                Stream.of(
                                        "restore",
                                        backup(),
                                        "--data",
                                        node.dataDir().toString()),
                                Stream.of(options))
                        .toArray(String[]::new))
                .succeeded();
    }

    private CommandRun startAndInit() {
        cluster.startAll();
        cluster.nodes()
                .forEach(node -> node.await(
                        "its peers",
                        status -> !String.valueOf(status.waitingFor()).contains("cannot reach")));
        return kestrel("init");
    }
}
