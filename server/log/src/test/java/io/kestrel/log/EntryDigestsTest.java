package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that is not anchored yet: one of format 3, or a restored one. No fault of its digests may cost a sound entry. */
class EntryDigestsTest {
    private static final LogOptions OPTIONS = LogOptions.tiny().withSegmentBytes(1 << 20);
    private static final int ENTRIES = 20;

    private final MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));
    private final Path folder = disk.path("/log");
    private final ExpectedLog expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(2));
    private final List<LogEntry> entries = expected.grow(ENTRIES);

    EntryDigestsTest() {
        write(folder, entries);
    }

    @Test
    void aChangedTermIsNeverReadAndIsRepaired() throws IOException {
        for (long index = 1; index < ENTRIES; index++) {
            long changed = index;
            take(new Segment(1, 1).file(write(disk.path("/other" + index), withAnotherTermAt(index))));

            try (var log = open()) {
                assertThatThrownBy(() -> log.entry(changed)).isInstanceOf(DamagedLogException.class);
                assertThatThrownBy(() -> log.termAt(changed)).isInstanceOf(DamagedLogException.class);
                log.repair().repair(1, expected.asPeer());
                expected.assertHeldBy(log);
            }
        }
    }

    @Test
    void aRepairedEntryIsGuardedLikeAnyOther() throws IOException {
        Path changed = new Segment(1, 1).file(write(disk.path("/other"), withAnotherTermAt(5)));
        for (int time = 0; time < 2; time++) {
            take(changed);
            try (var log = open()) {
                assertThatThrownBy(() -> log.entry(5)).isInstanceOf(DamagedLogException.class);
                log.repair().repair(1, expected.asPeer());
            }
        }
    }

    @Test
    void aCheckOfTheFolderFindsItAndChangesNothing() throws IOException {
        byte[] digests = Files.readAllBytes(folder.resolve("digests"));
        for (long index = 1; index < ENTRIES; index++) {
            take(new Segment(1, 1).file(write(disk.path("/other" + index), withAnotherTermAt(index))));

            assertThat(problems()).singleElement().asString().contains("entries %d to %1$d".formatted(index));
        }
        assertThat(Files.readAllBytes(folder.resolve("digests"))).isEqualTo(digests);
    }

    @Test
    void withoutThemItStillFindsTermsThatFall() throws IOException {
        Files.delete(folder.resolve("digests"));
        for (long index = 1; index < ENTRIES; index++) {
            long higher = expected.entry(index + 1).term() + 1;
            take(new Segment(1, 1).file(write(disk.path("/other" + index), withTermAt(index, higher))));

            assertThat(problems()).singleElement().asString().contains("entry " + (index + 1));
        }
    }

    @Test
    void aPeersWordOverridesARow() throws IOException {
        take(write(disk.path("/other"), withAnotherTermAt(5)).resolve("digests"));

        try (var log = open()) {
            assertThat(log.repair().repair(1, expected.asPeer()).repairedEntries())
                    .isOne();
        }
        assertWhole();
    }

    /** It replaces entries without a look at their digests, and writes only the start of the mark's slots. */
    @Test
    void thoseThatAReleaseWithoutThemLeftBehindCondemnNothing() throws IOException {
        take(write(disk.path("/other"), withAnotherTermAt(5)).resolve("digests"));
        disk.tamper(folder.resolve("synced"), bytes -> {
            for (int slot = 0; slot < bytes.length; slot += 512) Arrays.fill(bytes, slot + 12, slot + 72, (byte) 0);
            return bytes;
        });

        assertWhole();
    }

    @ParameterizedTest
    @ValueSource(ints = {ENTRIES / 2, 2 * ENTRIES})
    void norDoThoseOfAnotherLog(int itsEntries) throws IOException {
        take(write(disk.path("/other"), new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(3)).grow(itsEntries))
                .resolve("digests"));

        assertWhole();
    }

    @Test
    void norDoesDamageToThem() throws IOException {
        byte[] whole = Files.readAllBytes(folder.resolve("digests"));
        for (int at = 0; at < whole.length; at += 5) {
            byte[] damaged = whole.clone();
            damaged[at] ^= 1;
            disk.tamper(folder.resolve("digests"), _ -> damaged);
            assertWhole();
        }
        disk.spoilSectorAt(folder.resolve("digests"), 0);
        assertWhole();
    }

    @Test
    void aLogWithoutThemOpensOnAFullDisk() throws IOException {
        Files.delete(folder.resolve("digests"));
        disk.setFull(true);

        assertWhole();
    }

    private List<String> problems() throws IOException {
        return LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems();
    }

    private void assertWhole() throws IOException {
        assertThat(problems()).isEmpty();
        for (int start = 0; start < 2; start++) {
            try (var log = open()) {
                assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
                expected.assertHeldBy(log);
            }
        }
    }

    private List<LogEntry> withAnotherTermAt(long index) {
        return withTermAt(index, expected.entry(index).term() + 1);
    }

    private List<LogEntry> withTermAt(long index, long term) {
        List<LogEntry> changed = new ArrayList<>(entries);
        LogEntry right = expected.entry(index);
        changed.set((int) index - 1, new LogEntry(index, term, right.kind(), right.payload()));
        return changed;
    }

    /** Puts another folder's file in the place of this one's. */
    private void take(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        disk.tamper(folder.resolve(file.getFileName().toString()), _ -> bytes);
    }

    private static Path write(Path folder, List<LogEntry> entries) {
        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            log.append(entries);
        }
        return folder;
    }

    private SegmentLog open() {
        return SegmentLog.openUnwatched(folder, OPTIONS);
    }
}
