package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.Disk;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.read.BatchCursor;
import io.kestrel.log.repair.EntrySource;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.repair.LogRepair;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Files of another log, with good checksums and the same names, turn up among this one's. */
class SwappedSegmentTest {
    private static final int ENTRIES = 60;
    private static final LogOptions OPTIONS = LogOptions.tiny().withSegmentBytes(1500);

    /** {@code -Dseed=N} replays one. */
    @Test
    void theyAreNeverReadAndAreReplacedFromAPeer() throws IOException {
        long first = Long.getLong("seed", 0);
        for (long seed = first; seed < (Long.getLong("seed") == null ? 1500 : first + 1); seed++) {
            try {
                new Swap(seed).run();
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("Replay with -Dtest=SwappedSegmentTest -Dseed=" + seed, e);
            }
        }
    }

    @Test
    void theOldestEventIsProvenWithoutWalkingTheLog() {
        var disk = new MemoryDisk(new SplittableRandom(1));
        try (var log = SegmentLog.openUnwatched(disk.path("/log"), OPTIONS)) {
            log.append(new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(1)).grow(2000));
        }
        int segments = disk.filesIn(disk.path("/log")).size() / 2;
        try (var log = SegmentLog.openUnwatched(disk.path("/log"), OPTIONS)) {
            log.event(1);
            assertThat(disk.openFiles()).isLessThan(6);
            assertThat(disk.bytesRead()).isLessThan(20L * segments + 8L * OPTIONS.segmentBytes());
        }
    }

    @Test
    void damageAtTheStartOfTheLastSegmentLeavesOlderOnesReadable() throws IOException {
        var disk = new MemoryDisk(new SplittableRandom(1));
        Path folder = disk.path("/log");
        Swap.write(folder, history(Long.MAX_VALUE, "").subList(0, ENTRIES - 1));
        disk.tamper(SegmentCatalog.list(folder, ChainHead.EMPTY).getLast().file(folder), bytes -> {
            Arrays.fill(bytes, 0, 150, (byte) 0);
            return bytes;
        });

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThat(log.repair().damagedSegments()).hasSize(1);
            assertThat(log.event(1).event().data().asText()).isEqualTo("ours");
        }
    }

    @Test
    void digestsOfAVersionThatIsNotKnownAreWorkedOutAgain() throws IOException {
        Path folder = new MemoryDisk(new SplittableRandom(1)).path("/log");
        Swap.write(folder, history(Long.MAX_VALUE, ""));
        new CheckedFile(folder.resolve("seals"), 2).write(new byte[100]);

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS)) {
            assertThat(log.event(1).event().data().asText()).isEqualTo("ours");
        }
    }

    /** A write that the disk dropped leaves an earlier leader's record, and makes the whole file look like another log's. */
    @Test
    void aFileWithOneStaleRecordStaysUntilAllOfItHasBeenFetched() throws IOException {
        var disk = new MemoryDisk(new SplittableRandom(1));
        List<LogEntry> ours = history(Long.MAX_VALUE, "");
        Segment segment = new Segment(1, 1);
        Swap.write(disk.path("/stale"), history(2, "fake"));
        Swap.write(disk.path("/first"), ours);
        Swap.write(disk.path("/second"), ours);
        byte[] stale = Files.readAllBytes(segment.file(disk.path("/stale")));
        int recordBytes = RecordHeader.BYTES + ours.getFirst().payload().length;
        disk.tamper(segment.file(disk.path("/first")), bytes -> {
            System.arraycopy(stale, recordBytes, bytes, recordBytes, recordBytes);
            return bytes;
        });
        disk.tamper(segment.file(disk.path("/second")), bytes -> {
            bytes[6 * recordBytes - 1] ^= 1;
            return bytes;
        });

        try (var first = SegmentLog.openUnwatched(disk.path("/first"), OPTIONS);
                var second = SegmentLog.openUnwatched(disk.path("/second"), OPTIONS)) {
            EntrySource goesAway = (from, _, anchor) -> second.repair().entriesFor(from, 1, anchor, 500);
            assertThat(first.repair().repair(1, goesAway).firstUnreadableIndex())
                    .isPositive();
            assertThat(first.entry(6)).as("the only intact copy").isEqualTo(ours.get(5));

            assertThat(repair(second, first).firstUnreadableIndex()).isZero();
            assertThat(repair(first, second).firstUnreadableIndex()).isZero();
            for (LogEntry entry : ours) {
                assertThat(first.entry(entry.index())).isEqualTo(entry);
                assertThat(second.entry(entry.index())).isEqualTo(entry);
            }
        }
    }

    @Test
    void twoFilesWithAStaleRecordEachRepairEachOther() throws IOException {
        var disk = new MemoryDisk(new SplittableRandom(1));
        List<LogEntry> ours = history(Long.MAX_VALUE, "");
        Segment segment = new Segment(1, 1);
        Swap.write(disk.path("/stale"), history(2, "fake"));
        byte[] stale = Files.readAllBytes(segment.file(disk.path("/stale")));
        int recordBytes = RecordHeader.BYTES + ours.getFirst().payload().length;
        for (int index : List.of(2, 6)) {
            Swap.write(disk.path("/" + index), ours);
            disk.tamper(segment.file(disk.path("/" + index)), bytes -> {
                System.arraycopy(stale, (index - 1) * recordBytes, bytes, (index - 1) * recordBytes, recordBytes);
                return bytes;
            });
        }

        try (var first = SegmentLog.openUnwatched(disk.path("/2"), OPTIONS);
                var second = SegmentLog.openUnwatched(disk.path("/6"), OPTIONS)) {
            assertThat(repair(first, second).firstUnreadableIndex()).isZero();
            assertThat(repair(second, first).firstUnreadableIndex()).isZero();
            for (LogEntry entry : ours) {
                assertThat(first.entry(entry.index())).isEqualTo(entry);
                assertThat(second.entry(entry.index())).isEqualTo(entry);
            }
        }
    }

    /** The other log has two events in each entry, and shorter or longer files. Some begin with the same entry as one of ours. */
    @Test
    void oneThatComesUnderItsOwnNameIsSetAside() throws IOException {
        for (int segmentBytes : List.of(400, 700, 1500, 3000)) {
            Path other = new MemoryDisk(new SplittableRandom(1)).path("/other");
            try (var log = SegmentLog.openUnwatched(other, OPTIONS.withSegmentBytes(segmentBytes))) {
                List<Event> pair = List.of(Event.of("Sold"), Event.of("Sold"));
                for (long index = 1; index <= ENTRIES / 2; index++) {
                    Batch batch = Batch.seal(log.head(), 1, index, List.of(EncodedAppend.of("key", pair)));
                    log.append(List.of(new LogEntry(index, 1, LogEntry.Kind.BATCH, batch.bytes())));
                }
            }
            for (Segment stray : SegmentCatalog.list(other, ChainHead.EMPTY)) {
                if (stray.firstIndex() > 1) assertIsSetAside(stray, Files.readAllBytes(stray.file(other)));
            }
        }
    }

    private static void assertIsSetAside(Segment stray, byte[] bytes) throws IOException {
        var disk = new MemoryDisk(new SplittableRandom(1));
        List<LogEntry> ours = history(Long.MAX_VALUE, "");
        Path folder = disk.path("/log");
        Swap.write(folder, ours);
        Swap.write(disk.path("/peer"), ours);
        try (var file = Disk.openForWriting(stray.file(folder))) {
            Disk.write(file, 0, bytes);
        }

        try (var log = SegmentLog.openUnwatched(folder, OPTIONS);
                var peer = SegmentLog.openUnwatched(disk.path("/peer"), OPTIONS)) {
            for (long entry = 1; entry <= ENTRIES; entry++) log.repair().scrub(entry, _ -> {});
            for (long segment : log.repair().damagedSegments())
                log.repair().repair(segment, (from, to, anchor) -> peer.repair().entriesFor(from, to, anchor, 500));

            assertThat(Files.exists(stray.file(folder))).as("%s", stray).isFalse();
            for (LogEntry entry : ours) {
                assertThat(log.entry(entry.index())).isEqualTo(entry);
                assertThat(log.event(entry.index()).event().data().asText()).isEqualTo("ours");
            }
        }
        assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems()).isEmpty();
    }

    private static LogRepair.Outcome repair(SegmentLog log, SegmentLog peer) {
        return log.repair().repair(1, (first, last, anchor) -> peer.repair().entriesFor(first, last, anchor, 500));
    }

    /** One event an entry. From {@code forkIndex} on, the events say {@code word} instead of "ours". */
    private static List<LogEntry> history(long forkIndex, String word) {
        List<LogEntry> entries = new ArrayList<>();
        ChainHead head = ChainHead.EMPTY;
        for (long index = 1; index <= ENTRIES; index++) {
            Event event = Event.of("Sold").withData(index < forkIndex ? "ours" : word);
            Batch batch = Batch.seal(head, 1, index, List.of(EncodedAppend.of("key", List.of(event))));
            entries.add(new LogEntry(index, 1, LogEntry.Kind.BATCH, batch.bytes()));
            head = batch.head();
        }
        return entries;
    }

    private static final class Swap {
        private final List<LogEntry> ours = history(Long.MAX_VALUE, "");
        private final SplittableRandom random;
        private final MemoryDisk disk;
        private final Path folder;
        private final Path other;

        Swap(long seed) {
            random = new SplittableRandom(seed);
            disk = new MemoryDisk(random.split());
            folder = disk.path("/log");
            other = disk.path("/other");
        }

        void run() throws IOException {
            // Equal sizes give every file the same name and offsets. Otherwise only the first has a namesake.
            String word =
                    List.of("fake", "fake", "fake", "f", "fake".repeat(30)).get(random.nextInt(5));
            write(other, history(1 + random.nextInt(word.length() == 4 ? ENTRIES / 2 : 3), word));
            write(folder, ours);
            boolean running = random.nextBoolean();
            boolean segmentDigestsGone = random.nextInt(4) == 0;
            if (segmentDigestsGone && random.nextBoolean()) Files.delete(folder.resolve("seals"));
            else if (segmentDigestsGone) copy("seals");

            boolean swapped = !running && swapSome(false);
            try (var peer = opened(disk.path("/peer"), ours);
                    var log = SegmentLog.openUnwatched(folder, OPTIONS.withOpenFiles(2 + random.nextInt(40)))) {
                if (running) {
                    if (random.nextBoolean())
                        assertThat(refusedReads(log, true)).isZero();
                    swapped = swapSome(true);
                }
                if (random.nextBoolean()) refusedReads(log, !segmentDigestsGone);
                if (!segmentDigestsGone) assertNothingForeignIsPassedOn(log);
                heal(log, peer);

                if (log.repair().brokenAtIndex() != 0) {
                    assertThat(segmentDigestsGone)
                            .as("only without seals is it left to the voters")
                            .isTrue();
                    refusedReads(log, false);
                    return;
                }
                assertThat(refusedReads(log, true)).isZero();
                assertThat(log.repair().damagedSegments()).isEmpty();
                if (swapped) assertThat(disk.filesIn(folder.resolve("damaged"))).isNotEmpty();
            }
            assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems()).isEmpty();
        }

        /** A stopped node's last segment is not swapped: only comparing chains with other nodes can show that. */
        private boolean swapSome(boolean running) throws IOException {
            List<Segment> segments = SegmentCatalog.list(folder, ChainHead.EMPTY);
            int candidates = segments.size() - (running ? 0 : 1);
            int from = random.nextBoolean() ? 0 : random.nextInt(candidates);
            boolean swapped = false;
            for (Segment segment : segments.subList(from, random.nextInt(from, candidates) + 1)) {
                if (!Files.exists(segment.file(other))) continue;
                swapped |= copy(String.valueOf(segment.file(other).getFileName()));
                if (!Files.exists(segment.offsetIndex(folder))) continue;
                switch (random.nextInt(3)) {
                    case 0 -> copy(String.valueOf(segment.offsetIndex(other).getFileName()));
                    case 1 -> Files.delete(segment.offsetIndex(folder));
                    default -> {}
                }
            }
            return swapped;
        }

        /** Into the open file, as {@code cp} does, or as a new one, as {@code mv} does. Returns whether they differ. */
        private boolean copy(String name) throws IOException {
            byte[] theirs = Files.readAllBytes(other.resolve(name));
            boolean differs = !Arrays.equals(theirs, Files.readAllBytes(folder.resolve(name)));
            if (random.nextBoolean()) {
                Files.delete(folder.resolve(name));
                Disk.openForWriting(folder.resolve(name)).close();
            }
            disk.tamper(folder.resolve(name), _ -> theirs);
            return differs;
        }

        private void heal(SegmentLog log, SegmentLog peer) {
            for (int round = 0; round < 2; round++) {
                for (long index = 1; index <= ENTRIES; )
                    index = log.repair().scrub(index, _ -> {}).lastIndex() + 1;
                for (long segment : log.repair().damagedSegments())
                    log.repair().repair(segment, (a, b, anchor) -> peer.repair().entriesFor(a, b, anchor, 500));
            }
        }

        private void assertNothingForeignIsPassedOn(SegmentLog log) {
            long first = 1L + random.nextInt(ENTRIES);
            for (LogEntry entry : log.repair().entriesFor(first, ENTRIES, log.fingerprintAt(ENTRIES), 1 << 20))
                assertThat(entry).isEqualTo(ours.get((int) entry.index() - 1));
        }

        /** Every read must be right or refused. */
        private long refusedReads(SegmentLog log, boolean asRaftToo) {
            BatchCursor cursor = log.batchesAfter(ChainHead.EMPTY);
            long refused = 0;
            for (int i = 0; i < ENTRIES && refused == 0; i++)
                refused += refused(
                        () -> Objects.requireNonNull(cursor.next()).hash(),
                        batch(i + 1).hash());
            return refused
                    + LongStream.rangeClosed(1, ENTRIES)
                            .map(at -> refused(() -> log.event(at), batch(at).event(at))
                                    + refused(
                                            () -> log.batchAt(at).hash(),
                                            batch(at).hash())
                                    + (asRaftToo ? refused(() -> log.entry(at), ours.get((int) at - 1)) : 0))
                            .sum();
        }

        private Batch batch(long position) {
            return Batch.parseChecksummed(ours.get((int) position - 1).payload());
        }

        private static int refused(Supplier<Object> read, Object expected) {
            return ExpectedLog.rightOrDamaged(expected, read);
        }

        private static void write(Path directory, List<LogEntry> entries) {
            opened(directory, entries).close();
        }

        private static SegmentLog opened(Path directory, List<LogEntry> entries) {
            var log = SegmentLog.openUnwatched(directory, OPTIONS);
            log.append(entries);
            return log;
        }
    }
}
