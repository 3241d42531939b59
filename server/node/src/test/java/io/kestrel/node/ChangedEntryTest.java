package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On one voter a committed term or membership changes, with right checksums. The hash chain does not cover that. */
class ChangedEntryTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"4, 0, true", "4, 0, false", "15, 1, false"})
    void aChangedTermDoesNotReachAVoterThatLostItsDiskMeanwhile(int sales, int segment, boolean hasDigests)
            throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(sales);
            Fingerprint right = stopAndLowerATerm(voters, "n2", sales, segment);
            if (!hasDigests) deleteDigests(voters, "n2");
            await(() -> holds(voters, "n1", right));
            // No majority is left that could outvote the changed entry.
            voters.stop("n3");
            Disk.deleteTree(voters.folder("n3"));
            voters.start("n2");

            await(() -> holds(voters, "n2", right));
            voters.start("n3");
            await(() -> holds(voters, "n3", right));
            assertThat(voters.fatal).isEmpty();
        }
    }

    /** Nothing on its own disk shows the change. Its log is the longest, so no other voter can lead in its place. */
    @Test
    void norDoesAChangedBarrierThatHasNoDigest() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(2);
            stopAt(voters, "n1", 2);
            long shorter = voters.node("n2").state().log().lastIndex();
            voters.stop("n3");
            voters.start("n3");
            await(() -> voters.status("n3").ready()
                    && voters.node("n2").state().log().lastIndex() > shorter);
            stopAt(voters, "n2", 2);
            voters.stop("n3");
            LogEntry right = changeABarrier(voters, "n2");
            deleteDigests(voters, "n2");
            Disk.deleteTree(voters.folder("n3"));
            voters.start("n1");
            voters.start("n3");
            voters.start("n2");

            for (String id : List.of("n2", "n3")) await(() -> holds(voters, id, right));
            assertThat(holds(voters, "n1", right)).isTrue();
            assertThat(voters.fatal).isEmpty();
        }
    }

    /** The voter that is away might have the same. */
    @Test
    void aVoterWhoseEntryAnothersDigestContradictsKeepsItButDoesNotStand() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(2);
            for (String id : List.of("n1", "n2", "n3"))
                await(() -> voters.status(id).head().value() == 2);
            stopAt(voters, "n2", 2);
            LogEntry right = changeABarrier(voters, "n2");
            deleteDigests(voters, "n2");
            voters.stop("n3");
            voters.start("n2");

            await(() -> voters.status("n2").details().toString().contains("does not stand for election meanwhile"));
            await(() -> voters.status("n2").ready());
            assertThat(voters.awaitOne(NodeStatus.Role.LEADER)).isEqualTo("n1");
            assertThat(holds(voters, "n2", right)).isFalse();

            voters.start("n3");
            await(() -> holds(voters, "n2", right));
            assertThat(voters.fatal).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void aRestartDoesNotEndADispute(int salesMeanwhile) throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(2);
            for (String id : List.of("n3", "n2"))
                await(() -> voters.status(id).head().value() == 2);
            stopAt(voters, "n2", 2);
            LogEntry right = changeABarrier(voters, "n2");
            deleteDigests(voters, "n2");
            voters.stop("n3");
            voters.start("n2");
            awaitDispute(voters, "n2");
            // This gives the entry a digest, and the sales finish its segment.
            voters.node("n2").state().log().repair().scrub(right.index(), _ -> {});
            voters.sell(salesMeanwhile);

            voters.stop("n2");
            voters.start("n2");

            awaitDispute(voters, "n2");
            assertThat(voters.node("n2").healing().isDisputed()).isTrue();
            voters.start("n3");
            await(() -> holds(voters, "n2", right));
            await(() -> !Files.exists(voters.folder("n2").resolve("disputed-entries")));
            assertThat(voters.fatal).isEmpty();
        }
    }

    /** Here the voter that has the digest is the damaged one. The third lags, and can say nothing of the entry. */
    @Test
    void aHealthyMajorityServesOnceTheVoterThatContradictsItIsAway() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(1);
            stopAt(voters, "n3", 1);
            voters.sell(2);
            stopAt(voters, "n2", 3);
            stopAt(voters, "n1", 3);
            Fingerprint right = lowerATerm(voters, "n2", 0);
            haveItsDiskVouchForTheChange(right, voters, "n2");
            deleteDigests(voters, "n1");
            voters.start("n2");
            voters.start("n1");
            awaitDispute(voters, "n1");

            voters.stop("n2");
            voters.start("n3");

            await(() -> voters.status("n1").ready() && voters.status("n3").ready());
            voters.sell(1);
            await(() -> holds(voters, "n3", right));
            assertThat(voters.fatal).isEmpty();
        }
    }

    private static void awaitDispute(InProcessVoters voters, String id) {
        await(() -> voters.status(id).details().toString().contains("does not stand for election meanwhile"));
    }

    /** As if it had spread under an earlier release. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oneThatNoVoterHasADigestOfOrABetterCopyStopsNothing(int count) throws IOException {
        try (var voters = new InProcessVoters(root, count)) {
            voters.sell(4);
            List<String> ids = List.of("n1", "n2", "n3").subList(0, count);
            for (String id : ids) await(() -> voters.status(id).head().value() == 4);
            for (String id : ids) voters.stop(id);
            for (String id : ids) {
                lowerATerm(voters, id, 0);
                deleteDigests(voters, id);
            }
            for (String id : ids) voters.start(id);

            for (String id : ids)
                await(() ->
                        voters.status(id).ready() && voters.status(id).head().value() == 4);
            for (String id : ids)
                await(() ->
                        voters.node(id).state().log().repair().damagedSegments().isEmpty());
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void aChangedMembershipIsRepairedBeforeItIsApplied() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(15);
            stopAndLeaveItOutOfEachMembership(voters, "n2", 15);
            voters.start("n2");

            await(() -> voters.status("n2").ready());
            assertThat(voters.status("n2").members()).extracting(Member::id).containsExactly("n1", "n2", "n3");
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void aChangedMembershipThatWasAppliedForLackOfDigestsIsGivenUp() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(15);
            stopAndLeaveItOutOfEachMembership(voters, "n2", 15);
            Files.delete(voters.folder("n2").resolve("log/digests"));
            // Or it would show the change before that is applied.
            Files.delete(new Segment(1, 1).offsetIndex(voters.folder("n2").resolve("log")));
            voters.start("n2");

            await(() -> voters.status("n2").ready());
            assertThat(voters.status("n2").members()).extracting(Member::id).containsExactly("n1", "n2", "n3");
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void anOldSegmentIsReplacedWhereItLies() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(15);
            Fingerprint right = restartWithALowerTerm(voters, "n2", 15, 1);

            await(() -> holds(voters, "n2", right));
            assertThat(voters.folder("n2").resolve("log/damaged")).isNotEmptyDirectory();
            assertThat(voters.status("n2").details().toString()).contains("suffixesSetAside=0");
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void theLastSegmentIsSetAsideFromThereAndFetchedAgain() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(4);
            Fingerprint right = restartWithALowerTerm(voters, "n2", 4, 0);

            await(() -> holds(voters, "n2", right) && voters.status("n2").ready());
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void twoVotersCannotSayWhoIsRightButTheVerificationFails() throws IOException {
        try (var voters = new InProcessVoters(root, 2)) {
            voters.sell(15);
            restartWithALowerTerm(voters, "n2", 15, 1);

            await(() -> voters.status("n2").ready()
                    && voters.node("n2")
                            .administration()
                            .verify()
                            .join()
                            .problems()
                            .toString()
                            .contains("in a term"));
            assertThat(voters.folder("n1").resolve("log/damaged")).doesNotExist();
            // The offset index that disagreed is kept, but nothing of the log.
            assertThat(FileKind.EVIDENCE.allIn(voters.folder("n2")))
                    .allMatch(file -> file.toString().contains(".offsets."));
        }
    }

    /** Its digests and offset index come to vouch for the change, so that only the other voters can tell. */
    private static Fingerprint restartWithALowerTerm(InProcessVoters voters, String id, long head, int number)
            throws IOException {
        Fingerprint right = stopAndLowerATerm(voters, id, head, number);
        haveItsDiskVouchForTheChange(right, voters, id);
        voters.start(id);
        return right;
    }

    private static void haveItsDiskVouchForTheChange(Fingerprint right, InProcessVoters voters, String id)
            throws IOException {
        deleteDigests(voters, id);
        try (var log = SegmentLog.open(voters.folder(id).resolve("log"), LogOptions.tiny())) {
            log.repair().scrub(right.index(), _ -> {});
            log.repair().keepSuspects();
            assertThat(log.repair().scrub(right.index(), _ -> {}).damagedEntries())
                    .isZero();
            assertThat(log.fingerprintAt(right.index())).isNotEqualTo(right);
        }
    }

    /** Changes the entry of the second event in that segment, and returns it as it was. */
    private static Fingerprint stopAndLowerATerm(InProcessVoters voters, String id, long head, int number)
            throws IOException {
        stopAt(voters, id, head);
        return lowerATerm(voters, id, number);
    }

    private static void deleteDigests(InProcessVoters voters, String id) throws IOException {
        Files.delete(voters.folder(id).resolve("log/digests"));
    }

    private static Fingerprint lowerATerm(InProcessVoters voters, String id, int number) throws IOException {
        Path log = voters.folder(id).resolve("log");
        Segment segment = SegmentCatalog.list(log, ChainHead.EMPTY).get(number);
        byte[] bytes = Files.readAllBytes(segment.file(log));
        int at = 0;
        while (headerAt(bytes, at).chain().position() <= segment.firstPosition())
            at += (int) headerAt(bytes, at).recordBytes();
        RecordHeader old = headerAt(bytes, at);
        var changed = new RecordHeader(
                new Fingerprint(old.index(), old.fingerprint().term() - 1, old.chain()),
                old.kind(),
                old.chained(),
                old.payloadBytes(),
                old.payloadChecksum(),
                old.syncedThrough());
        System.arraycopy(changed.encode(at), 0, bytes, at, RecordHeader.BYTES);
        Files.write(segment.file(log), bytes);
        return old.fingerprint();
    }

    /** Flips a bit of each boot id in the last segment's first barrier that has one, and returns that entry as it was. */
    private static LogEntry changeABarrier(InProcessVoters voters, String id) throws IOException {
        Path log = voters.folder(id).resolve("log");
        Path file = SegmentCatalog.list(log, ChainHead.EMPTY).getLast().file(log);
        byte[] bytes = Files.readAllBytes(file);
        for (int at = 0; ; at += (int) headerAt(bytes, at).recordBytes()) {
            RecordHeader old = headerAt(bytes, at);
            byte[] payload = Arrays.copyOfRange(bytes, at + RecordHeader.BYTES, at + (int) old.recordBytes());
            if (old.kind() != LogEntry.Kind.BARRIER
                    || Barrier.parse(payload).boots().isEmpty()) continue;
            var right = new LogEntry(old.index(), old.fingerprint().term(), old.kind(), payload);
            Barrier was = Barrier.parse(payload);
            Set<Long> boots = was.boots().stream().map(boot -> boot ^ 1).collect(Collectors.toSet());
            payload = new Barrier(boots, was.unsealed(), was.addresses(), was.format()).toBytes();
            assertThat(payload).hasSameSizeAs(right.payload());
            var entry = new LogEntry(right.index(), right.term(), right.kind(), payload);
            RecordHeader changed =
                    LogRecord.following(old.chain(), entry, old.syncedThrough()).header();
            ByteBuffer.wrap(bytes).position(at).put(changed.encode(at)).put(payload);
            Files.write(file, bytes);
            return right;
        }
    }

    private static boolean holds(InProcessVoters voters, String id, LogEntry entry) {
        try {
            return Arrays.equals(
                    voters.node(id).state().log().entry(entry.index()).payload(), entry.payload());
        } catch (RuntimeException restartingOrRepairing) {
            return false;
        }
    }

    /** Its checkpoints go too, so that it reads the memberships at its start. */
    private static void stopAndLeaveItOutOfEachMembership(InProcessVoters voters, String id, long head)
            throws IOException {
        stopAt(voters, id, head);
        byte[] payload =
                Voters.of(List.of("n1", "n3", "n9")).writeTo(new Encoder()).toBytes();
        Path log = voters.folder(id).resolve("log");
        for (Segment segment : SegmentCatalog.list(log, ChainHead.EMPTY)) {
            byte[] bytes = Files.readAllBytes(segment.file(log));
            for (int at = 0;
                    at + RecordHeader.BYTES <= bytes.length
                            && RecordHeader.decode(bytes, at, at) instanceof RecordHeader old;
                    at += (int) old.recordBytes()) {
                if (old.kind() != LogEntry.Kind.CONFIGURATION) continue;
                var entry = new LogEntry(old.index(), old.fingerprint().term(), old.kind(), payload);
                RecordHeader changed = LogRecord.following(old.chain(), entry, old.syncedThrough())
                        .header();
                ByteBuffer.wrap(bytes).position(at).put(changed.encode(at)).put(payload);
            }
            Files.write(segment.file(log), bytes);
        }
        Files.deleteIfExists(voters.folder(id).resolve("checkpoint-a"));
        Files.deleteIfExists(voters.folder(id).resolve("checkpoint-b"));
    }

    private static void stopAt(InProcessVoters voters, String id, long head) {
        await(() -> voters.status(id).head().value() == head
                && voters.node(id).state().log().head().position() == head);
        voters.stop(id);
    }

    private static RecordHeader headerAt(byte[] segment, int at) {
        return Objects.requireNonNull(RecordHeader.decode(segment, at, at));
    }

    private static boolean holds(InProcessVoters voters, String id, Fingerprint entry) {
        try {
            return voters.node(id).state().log().fingerprintAt(entry.index()).equals(entry);
        } catch (RuntimeException restartingOrRepairing) {
            return false;
        }
    }
}
