package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.lab.bucket.FaultyBucket.Trouble;
import io.kestrel.lab.bucket.TestCredentials;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.model.AppendResult;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cluster keeps its archive current, and says so when it cannot. */
class ArchiveTest extends ArchiveFixture {
    private long committedEvents = 1;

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
    void anOrdinaryRestartDoesNotWaitForABucketThatStalls() throws IOException {
        FaultyBucket bucket = faultyBucket();
        start(archivingTo(bucket.location(), options(3)));
        committed(client().append(sale("A1", "ada")));
        bucket.suffer(Trouble.STALLS, 100);
        cluster.killAll();

        List<LocalNode> majority = cluster.allBut(cluster.node("n3"));
        majority.forEach(LocalNode::start);

        for (LocalNode node : majority) {
            node.await("it to serve", status -> {
                assertThat(String.valueOf(status.waitingFor())).doesNotContain("archive");
                return status.ready();
            });
        }
    }

    @Test
    void aLeaderThatIsLeftAloneUploadsWhatWasCommittedAndNoMore() throws IOException {
        FaultyBucket bucket = faultyBucket();
        bucket.suffer(Trouble.FAILS, 100);
        start(archivingTo(bucket.location(), options(5)));
        await("a leader to be left alone with an append that cannot commit", this::strandAnAppend);
        LocalNode leader = cluster.nodes().stream()
                .filter(node -> !node.isPaused())
                .findFirst()
                .orElseThrow();

        bucket.heal();
        await(
                "the leader to stand in",
                () -> archiveAt(leader, "uploads").equals("true")
                        && archiveAt(leader, "lagMs").equals("0"));

        assertThat(restore(bucket.location(), "restored", "--nodes", "1")
                        .get("head")
                        .asLong())
                .isEqualTo(committedEvents);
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

        // With its seal, the node would know of the loss without the archive.
        node.loseSeal();
        node.wipe();
        Folders.copy(snapshot, node.dataDir());
        node.start();

        NodeStatus stopped = node.await(
                "its verdict", status -> String.valueOf(status.waitingFor()).contains("up to position 2000"));
        assertThat(stopped.ready()).isFalse();
        assertThat(stopped.head().value()).isZero();
    }

    @Test
    void anArchiveThatVanishesFromAnIdleClusterIsMissed() throws IOException {
        Path place = archiveFolder();
        start(archivingTo(place.toString(), options(1)));
        LocalNode node = cluster.leader();
        fill(10_000);
        awaitArchived();
        await("a checkpoint", () -> newestCheckpoint(place.toString()) > 0);

        Files.move(place, dir.resolve("share"));
        Files.createDirectories(place);

        awaitWarning(node, "was there, and is gone");
        assertThat(archiveAt(node, "position")).isEqualTo("0");
        assertThat(archiveAt(node, "lagMs")).isNotEqualTo("0");
        assertThat(archiveAt(node, "uploads")).isEqualTo("false");
        CommandRun.of("backup", place.toString(), "--check").endedWith(ExitCode.FAILED);
        CommandRun.of("restore", place.toString(), "--data", dir.resolve("new").toString())
                .endedWith(ExitCode.FAILED);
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
        awaitWarning(node, "choose another folder or prefix");
        Path another = Files.createDirectory(dir.resolve("another"));
        node.stop();
        node.reconfigure(spec -> spec.withArguments(spec.arguments().stream()
                .map(word -> word.equals(place.toString()) ? another.toString() : word)
                .toList()));
        node.start();
        awaitArchived();
        assertThat(place).isEmptyDirectory();
        assertThat(restore(another.toString(), "restored", "--nodes", "1")
                        .get("head")
                        .asInt())
                .isEqualTo(300);
    }

    /**
     * A leader soon steps down without its followers, perhaps before the append reaches it. That is then undone, for another try.
     */
    private boolean strandAnAppend() {
        LocalNode leader = cluster.leader();
        at(leader).settle(sale("A1", "ada"));
        long entries = lastIndexOf(leader);
        String key = UUID.randomUUID().toString();
        // One of the four must confirm the findings, or the leader would write nothing.
        List<LocalNode> others = cluster.allBut(leader);
        others.stream().skip(1).forEach(LocalNode::pause);
        AppendResult answer = at(leader)
                .handle()
                .append(sale(key, "bo").withKey(key), BRIEFLY)
                .join();
        others.getFirst().pause();
        assertThat(answer).isNotInstanceOf(AppendResult.Committed.class);
        if (answer instanceof AppendResult.Unknown && lastIndexOf(leader) > entries) return true;
        cluster.allBut(leader).forEach(LocalNode::resume);
        client().abandon(key);
        committedEvents = client().count(Query.ALL);
        return false;
    }

    private static long lastIndexOf(LocalNode node) {
        return Long.parseLong(String.valueOf(node.awaitReady().details().get("lastIndex")));
    }

    private double metric(String name) {
        return cluster.leader().http().metric(name).orElseThrow();
    }
}
