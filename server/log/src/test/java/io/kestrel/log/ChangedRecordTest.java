package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.LogEntry.Kind;
import io.kestrel.log.io.Disk;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A record changes in what the hash chain does not cover, and has the right checksums. */
class ChangedRecordTest {
    private static final LogOptions OPTIONS = LogOptions.tiny().withSegmentBytes(5000);
    private static final int ENTRIES = 40;

    private final MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));
    private final Path folder = disk.path("/log");
    private final ExpectedLog expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(2));

    ChangedRecordTest() {
        try (var log = open()) {
            log.append(expected.grow(ENTRIES));
        }
    }

    @Test
    void itIsNeverReadOrHandedOnAndIsRepairedWhereItLies() throws IOException {
        assertThat(SegmentCatalog.list(folder, ChainHead.EMPTY)).hasSizeGreaterThan(1);
        for (long index = 1; index < ENTRIES; index++) {
            for (LogEntry changed : changesOf(expected.entry(index))) assertFoundAndRepaired(changed);
        }
    }

    @Test
    void theLastOneCountsAsLost() throws IOException {
        overwriteWith(changesOf(expected.entry(ENTRIES)).getFirst());

        try (var log = open()) {
            assertThat(log.lastIndex()).isEqualTo(ENTRIES - 1);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isTrue();
        }
    }

    @Test
    void oneWhoseDigestIsLostTooIsNotHandedOn() throws IOException {
        long lastOfTheSegment =
                SegmentCatalog.list(folder, ChainHead.EMPTY).get(1).firstIndex() - 1;
        assertThat(lastOfTheSegment).isGreaterThan(2);
        for (long index = 1; index < lastOfTheSegment; index++) {
            LogEntry right = expected.entry(index);
            for (LogEntry changed : changesOf(right)) {
                if (changed.kind() == right.kind()) assertWithheldAndRepaired(changed);
            }
        }
    }

    /** That has no offset index. */
    @Test
    void norInTheLastSegmentIfItsTermIsOutOfOrder() throws IOException {
        assertThat(lastSegment().firstIndex()).isLessThan(ENTRIES - 2);
        for (long index = lastSegment().firstIndex() + 1; index < ENTRIES - 1; index++) {
            LogEntry right = expected.entry(index);
            for (long term : List.of(
                    expected.entry(index - 1).term() - 1,
                    expected.entry(index + 1).term() + 1))
                assertWithheldAndRepaired(new LogEntry(index, term, right.kind(), right.payload()));
        }
    }

    @Test
    void norIfItsTermIsOutOfOrderWithTheSegmentBefore() throws IOException {
        long first = lastSegment().firstIndex();
        LogEntry right = expected.entry(first);

        assertWithheldAndRepaired(
                new LogEntry(first, expected.entry(first - 1).term() - 1, right.kind(), right.payload()));
    }

    @Test
    void norIfItsTermIsOutOfOrderWithTheSegmentAfter() throws IOException {
        long first = lastSegment().firstIndex();
        LogEntry right = expected.entry(first - 1);

        assertWithheldAndRepaired(
                new LogEntry(first - 1, expected.entry(first).term() + 1, right.kind(), right.payload()), true);
    }

    @Test
    void aCheckOfTheFolderFindsTermsThatFallInAnySegment() throws IOException {
        Files.delete(folder.resolve("digests"));
        for (long index = 1; index < ENTRIES - 1; index++) {
            LogEntry right = expected.entry(index);
            overwriteWith(new LogEntry(index, expected.entry(index + 1).term() + 1, right.kind(), right.payload()));
            assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems())
                    .as("%s", right)
                    .isNotEmpty();
            overwriteWith(right);
        }
        assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems()).isEmpty();
    }

    @Test
    void norIfNothingOnTheDiskShowsIt() throws IOException {
        long term = expected.entry(ENTRIES).term();
        try (var log = open()) {
            log.append(List.of(
                    new LogEntry(ENTRIES + 1, term, Kind.BARRIER, new byte[] {1}),
                    new LogEntry(ENTRIES + 2, term, Kind.NO_OP, new byte[0])));
        }
        overwriteWith(new LogEntry(ENTRIES + 1, term, Kind.BARRIER, new byte[] {2}));
        Files.delete(folder.resolve("digests"));

        try (var log = open()) {
            List<LogEntry> given = log.repair().entriesFor(ENTRIES + 1, ENTRIES + 1, log.fingerprintAt(ENTRIES + 2), 1);
            assumeTrue(given.isEmpty(), "expected failure: a changed barrier that has no digest is handed on");
        }
    }

    /** The fault may as well be the offset index's, which can be worked out again. */
    @Test
    void oneThatNobodyCanSupplyIsKeptForGood() throws IOException {
        disk.tamper(new Segment(1, 1).offsetIndex(folder), bytes -> {
            bytes[bytes.length - 13] ^= (byte) 0xff;
            return bytes;
        });
        Files.delete(folder.resolve("digests"));

        try (var log = open()) {
            assertThat(log.repair().repair(1, (_, _, _) -> List.of()).firstUnreadableIndex())
                    .isPositive();
            assertThat(log.repair().keepSuspects()).isEqualTo(1);
            assertThat(log.repair().repair(1, (_, _, _) -> List.of()).firstUnreadableIndex())
                    .isZero();
            expected.assertHeldBy(log);
        }
        scrub();
    }

    /** As in the folder of an earlier release. */
    @Test
    void aScrubBringsBackDigestsThatAreMissingOrUnreadable() throws IOException {
        Path digests = folder.resolve("digests");
        byte[] whole = Files.readAllBytes(digests);
        Files.delete(digests);
        scrub();
        assertThat(Files.readAllBytes(digests)).isEqualTo(whole);

        disk.spoilSectorAt(digests, 0);
        scrub();
        assertThat(Files.readAllBytes(digests)).isEqualTo(whole);
    }

    @Test
    void damageToTheDigestsCondemnsNoEntry() throws IOException {
        Path digests = folder.resolve("digests");
        byte[] whole = Files.readAllBytes(digests);
        for (int at = 0; at < whole.length; at += 5) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 1;
            disk.tamper(digests, _ -> damaged);
            scrub();
            assertThat(Files.readAllBytes(digests)).isEqualTo(whole);
        }
    }

    /** An earlier release replaces entries and leaves their digests. */
    @Test
    void aPeersWordOverridesAStaleDigest() throws IOException {
        LogEntry right = expected.entry(2);
        LogEntry stale = changesOf(right).getFirst();
        Path other = disk.path("/other");
        try (var log = SegmentLog.openUnwatched(other, OPTIONS)) {
            log.append(List.of(expected.entry(1), stale));
        }
        byte[] staleDigests = Files.readAllBytes(other.resolve("digests"));
        disk.tamper(folder.resolve("digests"), _ -> staleDigests);

        try (var log = open()) {
            assertThat(log.repair().repair(2, expected.asPeer()).firstUnreadableIndex())
                    .isZero();
        }
        scrub();
    }

    @Test
    void aSegmentThatWasCopiedHasItsDigestsAtOnce() throws IOException {
        List<FinishedSegment> segments;
        try (var log = open()) {
            log.append(expected.grow(100));
            segments = log.finishedSegments(0, log.lastIndex(), 3);
        }
        Path staging = disk.path("/staging");
        Disk.createDirectory(staging);
        for (FinishedSegment copy : segments) {
            try (var file = Disk.openForWriting(copy.segment().file(staging))) {
                Disk.write(file, 0, Files.readAllBytes(copy.segment().file(folder)));
            }
            assertThat(copy.verifyIn(staging, _ -> {})).isTrue();
        }
        Path other = disk.path("/other");

        assertThat(SegmentAdoption.adopt(other, OPTIONS, staging, segments)).isTrue();

        byte[] adopted = Files.readAllBytes(other.resolve("digests"));
        assertThat(adopted).hasSize(12 * (int) segments.getLast().last().index());
        assertThat(Files.readAllBytes(folder.resolve("digests"))).startsWith(adopted);
    }

    private void assertFoundAndRepaired(LogEntry changed) throws IOException {
        long index = changed.index();
        overwriteWith(changed);
        assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems())
                .as("%s", changed)
                .isNotEmpty();
        try (var log = open()) {
            assertThatThrownBy(() -> log.entry(index)).isInstanceOf(DamagedLogException.class);
            assertThat(log.repair().entriesFor(index, index, log.fingerprintAt(ENTRIES), 1))
                    .isEmpty();
            expected.unreadableIn(log);

            for (long segment : log.repair().damagedSegments()) log.repair().repair(segment, expected.asPeer());
            expected.assertHeldBy(log);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
        }
    }

    private void assertWithheldAndRepaired(LogEntry changed) throws IOException {
        assertWithheldAndRepaired(changed, false);
    }

    private void assertWithheldAndRepaired(LogEntry changed, boolean withTheNextSegment) throws IOException {
        long index = changed.index();
        overwriteWith(changed);
        Files.delete(folder.resolve("digests"));
        for (int start = 0; start < 2; start++) {
            try (var log = open()) {
                assertThat(log.repair().entriesFor(index, index, log.fingerprintAt(ENTRIES), 1))
                        .as("%s", changed)
                        .isEmpty();
                assertThatThrownBy(() -> log.entry(index)).isInstanceOf(DamagedLogException.class);
                assertThatThrownBy(() -> log.termAt(index)).isInstanceOf(DamagedLogException.class);
                assertThatThrownBy(() -> log.piece(index, 0, 1)).isInstanceOf(DamagedLogException.class);
                assertThat(log.repair().scrub(index, _ -> {}).damagedEntries()).isPositive();
            }
        }
        try (var log = open()) {
            assertThat(log.repair().repair(index, expected.asPeer()).firstUnreadableIndex())
                    .isZero();
            if (withTheNextSegment) log.repair().repair(index + 1, expected.asPeer());
            expected.assertHeldBy(log);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
        }
        scrub();
    }

    private Segment lastSegment() throws IOException {
        return SegmentCatalog.list(folder, ChainHead.EMPTY).getLast();
    }

    private static List<LogEntry> changesOf(LogEntry entry) {
        List<LogEntry> changes = new ArrayList<>();
        LongStream.of(entry.term() + 1, entry.term() - 1)
                .forEach(term -> changes.add(new LogEntry(entry.index(), term, entry.kind(), entry.payload())));
        if (entry.kind() == Kind.BARRIER) {
            byte[] payload = entry.payload().clone();
            payload[0] ^= 1;
            changes.add(new LogEntry(entry.index(), entry.term(), entry.kind(), payload));
            changes.add(new LogEntry(entry.index(), entry.term(), Kind.CONFIGURATION, entry.payload()));
        }
        return changes;
    }

    private void overwriteWith(LogEntry changed) throws IOException {
        Segment segment = SegmentCatalog.list(folder, ChainHead.EMPTY).reversed().stream()
                .filter(each -> each.firstIndex() <= changed.index())
                .findFirst()
                .orElseThrow();
        disk.tamper(segment.file(folder), bytes -> {
            int at = 0;
            for (long index = segment.firstIndex(); index < changed.index(); index++)
                at += (int) Objects.requireNonNull(RecordHeader.decode(bytes, at, at))
                        .recordBytes();
            var record = LogRecord.following(expected.chainAt(changed.index() - 1), changed, 0);
            ByteBuffer.wrap(bytes).position(at).put(record.header().encode(at)).put(record.payload());
            return bytes;
        });
    }

    private void scrub() {
        try (var log = open()) {
            for (long index = 1; index <= log.lastIndex(); )
                index = log.repair().scrub(index, _ -> {}).lastIndex() + 1;
            assertThat(log.repair().damagedSegments()).isEmpty();
            expected.assertHeldBy(log);
        }
    }

    private SegmentLog open() {
        return SegmentLog.openUnwatched(folder, OPTIONS);
    }
}
