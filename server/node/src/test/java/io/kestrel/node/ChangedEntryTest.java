package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On one voter a committed term, membership or barrier changes, with right checksums. */
class ChangedEntryTest {
    private static final List<String> THREE = List.of("n1", "n2", "n3");

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"4, false", "4, true", "15, false", "15, true"})
    void aChangedTermDoesNotReachAVoterThatLostItsDiskMeanwhile(int sales, boolean withItsLink) throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(sales);
            stopAt(voters, "n2", sales);
            LogEntry right = change(voters, "n2", withItsLink, sale(sales / 2), ChangedEntryTest::withALowerTerm);
            await(() -> holds(voters, "n1", right));
            // No majority is left that could outvote the changed entry.
            wipe(voters, "n3");

            voters.start("n2");
            await(() -> holds(voters, "n2", right));
            voters.start("n3");

            await(() -> holds(voters, "n3", right));
            assertThat(voters.status("n2").details().toString()).contains("suffixesSetAside=0");
            assertThat(voters.fatal).isEmpty();
        }
    }

    /** Its log is the longest, so no other voter can lead in its place. */
    @ParameterizedTest
    @CsvSource({"BARRIER, false", "BARRIER, true", "CONFIGURATION, false", "CONFIGURATION, true"})
    void theOnlyVoterThatCanBeElectedIsRepairedByOneThatLags(LogEntry.Kind kind, boolean withItsLink)
            throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(1);
            restartTheLeader(voters);
            voters.sell(1);
            stopAt(voters, "n1", 2);
            long shorter = voters.node("n2").state().log().lastIndex();
            voters.stop("n3");
            voters.start("n3");
            await(() -> voters.status("n3").ready()
                    && voters.node("n2").state().log().lastIndex() > shorter);
            stopAt(voters, "n2", 2);
            wipe(voters, "n3");
            LogEntry right = change(
                    voters,
                    "n2",
                    withItsLink,
                    header -> header.kind() == kind && header.chain().position() == 1,
                    kind == LogEntry.Kind.BARRIER
                            ? ChangedEntryTest::withOtherBytes
                            : ChangedEntryTest::withALowerTerm);

            List.of("n1", "n3", "n2").forEach(voters::start);

            for (String id : THREE) await(() -> voters.status(id).ready() && holds(voters, id, right));
            voters.sell(1);
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void oneOfTwoVotersNeedsNoMajorityToKnowThatItIsTheWrongOne() throws IOException {
        try (var voters = new InProcessVoters(root, 2)) {
            voters.sell(15);
            stopAt(voters, "n2", 15);
            LogEntry right = change(voters, "n2", true, sale(7), ChangedEntryTest::withALowerTerm);

            voters.start("n2");

            await(() -> holds(voters, "n2", right) && voters.status("n2").ready());
            assertThat(voters.folder("n1").resolve("log/damaged")).doesNotExist();
        }
    }

    /** Nothing on its own disk shows that. */
    @Test
    void aLogWhoseLaterLinksAllFitTheChangeIsSetAsideFromThere() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(1);
            restartTheLeader(voters);
            voters.sell(14);
            stopAt(voters, "n2", 15);
            LogEntry right;
            try (var log = SegmentLog.open(voters.folder("n2").resolve("log"), LogOptions.tiny())) {
                List<LogEntry> rest = LongStream.rangeClosed(1, log.lastIndex())
                        .dropWhile(index -> log.chainAt(index).position() == 0
                                || log.entry(index).kind() != LogEntry.Kind.BARRIER)
                        .mapToObj(log::entry)
                        .toList();
                right = rest.getFirst();
                log.truncateAfter(right.index() - 1);
                log.append(List.of(withOtherBytes(right)));
                log.append(rest.subList(1, rest.size()));
            }

            voters.start("n2");

            await(() -> holds(voters, "n2", right) && voters.status("n2").ready());
            assertThat(voters.fatal).isEmpty();
        }
    }

    /** The first is from before the entry chain began. Without the outline it is applied, and must then be given up. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void membershipsThatLeaveAVoterOutArePutRight(boolean hasItsOutline) throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(15);
            stopAt(voters, "n2", 15);
            byte[] payload =
                    Voters.of(List.of("n1", "n3", "n9")).writeTo(new Encoder()).toBytes();
            LogEntry right = change(
                    voters,
                    "n2",
                    false,
                    header -> header.kind() == LogEntry.Kind.CONFIGURATION,
                    entry -> new LogEntry(entry.index(), entry.term(), entry.kind(), payload));
            // So that it reads the memberships at its start.
            Files.deleteIfExists(voters.folder("n2").resolve("checkpoint-a"));
            Files.deleteIfExists(voters.folder("n2").resolve("checkpoint-b"));
            if (!hasItsOutline) Files.delete(voters.folder("n2").resolve("log/outline"));

            voters.start("n2");

            await(() -> voters.status("n2").ready() && holds(voters, "n2", right));
            assertThat(voters.status("n2").members()).extracting(Member::id).isEqualTo(THREE);
            if (hasItsOutline)
                assertThat(voters.status("n2").details().toString()).contains("suffixesSetAside=0");
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void aLostOutlineComesFromAVoterIfTheEntriesNoLongerGiveIt() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(15);
            stopAt(voters, "n2", 15);
            LogEntry right = change(
                    voters,
                    "n2",
                    false,
                    header -> header.index() == 1,
                    entry -> new LogEntry(1, entry.term() + 1, entry.kind(), entry.payload()));
            Files.delete(voters.folder("n2").resolve("log/outline"));

            voters.start("n2");

            await(() -> holds(voters, "n2", right));
            assertThat(voters.status("n2").details().toString()).contains("suffixesSetAside=0");
            assertThat(voters.folder("n2").resolve("log/outline"))
                    .hasSameBinaryContentAs(voters.folder("n1").resolve("log/outline"));
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void aSoleVoterThatHasLostItsOutlineDoesNotAnchorAChangedEntry() throws IOException {
        try (var voters = new InProcessVoters(root, 1)) {
            voters.sell(15);
            stopAt(voters, "n1", 15);
            change(
                    voters,
                    "n1",
                    false,
                    header -> header.index() == 1,
                    entry -> new LogEntry(1, entry.term() + 1, entry.kind(), entry.payload()));
            Files.delete(voters.folder("n1").resolve("log/outline"));

            voters.start("n1");

            await(() -> voters.status("n1").details().toString().contains("not those that were anchored"));
            assertThat(voters.folder("n1").resolve("log/outline")).doesNotExist();
        }
    }

    private static Predicate<RecordHeader> sale(long position) {
        return header -> header.chained() && header.chain().position() == position;
    }

    private static LogEntry withALowerTerm(LogEntry entry) {
        return new LogEntry(entry.index(), entry.term() - 1, entry.kind(), entry.payload());
    }

    /** Only its last byte, so that it still parses. */
    private static LogEntry withOtherBytes(LogEntry barrier) {
        byte[] payload = barrier.payload().clone();
        payload[payload.length - 1] ^= 1;
        return new LogEntry(barrier.index(), barrier.term(), barrier.kind(), payload);
    }

    /** Changes each of the chosen entries, and deletes the offset index that would show it. Returns the first as it was. */
    private static LogEntry change(
            InProcessVoters voters,
            String id,
            boolean withItsLink,
            Predicate<RecordHeader> chosen,
            UnaryOperator<LogEntry> change)
            throws IOException {
        Path log = voters.folder(id).resolve("log");
        List<LogEntry> originals = new ArrayList<>();
        var previous = new Fingerprint(0, 0, ChainHead.EMPTY);
        for (Segment segment : SegmentCatalog.list(log, ChainHead.EMPTY)) {
            byte[] bytes = Files.readAllBytes(segment.file(log));
            for (int at = 0;
                    at + RecordHeader.BYTES <= bytes.length
                            && RecordHeader.decode(bytes, at, at) instanceof RecordHeader old;
                    at += (int) old.recordBytes()) {
                if (chosen.test(old)) {
                    int payloadAt = at + old.headerBytes();
                    originals.add(new LogEntry(
                            old.index(),
                            old.fingerprint().term(),
                            old.kind(),
                            Arrays.copyOfRange(bytes, payloadAt, payloadAt + old.payloadBytes())));
                    var changed = LogRecord.following(previous, change.apply(originals.getLast()), old.syncedThrough());
                    ByteBuffer.wrap(bytes)
                            .put(
                                    at,
                                    changed.header().encode(at),
                                    0,
                                    withItsLink ? old.headerBytes() : RecordHeader.BYTES)
                            .put(payloadAt, changed.payload());
                    Files.deleteIfExists(segment.offsetIndex(log));
                }
                previous = old.fingerprint();
            }
            Files.write(segment.file(log), bytes);
        }
        return originals.getFirst();
    }

    /** That leaves a membership and a barrier in the log. */
    private static void restartTheLeader(InProcessVoters voters) {
        String leader = voters.awaitOne(NodeStatus.Role.LEADER);
        voters.stop(leader);
        voters.start(leader);
        await(() -> THREE.stream().allMatch(id -> voters.status(id).ready()));
    }

    private static void wipe(InProcessVoters voters, String id) throws IOException {
        voters.stop(id);
        Disk.deleteTree(voters.folder(id));
    }

    private static void stopAt(InProcessVoters voters, String id, long head) {
        await(() -> voters.status(id).head().value() == head
                && voters.node(id).state().log().head().position() == head
                && voters.node(id).state().log().anchor().outline() != null);
        voters.stop(id);
    }

    private static boolean holds(InProcessVoters voters, String id, LogEntry entry) {
        try {
            return voters.node(id).state().log().entry(entry.index()).equals(entry);
        } catch (RuntimeException restartingOrRepairing) {
            return false;
        }
    }
}
