package io.kestrel.node.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.folder.ImportMark;
import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.disks.NativePowerCut;
import io.kestrel.disks.PowerCut;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.SortedFile;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Position;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

@SuppressWarnings("NullAway.Init")
class ImporterTest {
    private static final ImportOptions OPTIONS = ImportOptions.tiny();
    private static final Importer.Settings SETTINGS =
            new Importer.Settings("the same files", OptionalLong.empty(), false, InstantSource.system());
    private static final int EVENTS_AT_ONCE = 50;

    @TempDir
    Path root;

    private final List<String> warnings = new ArrayList<>();
    private final ImportProgress progress = new ImportProgress() {
        @Override
        public void step(String doing, long done, long total) {}

        @Override
        public void warn(String text) {
            warnings.add(text);
        }
    };

    @Test
    void theHashDependsOnTheEventsAloneAndNotOnTheRunsThatBroughtThem() throws IOException {
        ChainHead atOnce = run(root.resolve("once"), events(1, 3000));

        Path folder = root.resolve("stepwise");
        var random = new SplittableRandom(1);
        for (int held = 0, end; held < 3000; held = end) {
            end = Math.min(3000, held + 2 * random.nextInt(1, 200));
            assertThat(run(folder, events(1 + random.nextInt(held + 1), end)).position())
                    .isEqualTo(end);
        }

        assertThat(check(folder)).isEqualTo(atOnce);
        assertThat(warnings).isEmpty();
    }

    @Test
    void followUpsAndTheirEndsGiveOneHashHoweverTheRunsCutThem() throws IOException {
        List<SourceLine> lines = new ArrayList<>();
        FollowUp expiry = FollowUp.after(Duration.ofSeconds(1), Event.of("Released"));
        for (SourceEvent event : events(1, 4000)) lines.add(event.key() == null ? event.followedBy(expiry) : event);
        // Enough to fill batches with no event.
        for (int position = 2; position < 4000; position += 2) lines.add(end(position));
        lines.addAll(events(4001, 4002));
        ChainHead atOnce = run(root.resolve("once"), lines);

        Path folder = root.resolve("stepwise");
        int taken = 10;
        for (int cut : List.of(4000, 4005, 5500, 5999, lines.size())) {
            run(folder, lines.subList(taken - 10, cut));
            taken = cut;
        }

        assertThat(check(folder)).isEqualTo(atOnce);
        assertThat(warnings).isEmpty();
        try (var open = ImportFolder.open(folder, OPTIONS, progress);
                var importer = new Importer(open, SETTINGS)) {
            assertThat(addAll(importer, events(4003, 4004))).isNull();
            assertThat(addAll(importer, List.of(end(4000)))).isNull();
            assertThat(addAll(importer, List.of(end(3998)))).contains("no pending follow-up");
        }
    }

    /** Records end batches early, and the index must never have one that a run could still replace. */
    @Test
    @Tag("slow")
    void recordsSurviveAPowerCutAtAnyMoment() throws IOException {
        List<SourceLine> lines = new ArrayList<>();
        for (int position = 2; position <= 8; position += 2) {
            lines.addAll(events(position - 1, position));
            var answer = new AppendResult.Declined(new AppendResult.Abandoned(), Position.of(position), false);
            for (int number = 1; number <= 2; number++)
                lines.add(new SourceRecord(
                        new ControlRecord.KeyClosed(position + "." + number, answer),
                        OptionalLong.of(position),
                        OptionalLong.of(number),
                        SourceLine.Next.UNSAID,
                        false));
        }
        ChainHead whole = run(root.resolve("whole"), lines);
        List<SourceLine> gained = lines.subList(2, lines.size());
        var random = new SplittableRandom(1);

        int operations = 0;
        for (boolean cut = true; cut; operations++) {
            Path folder = root.resolve("cut-" + operations);
            run(folder, lines.subList(0, 3));
            cut = runUntilPowerCut(folder, gained, operations, random);

            assertThat(run(folder, gained)).isEqualTo(whole);
            assertThat(check(folder)).isEqualTo(whole);
            assertThat(warnings).noneMatch(warning -> warning.contains("does not end on a batch"));
        }
    }

    /** The source says nothing of what follows a line, as that of another store. */
    @Test
    @Tag("slow")
    void aSourceThatBeginsAfterTheLastEventIsRefusedOnlyIfACutLeftRecordsOut() throws IOException {
        List<SourceLine> lines = new ArrayList<>(events(1, 2));
        var answer = new AppendResult.Declined(new AppendResult.Abandoned(), Position.of(2), false);
        for (int number = 1; number <= 150; number++)
            lines.add(new SourceRecord(
                    new ControlRecord.KeyClosed(number + "k".repeat(1000), answer),
                    OptionalLong.empty(),
                    OptionalLong.empty(),
                    SourceLine.Next.UNSAID,
                    false));
        lines.addAll(events(3, 4));
        List<SourceLine> later = List.copyOf(events(3, 6));
        run(root.resolve("whole"), lines);
        ChainHead whole = run(root.resolve("whole"), later);
        var random = new SplittableRandom(1);

        List<Long> keysWhenRefused = new ArrayList<>();
        List<Long> keysWhenTaken = new ArrayList<>();
        int operations = 0;
        for (boolean cut = true; cut; operations++) {
            Path path = root.resolve("cut-" + operations);
            cut = runUntilPowerCut(path, lines, operations, random);
            try (var folder = ImportFolder.open(path, OPTIONS, progress);
                    var importer = new Importer(folder, SETTINGS)) {
                if (folder.head().position() != 2) continue;
                long keys = importer.totals().closedKeys();
                if (addAll(importer, later) instanceof String refusal) {
                    assertThat(refusal).contains("a record is missing after position 2");
                    keysWhenRefused.add(keys);
                } else keysWhenTaken.add(keys);
            }
            assertThat(run(
                            path,
                            Stream.concat(lines.stream(), events(5, 6).stream()).toList()))
                    .isEqualTo(whole);
        }
        assertThat(keysWhenTaken).containsOnly(150L);
        assertThat(keysWhenRefused).isNotEmpty().doesNotContain(150L);
    }

    /** Such an end does not say where it lies, so it is taken before the source's first event shows where that begins. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceThatBeginsWithTheEndOfAFollowUpIsTakenAfterARunThatFailedThere(boolean wasABadLine) throws IOException {
        FollowUp expiry = FollowUp.after(Duration.ofSeconds(1), Event.of("Released"));
        List<SourceLine> first =
                List.of(events(1, 1).getFirst(), events(2, 2).getFirst().followedBy(expiry));
        Path path = root.resolve("n1");
        if (wasABadLine) run(path, first);
        try (var folder = ImportFolder.open(path, OPTIONS, progress);
                var importer = new Importer(folder, SETTINGS)) {
            if (wasABadLine) {
                assertThat(addAll(importer, List.of(end(99)))).contains("no pending follow-up");
            } else {
                assertThat(addAll(importer, first)).isNull();
                assertThat(addAll(importer, List.of(new SourceLine.NothingNew(2, SourceLine.Next.RECORD))))
                        .isNull();
            }
            importer.save();
        }

        List<SourceLine> rest = new ArrayList<>(wasABadLine ? List.of() : List.of(end(2)));
        rest.addAll(events(3, 4));
        assertThat(run(path, rest).position()).isEqualTo(4);
    }

    private static SourceLine end(long position) {
        return new SourceLine.FollowUpEnd(
                position, ControlRecord.FollowUpEnded.Outcome.DROPPED, "", SourceLine.Next.UNSAID);
    }

    /** Each run loses its power one file operation later than the last, until one gets through. */
    @Test
    @Tag("slow")
    void aPowerCutAtAnyMomentKeepsWhatWasReportedAndTheNextRunCompletesIt() throws IOException {
        ChainHead first = run(root.resolve("whole"), events(1, 400));
        ChainHead whole = run(root.resolve("whole"), events(401, 1000));
        var random = new SplittableRandom(1);
        for (boolean earlierRun : List.of(false, true)) {
            int operations = 0;
            for (boolean cut = true; cut; operations++) {
                Path folder = root.resolve(earlierRun + "-" + operations);
                if (earlierRun) run(folder, events(1, 400));
                // The second source no longer has what the first run took.
                List<SourceEvent> source = earlierRun ? events(401, 1000) : events(1, 400);
                ChainHead end = earlierRun ? whole : first;

                cut = runUntilPowerCut(folder, source, operations, random);

                if (new ImportMark(folder).exists() && isStartable(folder))
                    assertThat(check(folder)).isIn(first, end);
                assertThat(run(folder, source))
                        .as("after a cut at operation %d", operations)
                        .isEqualTo(end);
                warnings.clear();
                assertThat(check(folder)).isEqualTo(end);
                assertThat(warnings).isEmpty();
            }
            assertThat(operations).isGreaterThan(20);
        }
    }

    /** Wherever the damage is, and so also in a block that the run itself never needs. */
    @Test
    @Tag("slow")
    void aRunThatResumesAnUnfinishedOneLeavesNoDamageInTheIndex() throws IOException {
        for (int tenth = 0; tenth < 10; tenth++) {
            Path folder = root.resolve("data-" + tenth);
            ChainHead end = run(folder, events(1, 1000));
            try (var unfinished = ImportFolder.open(folder, OPTIONS, progress)) {
                unfinished.begin();
            }
            Path table = largestTableIn(folder);
            byte[] bytes = Files.readAllBytes(table);
            bytes[bytes.length * tenth / 10] ^= 1;
            Files.write(table, bytes);

            assertThat(run(folder, events(1, 1000))).isEqualTo(end);

            warnings.clear();
            assertThat(check(folder)).isEqualTo(end);
            assertThat(warnings).isEmpty();
        }
    }

    @Test
    void afterARunThatWasKilledBeforeItWroteAnotherSourceMustOverlap() throws IOException {
        Path path = root.resolve("data");
        run(path, events(1, 100));
        try (var folder = ImportFolder.open(path, OPTIONS, progress);
                var killed = new Importer(
                        folder, new Importer.Settings("others", OptionalLong.empty(), false, InstantSource.system()))) {
            assertThat(killed.added()).isZero();
        }

        try (var folder = ImportFolder.open(path, OPTIONS, progress);
                var importer = new Importer(folder, SETTINGS)) {
            assertThat(addAll(importer, events(101, 200))).contains("a record is missing after position 100");
            importer.save();
        }
        try (var folder = ImportFolder.open(path, OPTIONS, progress);
                var empty = new Importer(folder, SETTINGS)) {
            assertThatThrownBy(() -> empty.finish(new StatedEnd(OptionalLong.of(100), true, null)))
                    .hasMessageContaining("records may follow");
        }

        assertThat(run(path, events(99, 200)).position()).isEqualTo(200);
    }

    @Test
    void aFullDiskEndsTheRunAndTheNextCarriesOn() throws IOException {
        var full = new AtomicBoolean();
        var writes = new AtomicInteger();
        var health = new DiskHealth() {
            @Override
            public boolean isFull() {
                return full.get();
            }

            @Override
            public void beforeWritingBytes(boolean growsTheFile) throws IOException {
                if (growsTheFile && writes.incrementAndGet() == 15) full.set(true);
                if (growsTheFile && full.get()) throw new IOException("No space left on device");
            }
        };
        Path folder = root.resolve("data");
        Path faulty = new FaultyDisk(root.resolve("undo"), health, _ -> false).wrap(folder);

        assertThatThrownBy(() -> run(faulty, events(1, 6000))).hasMessageContaining("disk is full");

        assertThat(isStartable(folder)).isFalse();
        assertThat(run(folder, events(1, 6000))).isEqualTo(run(root.resolve("other"), events(1, 6000)));
    }

    @Test
    void aKeyIsFoundAgainWhereverItsFirstUseLies() throws IOException {
        // In the index's files, in its memory, in the short batch, and among the events just before.
        for (int firstUse : List.of(1, 1501, 1999, 2001, 2501, 3901, 3999)) {
            Path path = root.resolve("key-" + firstUse);
            run(path, events(1, 2000));
            List<SourceEvent> source = new ArrayList<>(events(2001, 4000));
            source.add(SourceEvent.of(4001, 4001, "order-" + firstUse, 1, Event.of("Again")));

            try (var folder = ImportFolder.open(path, OPTIONS, progress);
                    var importer = new Importer(folder, SETTINGS)) {
                assertThat(addAll(importer, source)).contains("already used at position " + firstUse + ".");
                importer.save();
                assertThat(folder.head().position()).isEqualTo(4000);
            }
            assertThat(isStartable(path)).isFalse();
        }
    }

    @Test
    void aCopyStartsOnlyOnceItHasBeenChecked() throws IOException {
        Path original = root.resolve("original");
        ChainHead head = run(original, events(1, 1000));
        Path copy = copyOf(original);

        assertThat(isStartable(original)).isTrue();
        assertThatThrownBy(new ImportMark(copy)::requireStartable).hasMessageContaining("--check");
        assertThat(check(copy)).isEqualTo(head);
        assertThat(isStartable(copy)).isTrue();
        assertThat(warnings).isEmpty();
    }

    @Test
    void aCopyThatHasPassedItsCheckSurvivesAPowerCut() throws IOException {
        Path original = root.resolve("original");
        ChainHead head = run(original, events(1, 3000));
        Path undo = root.resolve("undo");
        Path copy = root.resolve("copy");
        Path unsynced = new FaultyDisk(undo, new DiskHealth() {}, _ -> false).wrap(copy);
        try (Stream<Path> files = Files.walk(original)) {
            for (Path file : files.toList()) {
                Path target = unsynced.resolve(original.relativize(file).toString());
                if (Files.isDirectory(file)) Files.createDirectory(target);
                else Files.write(target, Files.readAllBytes(file));
            }
        }

        check(unsynced);
        PowerCut.apply(undo, PowerCut.Survivors.NONE, new SplittableRandom(1));

        assertThat(isStartable(copy)).isTrue();
        assertThat(check(copy)).isEqualTo(head);
        assertThat(warnings).isEmpty();
    }

    @Test
    void aCopiedIndexWithAWrongEntryUnderRightChecksumsIsMadeAgain() throws IOException, RocksDBException {
        Path original = root.resolve("original");
        run(original, events(1, 1000));
        try (var index = openIndex(original)) {
            put(index, Name.key("order-1").bytes, new byte[] {3, 1});
        }

        requireMadeAgain(copyOf(original), "postings, keys or rules");
    }

    /** Such an index agrees with itself, so only a digest that is computed anew from the log can tell. */
    @Test
    void aCopiedIndexWhoseDigestHasTheSameFaultIsMadeAgain() throws IOException, RocksDBException {
        Path original = root.resolve("original");
        run(original, events(1, 1000));
        try (var index = openIndex(original)) {
            byte[] name = Name.key("order-1").bytes;
            long key = ContentDigest.ofBytes(name);
            long digest = index.view().end().digest().orElseThrow()
                    - ContentDigest.ofKey(key, 1, 2)
                    + ContentDigest.ofKey(key, 3, 4);
            put(index, name, new byte[] {3, 1});
            put(index, ContentDigest.key(), ContentDigest.encode(index.head(), digest));
        }

        requireMadeAgain(copyOf(original), "digest is not that of the log");
    }

    @Test
    void aCopyThatLacksASegmentOrHasADamagedOneFailsItsCheck() throws IOException {
        Path original = root.resolve("original");
        run(original, events(1, 3000));
        Path lacking = copyOf(original);
        Files.delete(secondSegmentOf(lacking));
        Path damaged = copyOf(original);
        byte[] bytes = Files.readAllBytes(secondSegmentOf(damaged));
        bytes[bytes.length / 2] ^= 1;
        Files.write(secondSegmentOf(damaged), bytes);

        for (Path copy : List.of(lacking, damaged)) {
            assertThatThrownBy(() -> check(copy)).isInstanceOfAny(ImportException.class, DamagedLogException.class);
            assertThat(isStartable(copy)).isFalse();
        }
    }

    private void requireMadeAgain(Path copy, String reason) throws IOException {
        check(copy);
        assertThat(warnings).singleElement().asString().contains(reason);
        try (var index = openIndex(copy)) {
            assertThat(index.view().lookUp("order-1")).isEqualTo(new KeyRange(1, 2));
        }
    }

    private boolean runUntilPowerCut(
            Path folder, List<? extends SourceLine> source, int operations, SplittableRandom random)
            throws IOException {
        var left = new AtomicInteger(operations);
        var health = new DiskHealth() {
            @Override
            public void beforeWrite(boolean needsSpace) throws IOException {
                beforeSync();
            }

            @Override
            public void beforeSync() throws IOException {
                if (left.getAndDecrement() <= 0) throw new IOException("the power is off");
            }
        };
        Path undo = root.resolve("undo-" + folder.getFileName());
        Instant start = Instant.now();
        try {
            run(new FaultyDisk(undo, health, file -> file.startsWith(folder.resolve("index"))).wrap(folder), source);
        } catch (IOException | UncheckedIOException | StartupException | ImportException | DamagedIndexException e) {
            assertThat(left.get())
                    .as("the only reason to fail is the cut, but: %s", e)
                    .isNegative();
        }
        PowerCut.apply(undo, PowerCut.Survivors.values()[operations % 3], random);
        if (left.get() < 0) NativePowerCut.apply(folder.resolve("index"), start, random);
        return left.get() < 0;
    }

    /** Appends of two events, about 180 to a batch. */
    private static List<SourceEvent> events(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(at -> SourceEvent.of(
                        at,
                        at,
                        at % 2 == 1 ? "order-" + at : null,
                        1 + at % 2,
                        Event.of("SeatSold", "seat:" + at, "fan:" + at % 7).withData("x".repeat(300))))
                .toList();
    }

    private ChainHead run(Path path, List<? extends SourceLine> source) throws IOException {
        try (var folder = ImportFolder.open(path, OPTIONS, progress);
                var importer = new Importer(folder, SETTINGS)) {
            assertThat(addAll(importer, source)).isNull();
            importer.finish(StatedEnd.NONE);
            return folder.head();
        }
    }

    /** As in a real run, each piece's keys are looked up before the piece ahead of it has been taken. */
    private static @Nullable String addAll(Importer importer, List<? extends SourceLine> source) {
        Importer.KeyLookUps next = importer.newLookUps();
        for (int from = 0; from < source.size(); from += EVENTS_AT_ONCE) {
            List<? extends SourceLine> piece = source.subList(from, Math.min(source.size(), from + EVENTS_AT_ONCE));
            Importer.KeyLookUps lookUps = next;
            lookUps.make(piece);
            next = importer.newLookUps();
            if (importer.add(piece, lookUps) instanceof Importer.Rejection rejection)
                return rejection.reason().getMessage();
        }
        return null;
    }

    private ChainHead check(Path path) throws IOException {
        try (var folder = ImportFolder.open(path, OPTIONS, progress)) {
            assertThat(folder.isFinished()).isTrue();
            folder.check();
            return folder.head();
        }
    }

    private static boolean isStartable(Path folder) {
        try {
            new ImportMark(folder).requireStartable();
            return true;
        } catch (StartupException _) {
            return false;
        }
    }

    /** As an operator makes it. */
    private Path copyOf(Path folder) throws IOException {
        Path copy = Files.createTempDirectory(root, "copy").resolve("data");
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.toList())
                Files.copy(file, copy.resolve(folder.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
        }
        return copy;
    }

    private static Path secondSegmentOf(Path folder) throws IOException {
        return SegmentCatalog.list(folder.resolve("log"), ChainHead.EMPTY)
                .get(1)
                .file(folder.resolve("log"));
    }

    private static Path largestTableIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("index"))) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }

    private static EventIndex openIndex(Path folder) {
        return EventIndex.open(folder.resolve("index"), OPTIONS.index(), () -> 0);
    }

    private static void put(EventIndex index, byte[] key, byte[] value) throws RocksDBException {
        List<String> written = new ArrayList<>();
        try (SortedFile file = index.database().newFile("wrong-" + key.length + ".sst")) {
            file.put(key, value);
            file.finish(written);
        }
        index.database().ingest(written);
    }
}
