package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init")
class SegmentAdoptionTest {
    private static final LogOptions OPTIONS = LogOptions.tiny();
    private static final int ENTRIES = 200;

    @TempDir
    Path dir;

    private final List<LogEntry> entries = entries("a");

    @Test
    void aLogGoesOnWithTheCopiesWhereverItEndsAndHoweverItIsCut() throws IOException {
        write("source", OPTIONS, entries);
        int boundary = (int) listing("source", 0).getFirst().last().index();
        for (int held : List.of(0, 1, boundary - 1, boundary, boundary + 1, 77)) {
            for (int segmentBytes : List.of(500, 4096, 50_000)) {
                String name = "own-" + held + "-" + segmentBytes;
                LogOptions own = OPTIONS.withSegmentBytes(segmentBytes);
                write(name, own, entries.subList(0, held));
                List<FinishedSegment> copies = copy("source", held);
                for (int again = 0; again < 2; again++)
                    assertThat(SegmentAdoption.adopt(dir.resolve(name), own, staging(), copies))
                            .isTrue();

                try (SegmentLog log = SegmentLog.open(dir.resolve(name), own)) {
                    assertThat(log.lastIndex())
                            .isEqualTo(copies.getLast().last().index());
                    assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
                    log.append(entries.subList((int) log.lastIndex(), ENTRIES));
                    for (LogEntry entry : entries) {
                        assertThat(log.entry(entry.index())).isEqualTo(entry);
                        assertThat(log.event(entry.index()).event().tags()).containsExactly("a" + entry.index());
                    }
                    assertThat(log.repair().rebuiltOffsetIndexes()).isZero();
                }
                assertThat(LogCheck.of(dir.resolve(name), ChainHead.EMPTY, _ -> {})
                                .problems())
                        .isEmpty();
            }
        }
    }

    /** A power loss may keep either of a segment's two renames without the other. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogGoesOnFromACrashBetweenASegmentAndItsOffsets(boolean segmentWasMoved) throws IOException {
        write("source", OPTIONS, entries);
        for (int segmentBytes : List.of(500, 4096, 50_000)) {
            String name = "own-" + segmentBytes;
            Path folder = dir.resolve(name);
            LogOptions own = OPTIONS.withSegmentBytes(segmentBytes);
            write(name, own, entries.subList(0, 3));
            List<FinishedSegment> copies = copy("source", 3);
            assertThat(SegmentAdoption.adopt(folder, own, staging(), copies.subList(0, 2)))
                    .isTrue();
            Segment next = copies.get(2).segment();
            if (segmentWasMoved) Files.move(next.file(staging()), next.file(folder));
            else Files.move(next.offsetIndex(staging()), next.offsetIndex(folder));

            try (SegmentLog log = SegmentLog.open(folder, own)) {
                assertThat(log.lastIndex())
                        .isEqualTo(copies.get(segmentWasMoved ? 2 : 1).last().index());
                assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
                log.append(entries.subList((int) log.lastIndex(), ENTRIES));
            }
            try (SegmentLog log = SegmentLog.open(folder, own)) {
                for (LogEntry entry : entries)
                    assertThat(log.entry(entry.index())).isEqualTo(entry);
            }
            assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems()).isEmpty();
        }
    }

    @Test
    void aTermThatChangesInACopyIsDamage() throws IOException {
        write("source", OPTIONS, entries);
        write("own", OPTIONS, List.of());
        List<FinishedSegment> copies = copy("source", 0);
        SegmentAdoption.adopt(dir.resolve("own"), OPTIONS, staging(), copies);
        Segment second = copies.get(1).segment();
        int index = (int) second.firstIndex() + 3;
        List<LogEntry> changed = new ArrayList<>(entries);
        changed.set(
                index - 1,
                new LogEntry(
                        index, 2, LogEntry.Kind.BATCH, entries.get(index - 1).payload()));
        write("changed", OPTIONS, changed);

        Files.copy(
                second.file(dir.resolve("changed")),
                second.file(dir.resolve("own")),
                StandardCopyOption.REPLACE_EXISTING);

        try (SegmentLog log = SegmentLog.open(dir.resolve("own"), OPTIONS)) {
            assertThatThrownBy(() -> log.entry(index)).isInstanceOf(DamagedLogException.class);
            assertThat(log.entry(index + 1)).isEqualTo(entries.get(index));
        }
    }

    @Test
    void aLogThatEndsOtherwiseIsLeftAsItIs() throws IOException {
        write("source", OPTIONS, entries);
        List<LogEntry> other = entries("b").subList(0, 5);
        write("own", OPTIONS, other);

        assertThat(SegmentAdoption.adopt(dir.resolve("own"), OPTIONS, staging(), copy("source", 5)))
                .isFalse();

        try (SegmentLog log = SegmentLog.open(dir.resolve("own"), OPTIONS)) {
            assertThat(log.entry(log.lastIndex())).isEqualTo(other.getLast());
        }
    }

    @Test
    void aCopyFailsIfAnyByteIsWrongOrMissingOrItIsOfAnotherLog() throws IOException {
        write("source", OPTIONS, entries);
        write("other", OPTIONS, entries("b"));
        FinishedSegment second = copy("source", 0).get(1);
        Path file = second.segment().file(staging());
        byte[] sound = Files.readAllBytes(file);

        for (int at = 0; at < sound.length; at++) {
            byte[] damaged = sound.clone();
            damaged[at] ^= 1;
            Files.write(file, damaged);
            assertThat(second.verifyIn(staging(), _ -> {})).as("byte %d", at).isFalse();
        }
        Files.write(file, Arrays.copyOf(sound, sound.length - 1));
        assertThat(second.verifyIn(staging(), _ -> {})).isFalse();

        Files.copy(second.segment().file(dir.resolve("other")), file, StandardCopyOption.REPLACE_EXISTING);
        assertThat(second.verifyIn(staging(), _ -> {})).isFalse();
        var spliced =
                new FinishedSegment(second.before(), listing("other", 0).get(1).last());
        assertThat(spliced.verifyIn(staging(), _ -> {})).isFalse();
    }

    @Test
    void recordsBeyondTheVerifiedEndAreCutOff() throws IOException {
        write("source", OPTIONS, entries);
        write("own", OPTIONS, List.of());
        List<FinishedSegment> copies = copy("source", 0);
        FinishedSegment shorter;
        try (SegmentLog source = SegmentLog.open(dir.resolve("source"), OPTIONS)) {
            shorter = new FinishedSegment(
                    copies.get(1).before(),
                    source.fingerprintAt(copies.get(1).last().index() - 2));
        }
        assertThat(shorter.verifyIn(staging(), _ -> {})).isTrue();

        SegmentAdoption.adopt(dir.resolve("own"), OPTIONS, staging(), List.of(copies.getFirst(), shorter));

        try (SegmentLog log = SegmentLog.open(dir.resolve("own"), OPTIONS)) {
            assertThat(log.lastIndex()).isEqualTo(shorter.last().index());
        }
    }

    private Path staging() throws IOException {
        return Files.createDirectories(dir.resolve("staging"));
    }

    private List<FinishedSegment> copy(String source, long afterIndex) throws IOException {
        List<FinishedSegment> copies = listing(source, afterIndex);
        for (FinishedSegment copy : copies) {
            Files.copy(
                    copy.segment().file(dir.resolve(source)),
                    copy.segment().file(staging()),
                    StandardCopyOption.REPLACE_EXISTING);
            assertThat(copy.verifyIn(staging(), _ -> {})).isTrue();
        }
        return copies;
    }

    private List<FinishedSegment> listing(String name, long afterIndex) {
        try (SegmentLog log = SegmentLog.open(dir.resolve(name), OPTIONS)) {
            return log.finishedSegments(afterIndex, log.lastIndex(), 100);
        }
    }

    private void write(String name, LogOptions options, List<LogEntry> content) {
        try (SegmentLog log = SegmentLog.open(dir.resolve(name), options)) {
            if (!content.isEmpty()) log.append(content);
        }
    }

    private static List<LogEntry> entries(String history) {
        List<LogEntry> entries = new ArrayList<>();
        ChainHead head = ChainHead.EMPTY;
        for (int index = 1; index <= ENTRIES; index++) {
            var append = EncodedAppend.of("key" + index, List.of(Event.of("Sold", history + index)));
            Batch batch = Batch.seal(head, 1, index, List.of(append));
            entries.add(new LogEntry(index, 1, LogEntry.Kind.BATCH, batch.bytes()));
            head = batch.head();
        }
        return entries;
    }
}
