package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** This log's entry has no digest. The other voter says that it has that entry, but its digests do not come at once. */
@SuppressWarnings("NullAway.Init")
class DigestComparisonTest {
    /** On a busy machine any call may time out. */
    private static final int MOST_TURNS = 60;

    private final AtomicInteger requests = new AtomicInteger();

    @TempDir
    Path folder;

    private SegmentLog log;
    private PeerNetwork network;
    private PeerNetwork other;
    private RepairPeers voters;

    @BeforeEach
    void loseTheDigests() throws IOException {
        try (var first = SegmentLog.open(folder.resolve("log"), LogOptions.tiny())) {
            Batch sale = Batch.seal(ChainHead.EMPTY, 1, 1, List.of(EncodedAppend.of("key", List.of(Event.of("Sold")))));
            first.append(List.of(new LogEntry(1, 1, LogEntry.Kind.BATCH, sale.bytes())));
        }
        Files.deleteIfExists(folder.resolve("log/digests"));
        log = SegmentLog.open(folder.resolve("log"), LogOptions.tiny());
        assertThat(log.withoutDigests().isEmpty()).isFalse();
        network = LogRepairerTest.listen("n1");
        other = LogRepairerTest.listen("n2");
        voters = new RepairPeers(
                "n1",
                network,
                Map.of("n1", network.self().peerAddress(), "n2", other.self().peerAddress()),
                () -> false);
    }

    @AfterEach
    void close() {
        other.close();
        network.close();
        log.close();
    }

    @Test
    void itDoesNotStandWhileItAsksAgainForDigestsThatWereLate() {
        answerForDigests(new CompletableFuture<>());
        DigestComparison comparison = afterAFirstTurnThatAsked();

        assertThat(comparison.holdsBack()).isTrue();

        answerForDigests(CompletableFuture.completedFuture(new byte[64]));
        turnUntilOver(comparison);
        assertThat(requests).hasValueGreaterThan(1);
        assertThat(comparison.holdsBack()).isFalse();
    }

    /** As one of an earlier release does. */
    @Test
    void aVoterThatNeverGivesAnyHoldsItBackOnlyBriefly() {
        answerForDigests(CompletableFuture.failedFuture(new IOException("no such call")));
        DigestComparison comparison = afterAFirstTurnThatAsked();

        comparison.turn();

        assertThat(comparison.turn()).as("the time until it asks again").isNotEqualTo(Loop.UNTIL_SIGNALLED);
        assertThat(comparison.holdsBack()).isFalse();
    }

    @Test
    void norDoesOneThatHasBeenRemovedSince() throws IOException {
        answerForDigests(CompletableFuture.failedFuture(new IOException("no such call")));
        DigestComparison comparison = afterAFirstTurnThatAsked();
        try (PeerNetwork newcomer = LogRepairerTest.listen("n3")) {
            byte[] nothing = new ChainReport(true, true, 0, null).encode();
            newcomer.serve(PeerServices.CHAIN_REPORT, _ -> CompletableFuture.completedFuture(nothing));
            voters.follow(() -> List.of(network.self(), newcomer.self()));

            turnUntilOver(comparison);
        }

        assertThat(comparison.holdsBack()).isFalse();
    }

    @Test
    void aVoterThatFallsSilentInTheSearchForACommonEntryIsAskedAgain() {
        answerForDigests(CompletableFuture.completedFuture(new byte[64]));
        byte[] foreign = new ChainReport(true, true, 1, new Fingerprint(2, 2, ChainHead.EMPTY)).encode();
        byte[] common = new ChainReport(true, true, 1, log.fingerprintAt(1)).encode();
        var hasBeenSilent = new AtomicBoolean();
        other.serve(PeerServices.CHAIN_REPORT, request -> {
            if (ByteBuffer.wrap(request).getLong() > 1) return CompletableFuture.completedFuture(foreign);
            return hasBeenSilent.getAndSet(true)
                    ? CompletableFuture.completedFuture(common)
                    : new CompletableFuture<>();
        });

        turnUntilOver(new DigestComparison(folder, log, voters, new Incidents()));

        assertThat(requests).hasPositiveValue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSearchThatMeetsTheChangedEntryGoesOnBeyondIt(int changedInARow) throws IOException {
        for (int index = 2; index <= 5; index++) {
            ChainHead head = log.fingerprintAt(index - 1).chain();
            Batch sale =
                    Batch.seal(head, 1, index, List.of(EncodedAppend.of("key" + index, List.of(Event.of("Sold")))));
            log.append(
                    List.of(new LogEntry(index, index < 3 + changedInARow ? 1 : 2, LogEntry.Kind.BATCH, sale.bytes())));
        }
        log.close();
        Files.deleteIfExists(folder.resolve("log/digests"));
        log = SegmentLog.open(folder.resolve("log"), LogOptions.tiny());
        List<Fingerprint> theirs = List.of(
                log.fingerprintAt(1),
                log.fingerprintAt(2),
                new Fingerprint(3, 2, log.fingerprintAt(3).chain()),
                new Fingerprint(4, 2, log.fingerprintAt(4).chain()),
                log.fingerprintAt(5),
                new Fingerprint(6, 3, ChainHead.EMPTY));
        other.serve(PeerServices.CHAIN_REPORT, request -> {
            Fingerprint entry = theirs.get((int) ByteBuffer.wrap(request).getLong() - 1);
            return CompletableFuture.completedFuture(new ChainReport(true, true, 1, entry).encode());
        });
        var askedThrough = new AtomicLong();
        other.serve(PeerServices.ENTRY_DIGESTS, request -> {
            askedThrough.set(EntryRequest.decode(request).lastIndex());
            return CompletableFuture.completedFuture(new byte[0]);
        });

        turnUntilOver(new DigestComparison(folder, log, voters, new Incidents()));

        assertThat(askedThrough).hasValue(5);
    }

    private static void turnUntilOver(DigestComparison comparison) {
        for (int turn = 0; comparison.turn() != Loop.UNTIL_SIGNALLED; turn++)
            assertThat(turn).isLessThan(MOST_TURNS);
    }

    private void answerForDigests(CompletableFuture<byte[]> answer) {
        byte[] report = new ChainReport(true, true, 1, log.fingerprintAt(1)).encode();
        other.serve(PeerServices.CHAIN_REPORT, _ -> CompletableFuture.completedFuture(report));
        other.serve(PeerServices.ENTRY_DIGESTS, _ -> {
            requests.incrementAndGet();
            return answer;
        });
    }

    private DigestComparison afterAFirstTurnThatAsked() {
        for (int start = 0; start < MOST_TURNS; start++) {
            var comparison = new DigestComparison(folder, log, voters, new Incidents());
            comparison.turn();
            if (requests.get() > 0) return comparison;
        }
        throw new AssertionError("it never asked for digests");
    }
}
