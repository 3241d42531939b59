package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Rule;
import io.kestrel.node.salvage.CutName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator gets back sales that a cluster with no archive has lost. */
class SalvageTest extends RealProcessTest {
    @Test
    void fromTheCopyThatAReadReplicaKeptOfThem() throws IOException {
        start(options(1).replicas(1));
        LocalNode voter = cluster.node("n1");
        LocalNode replica = cluster.node("r2");
        committed(client().append(sale("A1", "ada")));
        voter.stop();
        Folders.copy(voter.dataDir(), dir.resolve("snapshot"));
        voter.start();
        client().admin().setRule(Rule.onPrefix("one-a-seat", "seat:", 1, "SeatSold"));
        client().abandon("order-1");
        committed(client().append(Append.of(List.of(Event.of("SeatSold", "seat:A2"), Event.of("SeatSold", "seat:A3")))
                .withKey("order-2")));
        replica.await("the sales", status -> status.head().value() == 3);
        String whole = kestrel("read", "--export").succeeded().out();
        String lost = kestrel("read", "--export", "--after", "1").succeeded().out();
        replica.stop();
        voter.stop();
        voter.loseSeal();
        voter.wipe();
        Folders.copy(dir.resolve("snapshot"), voter.dataDir());
        voter.start();
        client().abandon("order-2");
        for (int seat = 1; seat <= 6; seat++) at(voter).settle(sale("B" + seat, "bo"));

        replica.start();

        await("the alarm", () -> replica.isReady() && alarmsOf(replica) == 1);
        Path folder = CutName.folderIn(replica.dataDir());
        String copy = CutName.allIn(folder).getFirst().in(folder).toString();
        assertThat(kestrel("status").out()).contains("kestrel salvage " + copy);
        CommandRun salvage = CommandRun.of("salvage", copy).succeeded();
        // A copy does not know how many records came before its first.
        lost = lost.replaceAll(",\"number\":\\d+", "");
        assertThat(salvage.out()).isEqualTo(lost).contains("\"key\":\"order-2\",\"appendSize\":2");
        assertThat(salvage.out()).contains("\"ruleSet\":{\"name\":\"one-a-seat\"", "\"keyClosed\":\"order-1\"");
        // A rule change closes a key of its own.
        assertThat(salvage.err()).contains("2 events and 3 other records");
        String hash = salvage.err().replaceAll("(?s).*the hash (\\w+).*", "$1");
        String shared = kestrel("read", "--export", "--until", hash).succeeded().out();
        assertThatImportReads(shared + salvage.out(), 3);
        assertThatImportReads(whole, 3);
        Path failed = Files.writeString(
                dir.resolve("failed"),
                kestrel("read", "--export", "--until", "f00")
                        .endedWith(ExitCode.FAILED)
                        .out());
        assertThat(CommandRun.of(
                                "import",
                                failed.toString(),
                                "--expect",
                                "0",
                                "--data",
                                dir.resolve("none").toString())
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("exportFailed");

        assertThat(alarmsOf(replica)).isEqualTo(1);

        CommandRun.of("salvage", copy, "--clear").succeeded();

        await("the alarm to end", () -> alarmsOf(replica) == 0);
        assertThat(CommandRun.of("salvage", copy.replace(".lost", ".cleared"))
                        .succeeded()
                        .out())
                .isEqualTo(lost);
    }

    @Test
    void fromAFolderThatWasGivenUp() throws IOException {
        start(1);
        LocalNode node = cluster.leader();
        String folder = node.dataDir().toString();
        for (int seat = 1; seat <= 5; seat++) committed(client().append(sale("A" + seat, "ada")));
        String whole = kestrel("read", "--export").succeeded().out();
        assertThat(CommandRun.of("salvage", folder).endedWith(ExitCode.FAILED).err())
                .contains("A node is running");
        node.kill();

        assertThat(CommandRun.of("salvage", folder).succeeded().out()).isEqualTo(whole);
        assertThat(CommandRun.of("salvage", folder, "--after", "3")
                        .succeeded()
                        .out()
                        .lines())
                .containsExactlyElementsOf(whole.lines().skip(3).toList());
        assertThatImportReads(whole, 5);

        Path segment =
                ArchiveFixture.filesIn(node.dataDir().resolve("log"), ".log").getFirst();
        Files.write(segment, damage(Files.readAllBytes(segment), "seat:A3"));
        CommandRun damaged = CommandRun.of("salvage", folder).endedWith(ExitCode.FAILED);
        assertThat(damaged.out()).contains("seat:A2", "seat:A4", "seat:A5").doesNotContain("\"position\":3");
        assertThat(damaged.err()).contains("positions 3 to 3 are missing");
        assertThat(damaged.out()).doesNotContain("\"moreEvents\":false");
        assertThat(CommandRun.of("salvage", folder + "-mistyped").out()).contains("exportFailed");
    }

    @Test
    void aFolderThatLacksItsFirstSegmentSaysSoIfThatIsWanted() throws IOException {
        Path folder = folderOfSales(300);
        Files.delete(ArchiveFixture.filesIn(folder.resolve("log"), ".log").stream()
                .sorted()
                .findFirst()
                .orElseThrow());

        CommandRun all =
                CommandRun.of("salvage", folder.toString(), "--after", "2").endedWith(ExitCode.FAILED);

        assertThat(all.err()).containsPattern("positions 3 to \\d+ are missing");
        assertThat(all.out()).contains("seat:A300");
        assertThat(CommandRun.of("salvage", folder.toString(), "--after", "298")
                        .succeeded()
                        .out())
                .hasLineCount(2);
    }

    @Test
    void soDoesOneWhosePromotionWasKilledAsItReplacedTheLog() throws IOException {
        Path folder = folderOfSales(3);
        Path aside = Files.move(folder.resolve("log"), dir.resolve("aside"));
        Path log = Files.createDirectory(folder.resolve("log"));

        for (String stage : List.of("promotion-whole", "promotion-moving")) {
            aside = Files.move(aside, log.resolve(stage));
            CommandRun run = CommandRun.of("salvage", folder.toString()).endedWith(ExitCode.FAILED);
            assertThat(run.err()).contains("kestrel promote");
            assertThat(run.out()).doesNotContain("\"moreEvents\":false");
        }
    }

    /** No node starts on it, and no voter has what it may lack. */
    @Test
    void verifySaysToFinishThatPromotion() throws IOException {
        Path folder = folderOfSales(3);
        new RestoreMark(folder).begin();
        assertThat(adviceOn(folder)).contains("fill it again").doesNotContain("repairs itself");

        new CheckedFile(folder.resolve("replica"), 1).write(new byte[8]);
        assertThat(adviceOn(folder)).contains("kestrel promote").doesNotContain("repairs itself");

        Path aside = Files.move(folder.resolve("log"), dir.resolve("aside"));
        Files.move(aside, Files.createDirectory(folder.resolve("log")).resolve("promotion-moving"));
        assertThat(adviceOn(folder)).contains("kestrel promote").doesNotContain("repairs itself");

        Files.move(folder.resolve("replica"), folder.resolve(RestoreMark.PROMOTED_REPLICA));
        assertThat(adviceOn(folder)).contains("kestrel promote").doesNotContain("repairs itself");
    }

    private static String adviceOn(Path folder) {
        return CommandRun.of("verify", "--data", folder.toString())
                .endedWith(ExitCode.FAILED)
                .out();
    }

    /** A node would take the damage for an unfinished write, and end its log there. */
    @Test
    void batchesBeyondDamageAreTakenAlsoIfNothingSaysThatTheyWereSynced() throws IOException {
        Path folder = folderOfSales(3);
        Files.delete(folder.resolve("log/synced"));
        Path segment = ArchiveFixture.filesIn(folder.resolve("log"), ".log").getFirst();
        Files.write(segment, damage(Files.readAllBytes(segment), "seat:A2"));

        CommandRun salvage = CommandRun.of("salvage", folder.toString()).endedWith(ExitCode.FAILED);

        assertThat(salvage.out()).contains("seat:A1", "seat:A3");
        assertThat(salvage.err()).contains("positions 2 to 2 are missing");
    }

    @Test
    void whatHealingHasSetAsideIsNamedAndCanBeRead() throws IOException {
        Path folder = folderOfSales(90);
        List<LogEntry> entries = new ArrayList<>();
        try (var log = SegmentLog.open(folder.resolve("log"), LogOptions.tiny())) {
            for (int index = 3; index <= 90; index++) entries.add(log.entry(index));
            log.setAsideAfter(2);
        }
        List<Path> aside = ArchiveFixture.filesIn(folder.resolve("log/damaged"), ".log.");
        Path part =
                ArchiveFixture.filesIn(folder.resolve("log/damaged"), ".at-").getFirst();
        Files.write(part, damage(Files.readAllBytes(part), "seat:A4"));
        ArchiveFixture.spoil(part, 20);
        ArchiveFixture.spoil(part, 21);

        String named = CommandRun.of("salvage", folder.toString())
                .endedWith(ExitCode.FAILED)
                .err();

        var lines = new StringBuilder();
        for (Path file : aside) {
            assertThat(named).contains("salvage " + file + " too");
            lines.append(CommandRun.of("salvage", file.toString())
                    .endedWith(file.equals(part) ? ExitCode.FAILED : ExitCode.OK)
                    .out());
        }
        for (int seat = 5; seat <= 90; seat++) assertThat(lines).containsOnlyOnce("\"seat:A" + seat + '"');
        CommandRun.of("salvage", folder.toString(), "--after", "91").succeeded();
        try (var log = SegmentLog.open(folder.resolve("log"), LogOptions.tiny())) {
            log.append(entries);
        }
        CommandRun.of("salvage", folder.toString()).succeeded();
    }

    private Path folderOfSales(int count) throws IOException {
        Path folder = Files.createDirectory(dir.resolve("folder"));
        try (var log = SegmentLog.open(folder.resolve("log"), LogOptions.tiny().withSegmentBytes(8 << 10))) {
            List<LogEntry> entries = new ArrayList<>();
            ChainHead head = ChainHead.EMPTY;
            for (int seat = 1; seat <= count; seat++) {
                var sale = EncodedAppend.of("order-" + seat, List.of(Event.of("SeatSold", "seat:A" + seat)));
                Batch batch = Batch.seal(head, 1, seat, List.of(sale));
                head = batch.head();
                entries.add(new LogEntry(seat, 1, LogEntry.Kind.BATCH, batch.bytes()));
            }
            for (int from = 0; from < count; from += 3) log.append(entries.subList(from, from + 3));
        }
        return folder;
    }

    @Test
    void whatIsNeitherIsRefused() throws IOException {
        String text = Files.writeString(dir.resolve("notes.txt"), "hello").toString();

        CommandRun.of("salvage", dir.resolve("missing").toString()).endedWith(ExitCode.INVALID);
        CommandRun.of("salvage", text, "--clear").endedWith(ExitCode.INVALID);
        assertThat(CommandRun.of("salvage", text).endedWith(ExitCode.FAILED).err())
                .contains("does not begin like a file from a node's folder cut/");
        assertThat(CommandRun.of("salvage", dir.toString())
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("has no log in it");
    }

    private static byte[] damage(byte[] bytes, String text) {
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(text)] ^= 1;
        return bytes;
    }

    private void assertThatImportReads(String lines, int events) throws IOException {
        Path source = Files.writeString(dir.resolve("salvaged.jsonl"), lines);
        CommandRun.of(
                        "import",
                        source.toString(),
                        "--expect",
                        String.valueOf(events),
                        "--data",
                        dir.resolve("imported").toString())
                .succeeded();
    }

    private static double alarmsOf(LocalNode node) {
        return node.http().metric("kestrel_lost_suffixes").orElseThrow();
    }
}
