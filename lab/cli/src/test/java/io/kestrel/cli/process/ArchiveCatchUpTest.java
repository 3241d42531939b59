package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.lab.bucket.FaultyBucket.Trouble;
import io.kestrel.lab.cli.torture.BugPlanter;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.lab.net.Link;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes take from the archive what their peers cannot give them. */
class ArchiveCatchUpTest extends ArchiveFixture {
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

    /** A repair makes eight calls before it has its first entry. */
    @Test
    void aDistantArchiveRepairsToo() throws IOException {
        FaultyBucket bucket = faultyBucket();
        start(archivingTo(bucket.location(), options(1)));
        LocalNode node = cluster.leader();
        fill(10_000);
        awaitArchived();
        List<StoredEvent> log = logOfEveryNode();
        bucket.moveAway(Duration.ofMillis(600));

        Path first = filesIn(node.dataDir().resolve("log"), ".log").stream()
                .sorted()
                .findFirst()
                .orElseThrow();
        try (var file = FileChannel.open(first, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap("not what was written".getBytes(StandardCharsets.UTF_8)), file.size() / 2);
        }

        await("a repair", () -> node.output().contains("from the archive. The old"));
        assertThat(logOfEveryNode()).isEqualTo(log);
    }

    @Test
    void anEmptyReplicaCopiesFromTheArchiveAndFromAVoterIfThatIsDamaged() throws IOException {
        FaultyBucket bucket = faultyBucket();
        var network = closedAfterwards(new FaultyNetwork());
        start(archivingTo(bucket.location(), options(3).replicas(1))
                .customise(spec -> PeerProxy.behindAProxy(spec, network)));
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
    void anEmptyReplicaAsksTheArchiveAgainBeforeItBurdensAVoter() throws IOException {
        FaultyBucket bucket = faultyBucket();
        var network = closedAfterwards(new FaultyNetwork());
        start(archivingTo(bucket.location(), options(3).replicas(1))
                .customise(spec -> PeerProxy.behindAProxy(spec, network)));
        LocalNode replica = cluster.replicas().getFirst();
        replica.kill();
        fill(200_000);
        awaitArchived();

        bucket.suffer(Trouble.FAILS, 100);
        emptyBehindASlowLink(replica, network);
        await(
                "a listing to fail",
                () -> replica.output().contains("is asked again")
                        || replica.output().contains("Copying the log"));
        bucket.heal();

        await("a copy", () -> replica.output().contains("Copying the log"));
        assertThat(replica.output()).contains("Copying the log of the archive").doesNotContain("Copying the log of n");
    }

    @Test
    void anEmptyVoterCopiesSegmentsFromTheArchiveIfNoFollowerCanGiveThem() throws IOException {
        String place = archiveFolder().toString();
        var network = closedAfterwards(new FaultyNetwork());
        // Damage would be repaired sooner or later. This lasts, and holds for whichever voter follows.
        String givesNoFiles = BugPlanter.flagForGivingNoFiles(dir);
        start(archivingTo(place, options(3))
                .customise(spec -> PeerProxy.behindAProxy(spec, network).plusJvmFlags(givesNoFiles)));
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
                .customise(spec -> PeerProxy.behindAProxy(spec, network)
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
}
