package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.disks.Noise;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Append;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Copying segments, while the source or the receiver dies, and from a source that is damaged. */
class CopiedSegmentsTest extends CopiedFilesFixture {
    private static final int MOST_SCENES = 4;

    private static final int FILLER_EVENTS = 160_000;

    private static final Pattern LOG_COPY =
            Pattern.compile("Copying the log of (\\w+): (\\d+) of its (\\d+) bytes are missing");

    private final Map<Position, Event> filler = new HashMap<>();

    @Test
    void aVoterThatIsKilledWhileItCopiesSegmentsGoesOnWithThemAndIsNotSentThemAgain() {
        startWithManySegments(options(3));
        LocalNode receiver = cluster.followers().getFirst();
        LocalNode leader = cluster.leader();
        LocalNode other = cluster.followers().getLast();
        // Its log is far behind, and the leader knows where it ended.
        receiver.stop();
        long missedBytes = fill();
        Buyers buyers = startBuyers();
        FaultyNetwork.Trouble slow = slowDown(receiver, 40);
        receiver.start();

        await("some segments", () -> bytesIn(receiver, "log/incoming") > 8 << 20);
        buyers.awaitMoreSales();
        receiver.restart();
        MatchResult resumed = awaitLine(LOG_COPY, receiver, 1);
        assertThat(resumed.group(1)).isEqualTo(other.id());
        assertThat(Long.parseLong(resumed.group(2)))
                .as("missing bytes")
                .isLessThan(Long.parseLong(resumed.group(3)) - (2 << 20));
        long sentBefore = sentToPeers(leader);
        slow.mend();

        receiver.awaitReady();
        assertThat(Long.parseLong(healing(receiver, "segmentsCopied"))).isGreaterThan(30);
        assertThat(sentToPeers(leader) - sentBefore).as("what the leader sent").isLessThan(missedBytes / 2);
        // It must be a voter like any other.
        other.kill();
        buyers.awaitMoreSales();
        auditWithFiller(buyers);
        assertThat(healing(receiver, "rebuiltSidecars")).isEqualTo("0");
    }

    @Test
    void whenItsSourceDiesAVoterTakesEntriesAgainSinceCommitsNeedIt() {
        startWithManySegments(options(3));
        fill();
        LocalNode receiver = cluster.followers().getFirst();
        Buyers buyers = startBuyers();
        receiver.kill();
        receiver.wipe();
        FaultyNetwork.Trouble slow = slowDown(receiver, 40);
        receiver.start();
        receiver.await(
                "counting again",
                status -> "catching_up".equals(status.details().get("standing")));
        await("some segments", () -> bytesIn(receiver, "log/incoming") > 4 << 20);

        cluster.node(awaitLine(LOG_COPY, receiver, 1).group(1)).kill();
        slow.mend();

        buyers.awaitMoreSales();
        receiver.awaitReady();
        assertThat(healing(receiver, "segmentsCopied")).isEqualTo("0");
        auditWithFiller(buyers);
    }

    @Test
    void anEmptyVoterThatHasCopiedSegmentsCountsForNothingUntilABarrierConfirmsIt() {
        startWithManySegments(options(3));
        fill();
        LocalNode receiver = cluster.followers().getFirst();
        receiver.kill();
        receiver.wipe();

        FaultyNetwork.Trouble slow = slowDown(receiver, 40);
        receiver.start();
        awaitLine(LOG_COPY, receiver, 1);
        // These lie between the copy and any barrier that could confirm it, and take the slow link several seconds.
        KestrelClient client = client();
        Event large = Event.of("Poster").withData(Data.wrap(Noise.bytes(0, Limits.DATA_BYTES)));
        for (int i = 0; i < 30; i++) committed(client.append(Append.of(large)));
        await("the segments to be in place", () -> receiver.output().contains("The copied segments are in the log"));
        cluster.allBut(receiver).forEach(LocalNode::kill);
        slow.mend();

        // It may have heard of its barrier, which is then its floor. Nothing else may have earned it a seal.
        receiver.restart();
        NodeStatus restarted =
                receiver.await("started", started -> started.details().containsKey("lastIndex"));
        if (!"lost_data".equals(restarted.details().get("standing"))) {
            assertThat(restarted.details().get("standing")).isEqualTo("sealed");
            assertThat(Long.parseLong(String.valueOf(restarted.details().get("floorIndex"))))
                    .isPositive();
        }
        assertThat(at(receiver).tryReadOnce(Selection.count(Query.ALL), Consistency.ANY))
                .isEmpty();

        // After a reboot the copied files are all that it has.
        receiver.kill();
        receiver.loseSeal();
        receiver.start();
        NodeStatus status =
                receiver.await("started", started -> started.details().containsKey("lastIndex"));
        assertThat(status.details().get("standing")).isEqualTo("lost_data");
        assertThat(status.head().value()).isGreaterThan(FILLER_EVENTS / 2);
        assertThat(status.members()).hasSize(3);
        assertThat(at(receiver).tryReadOnce(Selection.count(Query.ALL), Consistency.ANY))
                .isEmpty();

        cluster.startAll();
        cluster.awaitReady();
        assertThat(logOfEveryNode()).hasSize(FILLER_EVENTS + 30);
    }

    @Test
    void aReadReplicaLeavesASourceThatIsDamagedAndOneThatDies() throws IOException {
        startWithManySegments(options(5).replicas(1));
        fill();
        LocalNode replica = cluster.replicas().getFirst();
        Buyers buyers = startBuyers();
        replica.kill();
        replica.wipe();
        FaultyNetwork.Trouble slow = slowDown(replica, 40);
        replica.start();

        LocalNode damaged = cluster.node(awaitLine(LOG_COPY, replica, 1).group(1));
        for (File segment : filesIn(damaged, "log")
                .filter(file -> file.getName().endsWith(".log"))
                .sorted()
                .limit(40)
                .toList()) damage(segment);
        cluster.node(awaitLine(LOG_COPY, replica, 2).group(1)).kill();
        awaitLine(LOG_COPY, replica, 3);
        slow.mend();

        replica.awaitReady();
        assertThat(healing(replica, "reports")).contains("copied from " + damaged.id() + " is damaged");
        assertThat(Long.parseLong(healing(replica, "segmentsCopied"))).isGreaterThan(30);
        auditWithFiller(buyers);
    }

    @Test
    void anIndexIsCopiedBesideTheSegmentsAndUsedOnceTheyAreInPlace() {
        start(options(3)
                .customise(spec -> PeerProxy.behindAProxy(spec, network)
                        .plusArguments("--segment-mib", "1", "--index-memory-mib", "2")));
        fill();
        LocalNode receiver = cluster.followers().getFirst();
        Buyers buyers = startBuyers();
        receiver.kill();
        receiver.wipe();
        FaultyNetwork.Trouble slow = slowDown(receiver, 40);
        receiver.start();
        awaitCopy(receiver);
        assertThat(receiver.output()).containsPattern(LOG_COPY).doesNotContain("The copied segments are in the log");
        slow.mend();

        receiver.awaitReady();
        assertThat(healing(receiver, "indexesCopied")).isEqualTo("1");
        assertAnswersLikeTheLog(receiver, buyers);
        auditWithFiller(buyers);
    }

    @Test
    void aMembershipThatOnlyTheSourceHasIsNotCopied() throws IOException {
        startWithManySegments(options(3));
        fill();
        LocalNode receiver = cluster.followers().getFirst();
        LocalNode source = cluster.followers().getLast();
        // The source's scrubber may put it right before it is copied. Only that sets the scene again.
        for (int attempt = 1; !copiesAForgery(receiver, source); attempt++) {
            assertThat(source.output()
                            .lines()
                            .filter(line -> line.contains("Repaired"))
                            .count())
                    .isGreaterThanOrEqualTo(attempt);
            assertThat(attempt).isLessThan(MOST_SCENES);
        }

        assertThat(healing(receiver, "reports")).contains("copied from " + source.id() + " differs");
        receiver.awaitReady();
        receiver.stop();
        try (var log = SegmentLog.open(receiver.dataDir().resolve("log"), LogOptions.defaults())) {
            assertThat(Voters.readFrom(new Decoder(log.entry(1).payload())).all())
                    .containsExactly("n1", "n2", "n3");
        }
    }

    @Test
    void aLogThatIsLinkedToAnotherPlaceIsCopiedThere() throws IOException {
        startWithManySegments(options(3));
        fill();
        LocalNode receiver = cluster.followers().getFirst();
        receiver.kill();
        receiver.wipe();
        Path otherDisk = cluster.dir().resolve("other-disk");
        Files.createSymbolicLink(
                Files.createDirectories(receiver.dataDir()).resolve("log"),
                Files.createDirectories(otherDisk.resolve("log")));
        FaultyNetwork.Trouble slow = slowDown(receiver, 40);
        receiver.start();

        awaitLine(LOG_COPY, receiver, 1);
        assertThat(otherDisk.resolve("log/incoming")).isDirectory();
        slow.mend();
        receiver.awaitReady();
        assertThat(logOfEveryNode()).hasSize(FILLER_EVENTS);
    }

    /** Returns whether the receiver stopped its copy, and not that it took one. */
    private boolean copiesAForgery(LocalNode receiver, LocalNode source) throws IOException {
        receiver.kill();
        receiver.wipe();
        // The checksums and the hash chain are right all the same.
        forgeMemberships(source, Voters.of(List.of(source.id(), receiver.id(), "n9")));
        FaultyNetwork.Trouble slow = slowDown(receiver, 40);
        receiver.start();
        assertThat(awaitLine(LOG_COPY, receiver, 1).group(1)).isEqualTo(source.id());
        await(
                "the copy to end",
                () -> Stream.of("Stopped copying from", "The copied segments are in the log")
                        .anyMatch(receiver.output()::contains));
        slow.mend();
        return receiver.output().contains("Stopped copying from");
    }

    /** Rewrites each membership from before the entry chain began, which only the other voters can tell a copier of. */
    private static void forgeMemberships(LocalNode node, Voters voters) throws IOException {
        byte[] payload = voters.writeTo(new Encoder()).toBytes();
        Path file = new Segment(1, 1).file(node.dataDir().resolve("log"));
        byte[] bytes = Files.readAllBytes(file);
        for (int at = 0; at < bytes.length && RecordHeader.decode(bytes, at, at) instanceof RecordHeader header; ) {
            if (header.kind() == LogEntry.Kind.CONFIGURATION && header.link() == null) {
                assertThat(payload).hasSize(header.payloadBytes());
                var entry = new LogEntry(header.index(), header.fingerprint().term(), header.kind(), payload);
                RecordHeader forged = LogRecord.following(
                                new Fingerprint(0, 0, header.chain()), entry, header.syncedThrough())
                        .header();
                ByteBuffer.wrap(bytes).position(at).put(forged.encode(at)).put(payload);
            }
            at += (int) header.recordBytes();
        }
        Files.write(file, bytes, StandardOpenOption.WRITE);
    }

    /** These tests edit plain segments, which a node on a nearly full disk would compress at once. */
    private void startWithManySegments(ClusterOptions options) {
        start(options.customise(
                spec -> PeerProxy.behindAProxy(spec, network).plusArguments("--segment-mib", "1", "--no-compression")));
    }

    /** Appends enough for a copy to be worth while, in many entries. Returns about how many bytes that takes. */
    private long fill() {
        KestrelClient client = client();
        List<Event> posters = IntStream.range(0, 100)
                .mapToObj(i -> Event.of("Poster", "wall").withData(Data.wrap(Noise.bytes(i, 420))))
                .toList();
        while (filler.size() < FILLER_EVENTS) {
            long first = committed(client.append(Append.of(posters))).first().value();
            for (int i = 0; i < posters.size(); i++) filler.put(Position.of(first + i), posters.get(i));
        }
        return 400L * FILLER_EVENTS;
    }

    private void auditWithFiller(Buyers buyers) {
        buyers.close();
        buyers.checkAgainst(logOfEveryNode(), filler);
    }

    private static long sentToPeers(LocalNode node) {
        var tree = (Map<?, ?>) node.awaitReady().details().get("tree");
        return Long.parseLong(String.valueOf(Objects.requireNonNull(tree).get("peerBytesSent")));
    }
}
