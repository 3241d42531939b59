package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchivedIndex;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.KestrelClient;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.lab.bucket.FaultyBucket.Trouble;
import io.kestrel.lab.bucket.TestCredentials;
import io.kestrel.lab.cli.torture.BugPlanter;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.lab.net.Link;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The archive that a cluster keeps by itself: in a real S3 server, in a bucket that misbehaves, and in a folder. */
class ArchiveTest extends RealProcessTest {
    private static final Rule ONE_A_SEAT = Rule.onPrefix("one-a-seat", "held:", 1, "SeatHeld");

    private int posters;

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
    void aRealS3ServerGivesRangesAndPagesAndRefusesWhatIsWrong() throws IOException {
        S3Server s3 = closedAfterwards(new S3Server(dir.resolve("s3")));
        ObjectStore store =
                closedAfterwards(ArchiveLocation.parse(s3.location("a/b")).open());
        byte[] bytes = {0, 1, 2, 3, 4};
        IntStream.range(1000, 2010).parallel().forEach(number -> {
            try {
                store.put("log/" + number + ".x", ByteSource.of(bytes), bytes.length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });

        assertThat(store.read("log/1000.x", 3, 10)).containsExactly(3, 4);
        assertThat(store.read("log/1000.x", 5, 10)).isEmpty();
        assertThat(store.list("", "").names()).containsExactly("log/");
        assertThat(store.list("log/", "").hasMore()).isTrue();
        assertThat(store.list("log/", "2008")).isEqualTo(new ObjectStore.Page(List.of("2008.x", "2009.x"), false));
        store.delete("log/1000.x");
        store.delete("log/1000.x");
        assertThatThrownBy(() -> store.read("log/1000.x", 0, 1)).isInstanceOf(NoSuchFileException.class);
        start(archivingTo(s3.location("c"), options(1))
                .customise(spec -> spec.plusJvmFlags("-Daws.secretAccessKey=" + TestCredentials.SECRET_KEY + "-old")));
        awaitWarning(cluster.leader(), "403");
        committed(client().append(sale("A1", "ada")));
        assertNoCredentialShows();

        assertThat(kestrel("backup", s3.location("a/b"))
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("neither empty nor an archive");
        kestrel("backup", s3.location("by-hand")).succeeded();
        assertThat(restore(s3.location("by-hand"), "restored", "--nodes", "1")
                        .get("head")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void aBucketThatStallsOrFailsStopsNoCommitAndIsReportedAndCaughtUp() throws IOException {
        FaultyBucket bucket = faultyBucket();
        start(archivingTo(bucket.location(), options(3)));
        Buyers buyers = startBuyers();

        bucket.suffer(Trouble.STALLS, 100);
        for (LocalNode node : cluster.nodes()) awaitWarning(node, "s behind");
        assertThat(metric("kestrel_archive_lag_seconds")).isGreaterThan(1);
        buyers.awaitMoreSales();
        LocalNode follower = cluster.followers().getFirst();
        follower.stop();
        assertThat(follower.output()).doesNotContain("did not stop");
        follower.start();
        follower.awaitReady();

        bucket.suffer(Trouble.FAILS, 100);
        await("a failure to show", () -> metric("kestrel_archive_failing") == 1);
        await("the bucket's answer to show", () -> warningsOf(cluster.leader()).contains("500 InternalError"));
        buyers.awaitMoreSales();
        assertThat(kestrel("status").succeeded().out()).contains("The archive in s3://archive/");
        assertNoCredentialShows();

        bucket.suffer(Trouble.DAMAGES, 20);
        List<StoredEvent> log = audit(buyers);
        awaitArchived();
        restore(bucket.location(), "restored", "--nodes", "1");
        assertThat(bucket.callsStruckBy(Trouble.DAMAGES)).isPositive();
        bucket.heal();
        await("the warnings to go", () -> warningsOf(cluster.leader()).equals("[]"));
        cluster.killAll();
        start(ClusterOptions.in(dir.resolve("restored")).light());
        assertThat(logOfEveryNode()).isEqualTo(log);
    }

    @Test
    void aLeaderThatIsLeftAloneUploadsWhatWasCommittedAndNoMore() throws IOException {
        FaultyBucket bucket = faultyBucket();
        bucket.suffer(Trouble.FAILS, 100);
        start(archivingTo(bucket.location(), options(3)));
        LocalNode leader = cluster.leader();
        at(leader).settle(sale("A1", "ada"));
        long entries = lastIndexOf(leader);
        cluster.allBut(leader).forEach(LocalNode::pause);
        assertThat(at(leader).handle().append(sale("A2", "bo"), BRIEFLY).join())
                .isNotInstanceOf(AppendResult.Committed.class);
        assumeTrue(lastIndexOf(leader) > entries, "the leader had stepped down before the append reached it");

        bucket.heal();
        await(
                "the leader to stand in",
                () -> archiveAt(leader, "uploads").equals("true")
                        && archiveAt(leader, "lagMs").equals("0"));

        assertThat(restore(bucket.location(), "restored", "--nodes", "1")
                        .get("head")
                        .asInt())
                .isEqualTo(1);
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
    void aClusterThatHasFallenBehindItsArchiveSaysSo() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1)));
        LocalNode node = cluster.leader();
        node.stop();
        Path snapshot = dir.resolve("snapshot");
        Folders.copy(node.dataDir(), snapshot);
        node.start();
        node.awaitReady();
        fill(2_000);
        awaitArchived();
        node.stop();

        node.wipe();
        Folders.copy(snapshot, node.dataDir());
        node.start();
        node.awaitReady();
        committed(client().append(sale("A1", "ada")));

        awaitWarning(node, "It reaches position 2000, but this cluster only");
    }

    @Test
    void anArchiveThatHasVanishedIsReportedAndNotBegunAgainUnasked() throws IOException {
        Path place = archiveFolder();
        start(archivingTo(place.toString(), options(1)));
        LocalNode node = cluster.leader();
        Path note = node.dataDir().resolve("archive-seen");
        fill(100);
        await("the archive to be noted", () -> Files.exists(note));
        awaitArchived();
        node.stop();

        // As when a share is not mounted: first the folder lies within it, and then it is the mount point.
        Path share = Files.move(place, dir.resolve("share"));
        node.start();
        awaitWarning(node, "There is no such folder");
        assertThat(place).doesNotExist();
        Files.createDirectory(place);
        fill(100);
        awaitWarning(node, "was there, and is gone");
        assertThat(metric("kestrel_archive_failing")).isEqualTo(1);
        assertThat(place).isEmptyDirectory();

        Files.move(share, place, StandardCopyOption.ATOMIC_MOVE);
        awaitArchived();
        await("the warning to go", () -> warningsOf(node).equals("[]"));

        // Lost for good, under a node that runs.
        Files.move(place, share);
        Files.createDirectories(place);
        fill(100);
        awaitWarning(node, "delete " + note);
        Files.delete(note);
        awaitArchived();
        assertThat(restore(place.toString(), "restored", "--nodes", "1")
                        .get("head")
                        .asInt())
                .isEqualTo(300);
    }

    @Test
    void aSegmentThatIsLostOnEveryVoterIsRepairedOnceTheArchiveAnswers() throws IOException {
        FaultyBucket bucket = faultyBucket();
        start(archivingTo(bucket.location(), options(3)));
        fill(20_000);
        awaitArchived();
        List<StoredEvent> log = logOfEveryNode();
        bucket.suffer(Trouble.STALLS, 100);
        for (LocalNode node : cluster.nodes()) node.stop();
        for (LocalNode node : cluster.nodes()) {
            List<Path> segments = filesIn(node.dataDir().resolve("log"), ".log");
            Path second = segments.stream().sorted().toList().get(1);
            Files.write(second, new byte[(int) Files.size(second)]);
            node.start();
        }
        for (LocalNode node : cluster.nodes())
            await("the archive to be given up", () -> node.output().contains("archive: It answers too slowly"));

        bucket.heal();

        await(
                "a repair",
                () -> cluster.nodes().stream().anyMatch(node -> node.output().contains("from the archive. The old")));
        cluster.awaitReady();
        assertThat(logOfEveryNode()).isEqualTo(log);
        kestrel("verify").succeeded();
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
        try (var store = new RocksStore(node.dataDir().resolve("index"), IndexOptions.SMALL)) {
            store.call(rocks -> {
                rocks.delete(Name.tag("seat:A1").bytes);
                rocks.compactRange();
                return true;
            });
        }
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
    void anEmptyReplicaCopiesFromTheArchiveAndFromAVoterIfThatIsDamaged() throws IOException {
        FaultyBucket bucket = faultyBucket();
        var network = closedAfterwards(new FaultyNetwork());
        start(archivingTo(bucket.location(), options(3).replicas(1)).customise(spec -> behindAProxy(spec, network)));
        LocalNode replica = cluster.replicas().getFirst();
        replica.kill();
        fill(200_000);
        awaitArchived();
        await("a checkpoint", () -> newestCheckpoint(bucket.location()) > 150_000);

        bucket.suffer(Trouble.DAMAGES, 5);
        FaultyNetwork.Trouble slow = emptyBehindASlowLink(replica, network);
        await("the segments", () -> replica.output().contains("The copied segments are in the log"));
        slow.mend();
        replica.awaitReady();
        assertThat(replica.output())
                .contains("Copying the log of the archive", "Copying the index of the archive")
                .doesNotContain("Copying the log of n", "is not used");
        assertThat(at(replica)
                        .read(Selection.count(Query.tagged("wall:7")), Consistency.FRESH)
                        .first()
                        .count())
                .isEqualTo(2_000);

        bucket.heal();
        try (Stream<Path> files = Files.walk(dir.resolve("bucket"))) {
            for (Path file :
                    files.filter(path -> path.toString().contains(".full.")).toList()) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length - 1] ^= 1;
                Files.write(file, bytes);
            }
        }
        slow = emptyBehindASlowLink(replica, network);
        await("another source", () -> replica.output().contains("Copying the log of n"));
        slow.mend();
        replica.awaitReady();
        assertThat(replica.output()).contains("Stopped copying from the archive");
        assertThat(logOfEveryNode()).hasSize(200_000);
    }

    @Test
    void anEmptyVoterCopiesSegmentsFromTheArchiveIfNoFollowerCanGiveThem() throws IOException {
        String place = archiveFolder().toString();
        var network = closedAfterwards(new FaultyNetwork());
        // Damage would be repaired sooner or later. This lasts, and holds for whichever voter follows.
        String givesNoFiles = BugPlanter.flagForGivingNoFiles(dir);
        start(archivingTo(place, options(3))
                .customise(spec -> behindAProxy(spec, network).plusJvmFlags(givesNoFiles)));
        committed(client().append(sale("A1", "ada")));
        fill(200_000);
        awaitArchived();
        LocalNode voter = cluster.followers().getFirst();

        FaultyNetwork.Trouble slow = emptyBehindASlowLink(voter, network);
        await("the segments", () -> voter.output().contains("The copied segments are in the log"));
        slow.mend();

        voter.awaitReady();
        assertThat(voter.output())
                .containsSubsequence(
                        "Copying the log of n", "Stopped copying from n", "Copying the log of the archive");
        assertThat(logOfEveryNode()).hasSize(200_001);
        // It counts again: with another voter dead, nothing is answered without it.
        cluster.allBut(voter).getFirst().kill();
        assertThat(client().append(sale("A1", "bo"))).isInstanceOf(AppendResult.Conflict.class);
        committed(client().append(sale("A2", "bo")));
    }

    @Test
    void anEmptyVoterUsesTheIndexOfTheArchiveIfNoVoterCanGiveOne() throws IOException {
        String place = archiveFolder().toString();
        var network = closedAfterwards(new FaultyNetwork());
        // With no segments to copy, the log is slower than the index, and the node cannot build its own first.
        start(options(3)
                .customise(spec -> behindAProxy(spec, network)
                        .plusArguments(
                                "--archive", place, "--archive-interval-ms", "200", "--archive-checkpoint-seconds", "1")
                        .plusArguments("--segment-mib", "64", "--index-memory-mib", "1")));
        committed(client().append(sale("A1", "ada")));
        fill(100_000);
        await("a checkpoint", () -> newestCheckpoint(place) > 70_000);
        LocalNode voter = cluster.followers().getFirst();
        // A file takes the name of the folder from which an index is given.
        for (LocalNode other : cluster.allBut(voter))
            Files.createFile(other.dataDir().resolve("index.exports"));

        FaultyNetwork.Trouble slow = emptyBehindASlowLink(voter, network);
        await("the index", () -> String.valueOf(voter.status()).contains("has copied the index of the archive"));
        slow.mend();

        voter.awaitReady();
        await("the copied index to be in use", () -> voter.output().contains("The copied index is in use"));
        assertThat(voter.output()).doesNotContain("Copying the index of n");
        assertThat(countAt(voter, "seat:A1")).isEqualTo(1);
        assertThat(countAt(voter, "wall:7")).isEqualTo(1_000);
        assertThat(logOfEveryNode()).hasSize(100_001);
    }

    private long countAt(LocalNode node, String tag) {
        return at(node).read(Selection.count(Query.tagged(tag)), Consistency.FRESH)
                .first()
                .count();
    }

    /** On the loopback, entries would arrive before a copy had begun. */
    private static FaultyNetwork.Trouble emptyBehindASlowLink(LocalNode node, FaultyNetwork network) {
        node.kill();
        node.wipe();
        int place = node.spec().number() - 1;
        FaultyNetwork.Trouble slow = network.disturb((_, to) -> to == place, Link.delayed(120));
        node.start();
        return slow;
    }

    private static NodeSpec behindAProxy(NodeSpec spec, FaultyNetwork network) {
        int place = spec.number() - 1;
        try {
            return spec.withPeerHost(FaultyNetwork.hostOf(place))
                    .withAdvertisedPeer(network.proxy(place, FreePorts.claim(), NodeSpec.port(spec.peer())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path archiveFolder() {
        try {
            return Files.createDirectories(dir.resolve("archive"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private FaultyBucket faultyBucket() throws IOException {
        TestCredentials.useInThisProcess();
        return closedAfterwards(new FaultyBucket(dir.resolve("bucket"), 18));
    }

    private static ClusterOptions archivingTo(String place, ClusterOptions options) {
        return options.customise(spec -> spec.plusJvmFlags(TestCredentials.jvmFlags())
                .plusArguments("--archive", place, "--archive-interval-ms", "200", "--archive-checkpoint-seconds", "1")
                .plusArguments("--segment-mib", "1", "--index-memory-mib", "1"));
    }

    private static List<Path> filesIn(Path place, String partOfPath) {
        try (Stream<Path> files = Files.walk(place)) {
            return files.filter(file -> file.toString().contains(partOfPath)).toList();
        } catch (IOException | UncheckedIOException deletedMeanwhile) {
            return List.of();
        }
    }

    private static Append hold(String seat) {
        return Append.of(Event.of("SeatHeld", "held:" + seat));
    }

    private void fill(int events) {
        KestrelClient client = client();
        for (int done = 0; done < events; done += 100) {
            List<Event> some = new ArrayList<>();
            for (int i = 0; i < 100; i++)
                some.add(Event.of("Poster", "wall:" + i, "poster:" + posters++).withData(Data.wrap(new byte[200])));
            committed(client.append(Append.of(some)));
        }
    }

    private JsonNode restore(String place, String folder, String... options) {
        return CommandRun.of(Stream.concat(
                                Stream.of(
                                        "restore",
                                        place,
                                        "--json",
                                        "--base-port",
                                        "0",
                                        "--dir",
                                        dir.resolve(folder).toString()),
                                Stream.of(options))
                        .toArray(String[]::new))
                .succeeded()
                .json();
    }

    private void awaitArchived() {
        LocalNode leader = cluster.leader();
        await("the archive to be current", () -> archiveAt(leader, "lagMs").equals("0"));
    }

    private LocalNode uploader() {
        return cluster.followers().stream()
                .filter(node -> archiveAt(node, "uploads").equals("true"))
                .findFirst()
                .orElseThrow();
    }

    private static long lastIndexOf(LocalNode node) {
        return Long.parseLong(String.valueOf(node.awaitReady().details().get("lastIndex")));
    }

    private static String archiveAt(LocalNode node, String figure) {
        return node.awaitReady().details().get("archive") instanceof Map<?, ?> archive
                ? String.valueOf(archive.get(figure))
                : "";
    }

    private static long newestCheckpoint(String place) {
        try (ObjectStore store = ArchiveLocation.parse(place).open()) {
            if (store.list("", "").names().isEmpty()) return 0;
            List<ArchivedIndex> all =
                    Archive.open(store, Duration.ofMinutes(1)).indexes().list();
            return all.isEmpty() ? 0 : all.getLast().end().position();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String warningsOf(LocalNode node) {
        return String.valueOf(node.awaitReady().details().get("warnings"));
    }

    private static void awaitWarning(LocalNode node, String part) {
        await("a warning with '" + part + "'", () -> warningsOf(node).contains(part));
    }

    private double metric(String name) {
        return cluster.leader().http().metric(name).orElseThrow();
    }

    private void assertNoCredentialShows() {
        for (LocalNode node : cluster.nodes()) {
            assertThat(node.output() + node.awaitReady())
                    .doesNotContain(TestCredentials.ACCESS_KEY, TestCredentials.SECRET_KEY, "Signature=");
        }
    }
}
