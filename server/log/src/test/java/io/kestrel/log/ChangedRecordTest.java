package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.LogEntry.Kind;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.UnlinkedOutline;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A record changes in what the batches' chain does not cover, and has the right checksums. The log's start is anchored. */
class ChangedRecordTest {
    private static final LogOptions OPTIONS = LogOptions.tiny().withSegmentBytes(3000);
    private static final int UNLINKED = 25;
    private static final int ENTRIES = 70;

    enum Forgery {
        CHECKSUMS,
        /** Then only the next record shows it. */
        ITS_LINK_TOO,
        /** Nothing is left but the segments, the mark and the outline. */
        AND_NO_SIDE_FILES
    }

    private final MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));
    private final Path folder = disk.path("/log");
    private final ExpectedLog expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(2));
    private final LogEntry anchor;

    ChangedRecordTest() {
        try (var log = open()) {
            log.append(expected.grow(UNLINKED));
            expected.linkEntries();
            log.append(List.of(expected.addBarrier("format 4")));
            UnlinkedOutline outline = outlineOf(log);
            anchor = expected.addBarrier(outline.digest());
            log.append(List.of(anchor));
            log.anchor().anchor(anchor, outline);
            log.append(expected.grow(ENTRIES - UNLINKED - 2));
        }
    }

    @ParameterizedTest
    @EnumSource
    void itIsNeverReadOrHandedOnAndIsRepairedWhereItLies(Forgery forgery) throws IOException {
        assertThat(segmentOf(UNLINKED).firstIndex()).isGreaterThan(1);
        assertThat(segmentOf(ENTRIES).firstIndex()).isBetween(UNLINKED + 10L, ENTRIES - 3L);
        for (long index = 1; index < ENTRIES; index++) {
            for (LogEntry changed : changesOf(expected.entry(index))) {
                overwriteWith(forgery, changed);
                assertFoundAndRepaired(changed);
            }
        }
    }

    @Test
    void soAreSeveralInARowWhoseLinksFitEachOther() throws IOException {
        for (long index = UNLINKED + 3; index < ENTRIES - 2; index++) {
            LogEntry[] changed = LongStream.of(index, index + 1, index + 2)
                    .mapToObj(each -> changesOf(expected.entry(each)).getFirst())
                    .toArray(LogEntry[]::new);
            overwriteWith(Forgery.ITS_LINK_TOO, changed);
            assertFoundAndRepaired(changed);
        }
    }

    @Test
    void soIsAPayloadThatKeepsItsChecksum() throws IOException {
        // Any multiple of CRC-32C's polynomial leaves that checksum as it is.
        byte[] polynomial = {(byte) 0xf1, 0x76, (byte) 0xec, 0x05, 0x01};
        for (long index = 1; index < ENTRIES; index++) {
            LogEntry right = expected.entry(index);
            if (right.kind() != Kind.BARRIER) continue;
            byte[] payload = right.payload().clone();
            for (int i = 0; i < polynomial.length; i++) payload[i] ^= polynomial[i];
            assertThat(Bytes.checksum(payload, 0, payload.length))
                    .isEqualTo(Bytes.checksum(right.payload(), 0, payload.length));
            var changed = new LogEntry(index, right.term(), right.kind(), payload);
            overwriteWith(Forgery.CHECKSUMS, changed);

            try (var log = open()) {
                assertThatThrownBy(() -> log.entry(changed.index())).isInstanceOf(DamagedLogException.class);
                repair(log);
            }
        }
    }

    @Test
    void oneThatChangesUnderARunningLogIsNotReadEither() throws IOException {
        try (var log = open()) {
            for (long index = 1; index <= ENTRIES; index++) {
                LogEntry changed = changesOf(expected.entry(index)).getFirst();
                overwriteWith(Forgery.ITS_LINK_TOO, changed);
                assertThat(ExpectedLog.rightOrDamaged(expected.entry(index), () -> log.entry(changed.index())))
                        .isOne();
                repair(log);
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"CHECKSUMS", "ITS_LINK_TOO"})
    void theLastOneCountsAsLost(Forgery forgery) throws IOException {
        overwriteWith(forgery, changesOf(expected.entry(ENTRIES)).getFirst());

        try (var log = open()) {
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isTrue();
        }
    }

    @Test
    void aPeerCannotPutAnotherEntryWhereTheAnchorKnowsTheRightOne() throws IOException {
        LogEntry changed = changesOf(expected.entry(3)).getFirst();
        overwriteWith(Forgery.CHECKSUMS, changesOf(expected.entry(3)).get(1));

        try (var log = open()) {
            assertThat(log.repair().repair(1, (_, _, _) -> List.of(changed)).repairedEntries())
                    .isZero();
        }
    }

    @Test
    void aCopiedSegmentWithAChangedLinkedEntryIsRejected() throws IOException {
        FinishedSegment copy;
        try (var log = open()) {
            copy = log.finishedSegments(UNLINKED, ENTRIES, 2).getLast();
        }
        assertThat(copy.before().isLinked()).isTrue();
        assertThat(copy.verifyIn(folder, _ -> {})).isTrue();

        for (long index = copy.before().index() + 1; index <= copy.last().index(); index++) {
            overwriteWith(Forgery.ITS_LINK_TOO, changesOf(expected.entry(index)).getFirst());
            assertThat(copy.verifyIn(folder, _ -> {})).isFalse();
            overwriteWith(Forgery.ITS_LINK_TOO, expected.entry(index));
        }
    }

    @Test
    void anOutlineThatTheAnchorDoesNotNameCondemnsNothing() throws IOException {
        var file = new CheckedFile(folder.resolve("outline"), 1);
        byte[] content = file.read().orElseThrow();
        for (int at = 0; at < content.length; at += 3) {
            byte[] changed = content.clone();
            changed[at] ^= 1;
            file.write(changed);

            try (var log = open()) {
                assertThat(log.anchor().outline()).isNull();
                expected.assertHeldBy(log);
            }
        }
    }

    @Test
    void norDoesOneWhoseAnchorHasBeenCutOff() {
        try (var log = open()) {
            log.setAsideAfter(2);
            expected.truncateAfter(2);
            log.append(expected.grow(ENTRIES));
            expected.assertHeldBy(log);
        }
        try (var log = open()) {
            expected.assertHeldBy(log);
        }
    }

    @Test
    void aChangedTermCanBeRepairedInPlaceButAChangedMembershipCannot() throws IOException {
        UnlinkedOutline right = outlineOf(new LogEntry(1, 1, Kind.CONFIGURATION, new byte[] {1}));

        assertThat(outlineOf(new LogEntry(1, 2, Kind.CONFIGURATION, new byte[] {1}))
                        .firstBeyondRepairBy(right))
                .isEmpty();
        assertThat(outlineOf(new LogEntry(1, 1, Kind.CONFIGURATION, new byte[] {2}))
                        .firstBeyondRepairBy(right))
                .hasValue(1);
    }

    /** An upgraded voter must work out what the others do, so this value never changes. */
    @Test
    void aLinkIsAHashOfTheFieldsThatTheFormatNames() throws Exception {
        Fingerprint before = expected.fingerprintAt(UNLINKED + 1);
        var sha = MessageDigest.getInstance("SHA-256");
        var fields = before.link().writeTo(ByteBuffer.allocate(82));
        fields.putLong(anchor.index()).putLong(anchor.term()).put((byte) 2).put((byte) 0);
        before.chain().writeTo(fields).put(sha.digest(anchor.payload()), 0, 16);

        try (var log = open()) {
            assertThat(log.fingerprintAt(UNLINKED).isLinked()).isFalse();
            assertThat(log.fingerprintAt(anchor.index()).link())
                    .isEqualTo(ChainHash.readFrom(ByteBuffer.wrap(sha.digest(fields.array()))));
        }
    }

    private void assertFoundAndRepaired(LogEntry... changed) throws IOException {
        assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems())
                .as("%s", changed[0])
                .isNotEmpty();
        for (int start = 0; start < 2; start++) {
            try (var log = open()) {
                for (LogEntry entry : changed) {
                    long index = entry.index();
                    assertThatThrownBy(() -> log.entry(index), "%s", entry).isInstanceOf(DamagedLogException.class);
                    if (entry.kind() == Kind.BATCH)
                        assertThatThrownBy(() -> log.piece(index, 0, 1)).isInstanceOf(DamagedLogException.class);
                    assertThat(log.repair().entriesFor(index, index, log.fingerprintAt(ENTRIES), 1))
                            .isEmpty();
                }
                expected.unreadableIn(log);
                if (start == 1) repair(log);
            }
        }
    }

    private void repair(SegmentLog log) {
        for (int pass = 0; pass < 2; pass++) {
            for (long segment : log.repair().damagedSegments().reversed())
                log.repair().repair(segment, expected.asPeer());
            expected.unreadableIn(log);
        }
        expected.assertHeldBy(log);
        assertThat(log.repair().brokenAtIndex()).isZero();
        assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
    }

    private static UnlinkedOutline outlineOf(SegmentLog log) {
        var outline = new UnlinkedOutline.Builder();
        while (outline.nextIndex() < log.anchor().firstLinkedIndex())
            log.anchor().addNextTo(outline);
        return outline.build();
    }

    private static UnlinkedOutline outlineOf(LogEntry only) {
        var outline = new UnlinkedOutline.Builder();
        outline.add(
                LogRecord.following(new Fingerprint(0, 0, ChainHead.EMPTY), only, 0)
                        .header(),
                only.payload());
        return outline.build();
    }

    private static List<LogEntry> changesOf(LogEntry entry) {
        List<LogEntry> changes = new ArrayList<>();
        LongStream.of(entry.term() + 1, entry.term() - 1)
                .forEach(term -> changes.add(new LogEntry(entry.index(), term, entry.kind(), entry.payload())));
        if (entry.kind() == Kind.BARRIER) {
            byte[] payload = entry.payload().clone();
            payload[0] ^= 1;
            changes.add(new LogEntry(entry.index(), entry.term(), entry.kind(), payload));
            // As the first of the chain, a membership would have a shorter header.
            if (entry.index() != UNLINKED + 1)
                changes.add(new LogEntry(entry.index(), entry.term(), Kind.CONFIGURATION, entry.payload()));
        }
        return changes;
    }

    private void overwriteWith(Forgery forgery, LogEntry... changed) throws IOException {
        Fingerprint previous = expected.fingerprintAt(changed[0].index() - 1);
        for (LogEntry entry : changed) {
            var record = LogRecord.following(previous, entry, 0);
            previous = record.header().fingerprint();
            Segment segment = segmentOf(entry.index());
            disk.tamper(segment.file(folder), bytes -> {
                int at = 0;
                for (long index = segment.firstIndex(); index < entry.index(); index++)
                    at += (int) Objects.requireNonNull(RecordHeader.decode(bytes, at, at))
                            .recordBytes();
                byte[] header = record.header().encode(at);
                System.arraycopy(
                        header, 0, bytes, at, forgery == Forgery.CHECKSUMS ? RecordHeader.BYTES : header.length);
                System.arraycopy(entry.payload(), 0, bytes, at + header.length, entry.payload().length);
                return bytes;
            });
            if (forgery == Forgery.AND_NO_SIDE_FILES) {
                Files.deleteIfExists(segment.offsetIndex(folder));
                Files.deleteIfExists(folder.resolve("seals"));
            }
        }
    }

    private Segment segmentOf(long index) throws IOException {
        return SegmentCatalog.list(folder, ChainHead.EMPTY).reversed().stream()
                .filter(each -> each.firstIndex() <= index)
                .findFirst()
                .orElseThrow();
    }

    private SegmentLog open() {
        return SegmentLog.openUnwatched(folder, OPTIONS);
    }
}
