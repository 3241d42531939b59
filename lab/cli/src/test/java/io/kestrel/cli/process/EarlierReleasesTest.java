package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.ConsumerClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Files that earlier builds really wrote. They are never made again: every build must open these very bytes. Three
 * voters sold seats 1 to 240 under the keys order-1 to order-240, and were killed. The backup was taken after seat 200.
 */
class EarlierReleasesTest extends RealProcessTest {
    private static final String CLUSTER = "local-30dc2615";

    /** These also set a rule of one seat a fan, which declined the key one-too-many. */
    private static final List<String> WITH_A_RULE = List.of("bcd52a12", "2f8ca06c", "d09e3105", "e82adefd");

    /**
     * These gave three sales follow-ups, which were pending: one of nine seconds, one like it that seat 200 drops, and one of a
     * hundred years. Their consumer mail had settled ten sales, and parked the fifth.
     */
    private static final List<String> WITH_WORK_LEFT = List.of("e82adefd");

    /** Every copy of these folders has the same history and nodes, so another run's seals would call them old. */
    private final Path seals = SealDirectory.usual().path().resolve("test-" + UUID.randomUUID());

    @ParameterizedTest
    @ValueSource(strings = {"4f49d9d", "bcd52a12", "a69ddc4f", "2f8ca06c", "d09e3105", "e82adefd"})
    void itsDataFoldersOpenAndMoveToTheNewestFormat(String release) throws IOException {
        start(unpackedCluster(release));

        assertHoldsAllOf(release, 240);
        cluster.nodes()
                .forEach(node -> node.await(
                        "at the newest format",
                        status -> status.details().get("entryFormat") instanceof Number format
                                && format.intValue() == EntryFormat.NEWEST));
        cluster.nodes().forEach(EarlierReleasesTest::awaitItsAnchor);
        assertThat(kestrel("verify").succeeded().out()).isNotEmpty();
    }

    /** Without its digests nothing on that disk shows the change, and the other two voters outvote it in the anchor. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTermThatChangedBeforeTheUpgradeIsPutRightAndSoIsOneThatChangesAfterIt(boolean hasDigests) throws IOException {
        ClusterOptions options = unpackedCluster("2f8ca06c");
        Path log = dir.resolve("earlier/n2/log");
        long term = raiseTheTermOf(100, log);
        if (hasDigests) assertUnreadable(100, log);
        else Files.delete(log.resolve("digests"));

        start(options);

        assertHoldsSales(240);
        LocalNode changed = cluster.node("n2");
        cluster.nodes().forEach(EarlierReleasesTest::awaitItsAnchor);
        awaitARepairOn(changed);
        changed.stop();
        assertThat(log.resolve("digests")).doesNotExist();
        assertThat(raiseTheTermOf(100, log)).isEqualTo(term);
        assertUnreadable(100, log);
        changed.start();
        awaitARepairOn(changed);
        assertThat(kestrel("verify").succeeded().out()).isNotEmpty();
    }

    private static void awaitItsAnchor(LocalNode node) {
        node.await("anchored", status -> status.details().toString().contains("anchored=true"));
    }

    private static void awaitARepairOn(LocalNode node) {
        node.await(
                "repaired",
                status -> status.ready() && status.details().toString().contains("repairedEntries=1"));
    }

    private static void assertUnreadable(long index, Path folder) {
        try (var log = SegmentLog.open(folder, LogOptions.defaults())) {
            assertThatThrownBy(() -> log.entry(index)).isInstanceOf(DamagedLogException.class);
            assertThatThrownBy(() -> log.termAt(index)).isInstanceOf(DamagedLogException.class);
        }
    }

    /** With a right checksum. Returns the term that it had. */
    private static long raiseTheTermOf(long index, Path log) throws IOException {
        Path file = new Segment(1, 1).file(log);
        byte[] bytes = Files.readAllBytes(file);
        for (int at = 0; ; ) {
            RecordHeader header = Objects.requireNonNull(RecordHeader.decode(bytes, at, at));
            if (header.index() == index) {
                var entry = new Fingerprint(index, header.fingerprint().term() + 1, header.chain());
                var changed = new RecordHeader(
                        entry,
                        header.kind(),
                        header.chained(),
                        header.payloadBytes(),
                        header.payloadChecksum(),
                        header.syncedThrough(),
                        null);
                Files.write(
                        file, ByteBuffer.wrap(bytes).put(at, changed.encode(at)).array());
                return header.fingerprint().term();
            }
            at += (int) header.recordBytes();
        }
    }

    @Test
    void itsIndexHasNoDigestAndIsRestoredFromAnArchiveAllTheSame() throws IOException {
        String archive = Files.createDirectory(dir.resolve("archive")).toString();
        // These voters have no seals, so a new archive takes the step that their status would name.
        Files.createDirectory(Path.of(archive, ".kestrel"));
        start(ArchiveFixture.archivingTo(archive, unpackedCluster("4f49d9d")));
        await("a checkpoint of the index", () -> ArchiveFixture.newestCheckpoint(archive) > 0);
        await(
                "the log",
                () -> ArchiveFixture.archiveAt(cluster.leader(), "lagMs").equals("0"));

        CommandRun restore = CommandRun.of(
                "restore", archive, "--json", "--data", dir.resolve("restored").toString());

        assertThat(restore.succeeded().json().get("indexed").asLong()).isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "4f49d9d, backup, 200",
        "a69ddc4f, backup, 200",
        "a69ddc4f, archive, 240",
        "bcd52a12, backup, 200",
        "2f8ca06c, backup, 200",
        "2f8ca06c, archive, 240",
        "d09e3105, backup, 200",
        "d09e3105, archive, 240",
        "e82adefd, backup, 200",
        "e82adefd, archive, 240"
    })
    void itsBackupRestores(String release, String copy, int sales) throws IOException {
        Path restored = dir.resolve("restored");
        String backup = unpack(release).resolve(copy).toString();
        CommandRun.of("backup", backup, "--check").succeeded();
        CommandRun.of("restore", backup, "--dir", restored.toString(), "--nodes", "1", "--base-port", "0")
                .succeeded();

        start(ClusterOptions.in(restored).light());

        assertHoldsAllOf(release, sales);
    }

    /** Each of these numbers may have named an event that the copy lacks, or one of a history before its own. */
    @ParameterizedTest
    @CsvSource({"4f49d9d, true", "4f49d9d, false", "d09e3105, true"})
    void noOldNumberPassesAfterARestoreThatCannotProveItsAncestry(String release, boolean keepsItsManifest)
            throws IOException {
        Path backup = unpack(release).resolve("backup");
        if (!keepsItsManifest) Files.delete(backup.resolve("manifest"));
        Path restored = dir.resolve("restored");
        CommandRun.of("restore %s --dir %s --nodes 3 --base-port 0 --through 100 --parent-dead --keep-rules"
                        .formatted(backup, restored)
                        .split(" "))
                .succeeded();
        start(ClusterOptions.in(restored).light());
        long cursor = committed(client().append(sale("new", "bo"))).last().cursor();

        for (String old : List.of("1", "100", "101"))
            kestrel("append", "SeatSold", "--unless", "tag=seat:new", "--after", old)
                    .endedWith(ExitCode.INVALID);
        kestrel("append", "SeatSold", "--unless", "tag=seat:new", "--after", Long.toString(cursor))
                .succeeded();
    }

    @Test
    void itsExportImports() throws IOException {
        String export = unpack("e82adefd").resolve("export.jsonl").toString();
        cluster = closedAfterwards(LocalCluster.prepare(options(1)));
        LocalNode node = cluster.node("n1");
        CommandRun.of("import", export, "--data", node.dataDir().toString()).succeeded();
        node.start();
        node.await("an answer", _ -> true);
        kestrel("init").succeeded();

        assertHoldsAllOf("e82adefd", 240);
    }

    @Test
    void aBackupFromALaterReleaseIsNotCalledDamaged() throws IOException, NoSuchAlgorithmException {
        Path backup = unpack("4f49d9d").resolve("backup");
        Path batches = backup.resolve("00000000000000000001.batches");
        ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(batches));
        // The first batch's length, its hash, and then its format.
        file.putInt(4 + 16, EntryFormat.NEWEST + 1);
        MessageDigest sha = MessageDigest.getInstance("SHA-256");
        sha.update(file.slice(4 + 16, file.getInt(0) - 16));
        Files.write(batches, file.put(4, sha.digest(), 0, 16).array());
        Path target = dir.resolve("target");

        CommandRun run = CommandRun.of("restore", backup.toString(), "--data", target.toString());

        assertThat(run.endedWith(ExitCode.FAILED).err()).contains("too old").doesNotContain("damaged");
        assertThat(target).doesNotExist();
    }

    private void assertHoldsAllOf(String release, int sales) {
        if (WITH_WORK_LEFT.contains(release)) {
            assertEndsItsFollowUpsThatAreDue();
            assertItsConsumerGoesOn(sales);
        }
        assertHoldsSales(sales);
        if (WITH_A_RULE.contains(release)) assertHoldsItsRuleAndClosedKey();
    }

    private void assertEndsItsFollowUpsThatAreDue() {
        await("two to end", () -> kestrel("status").out().contains("1 pending, 1 committed, 1 dropped, 0 declined"));
        assertThat(at(cluster.leader()).events(Query.ofTypes("Reminded")))
                .map(stored -> stored.event().tags())
                .containsExactly(List.of("reminder:198"));
    }

    private void assertItsConsumerGoesOn(int sales) {
        ConsumerClient consumers = client().consumers();
        assertThat(consumers.parked("mail", Position.START)).singleElement().satisfies(parked -> {
            assertThat(parked.position().value()).isEqualTo(5);
            assertThat(parked.error()).isEqualTo("no such address");
        });
        List<Long> delivered = new ArrayList<>();
        await("its messages", () -> {
            consumers
                    .receive("mail", sales, Duration.ofSeconds(1))
                    .forEach(message -> delivered.add(message.position().value()));
            return delivered.size() >= sales - 10;
        });
        assertThat(delivered)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(11, sales).boxed().toList());
    }

    private void assertHoldsSales(int count) {
        List<StoredEvent> all = logOfEveryNode();
        List<StoredEvent> log = all.stream()
                .filter(stored -> !stored.event().type().equals("Reminded"))
                .toList();
        assertThat(log).hasSize(count);
        assertThat(log.getLast().event().tags()).contains("seat:" + count);
        KestrelClient client = client();
        assertThat(client.count(Query.tagged("show:1"))).isEqualTo(count / 4);
        assertThat(client.append(sale("17", "ada"))).isInstanceOf(AppendResult.Conflict.class);
        Append again = Append.of(log.get(16).event()).withKey("order-17");
        assertThat(committed(client.append(again)).first().value()).isEqualTo(17);
        assertThat(committed(client.append(sale("new", "ada"))).first().value()).isEqualTo(all.size() + 1);
    }

    private void assertHoldsItsRuleAndClosedKey() {
        KestrelClient client = client();
        assertThat(client.append(sale("second", "ada"))).isInstanceOf(AppendResult.Declined.class);
        assertThat(client.append(sale("other", "bo").withKey("one-too-many")))
                .isInstanceOfSatisfying(
                        AppendResult.Declined.class,
                        declined -> assertThat(declined.duplicate()).isTrue());
    }

    private ClusterOptions unpackedCluster(String release) throws IOException {
        Path folder = unpack(release);
        closedAfterwards(() -> Folders.delete(seals));
        ClusterOptions options =
                ClusterOptions.in(folder).light().customise(spec -> spec.plusArguments("--seal-dir", seals.toString()));
        LocalCluster.prepare(options).save();
        Path file = folder.resolve("cluster.json");
        Files.writeString(file, Files.readString(file).replaceAll("local-[0-9a-f]{8}", CLUSTER));
        for (ClusterFile.Node node : ClusterFile.readFrom(folder).orElseThrow().nodes())
            CommandRun.of("member", "adopt", node.dataDir().toString()).succeeded();
        return options;
    }

    private Path unpack(String release) throws IOException {
        Path folder = dir.resolve("earlier");
        try (var zip = new ZipInputStream(
                Objects.requireNonNull(getClass().getResourceAsStream("/earlier-releases/" + release + ".zip")))) {
            for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
                Path file = folder.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
        return folder;
    }
}
