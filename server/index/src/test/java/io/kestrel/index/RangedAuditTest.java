package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.index.rocks.FileRecord;
import io.kestrel.index.tags.Boundary;
import io.kestrel.index.tags.RunWriter;
import io.kestrel.index.tags.Span;
import io.kestrel.index.tags.StoredSummaries;
import io.kestrel.index.tags.TagAudit;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Event;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wherever an audit is cut, its parts together see all that one pass does. */
class RangedAuditTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withMemoryBytes(64 << 20);
    private static final int SEATS = 4_000;

    private final History history = new History(ChainHead.EMPTY);

    @TempDir
    Path folder;

    @Test
    void eachEntryIsInExactlyOneRangeWhereverTheCutIs() {
        try (var index = flushing()) {
            for (int n = 0; n < 40; n++) index.add(history.append("key" + n, Event.of("Sold", "show", "seat:" + n)));
        }
        try (var index = open()) {
            List<byte[]> keys = new ArrayList<>();
            ContentScan inOnePass = Objects.requireNonNull(index.scanContents());
            inOnePass.showNamesTo(keys::add);
            while (!inOnePass.isOver()) inOnePass.step();
            assertThat(keys).hasSizeGreaterThan(85);

            for (byte[] key : keys) {
                for (byte[] cut : List.of(key, Arrays.copyOf(key, key.length + 1))) {
                    ContentScan inRanges = Objects.requireNonNull(index.scanContents());
                    List<byte[]> seen = new ArrayList<>();
                    inRanges.showNamesTo(seen::add);
                    inRanges.add(inRanges.readRange(new byte[0], cut, false, _ -> {}));
                    inRanges.add(inRanges.readRange(cut, null, false, _ -> {}));

                    assertThat(seen).containsExactlyElementsOf(keys);
                    assertThat(inRanges.place()).isEqualTo(inOnePass.place());
                }
            }
        }
    }

    @Test
    void aFlushBetweenTwoRangesGivesNoVerdict() {
        try (var index = EventIndex.open(folder, OPTIONS.withFlushAge(Duration.ofNanos(1)), () -> Long.MAX_VALUE)) {
            index.add(history.append("first", Event.of("Sold", "seat:1")));
            while (index.flushedThrough() < 1) LockSupport.parkNanos(1_000_000);
            ContentScan scan = Objects.requireNonNull(index.scanContents());
            byte[] cut = Name.tag("seat:2").bytes;
            scan.add(scan.readRange(new byte[0], cut, false, _ -> {}));
            index.add(history.append("second", Event.of("Sold", "seat:3")));
            while (index.flushedThrough() < 2) LockSupport.parkNanos(1_000_000);

            assertThatThrownBy(() -> scan.add(scan.readRange(cut, null, false, _ -> {})))
                    .isInstanceOf(UncheckedIOException.class);
            assertThat(index.damage()).isNull();
        }
    }

    @Test
    void partsOfTheLogAddUpToItsDigestThoughItIsSavedAfterEach() {
        var codes = new TypeCodes();
        var whole = new LogDigest();
        for (int n = 0; n < 12; n++) {
            List<Event> events = IntStream.range(100 * n, 100 * n + 150)
                    .mapToObj(type -> Event.of("Type" + type, "show"))
                    .toList();
            events.forEach(event -> assign(codes, event.type()));
            whole.add(history.commit(
                    Map.of("key" + n, events),
                    List.of(
                            new ControlRecord.RuleAdded(Rule.onTag("rule" + n % 5, "tag", n + 1, "Sold")),
                            new ControlRecord.RuleRemoved("rule" + (n + 2) % 5))));
        }
        assertThat(codes.isFull()).isTrue();

        for (int batches = 1; batches <= 12; batches++)
            assertThat(inPartsOf(batches, codes)).isEqualTo(whole.value());
    }

    @Test
    void codesThatTheLogDoesNotGiveAreFound() {
        history.append("first", Event.of("Held", "seat"));
        history.append("second", Event.of("Sold", "seat"));

        for (List<String> types : List.of(List.of("Sold", "Held"), List.of("Held"), List.of("Held", "X", "Sold"))) {
            var codes = new TypeCodes();
            types.forEach(type -> assign(codes, type));
            for (int batches : List.of(1, 2))
                assertThatThrownBy(() -> inPartsOf(batches, codes)).isInstanceOf(DamagedIndexException.class);
        }
    }

    private static void assign(TypeCodes codes, String type) {
        Name name = Name.type(type);
        codes.assign(name.bytes, 0, name.bytes.length, name.hash);
    }

    private long inPartsOf(int batches, TypeCodes claimed) {
        var digest = new LogDigest();
        ChainHead end = ChainHead.EMPTY;
        for (int first = 0; first < history.batches.size(); first += batches) {
            var part = new LogDigest.Part(end, claimed);
            history.batches.stream().skip(first).limit(batches).forEach(part::add);
            digest.add(part, this::batchAfter);
            digest = LogDigest.decode(Objects.requireNonNull(digest.encode()));
            end = part.end();
        }
        return digest.value();
    }

    private Batch batchAfter(ChainHead head) {
        return history.batches.stream().filter(head::accepts).findFirst().orElseThrow();
    }

    @Test
    void aWrongSummaryIsFoundOnEitherSideOfEachCut() throws IOException {
        List<byte[]> names =
                IntStream.range(0, SEATS).mapToObj(n -> Name.tag(seat(n)).bytes).toList();
        try (var index = flushing()) {
            index.add(history.append(
                    "all",
                    IntStream.range(0, SEATS)
                            .mapToObj(n -> Event.of("Sold", seat(n)))
                            .toArray(Event[]::new)));
        }
        miscount(new byte[0], 1);
        List<byte[]> cuts = auditTagsInRanges();
        assertThat(cuts).hasSizeGreaterThan(1);

        List<byte[]> victims = new ArrayList<>(List.of(names.getFirst(), names.getLast(), Name.type("Sold").bytes));
        for (byte[] cut : cuts) {
            int earlier = (int) names.stream()
                    .filter(name -> Arrays.compareUnsigned(name, cut) < 0)
                    .count();
            victims.addAll(names.subList(earlier - 1, earlier + 1));
        }
        for (byte[] victim : victims) {
            for (int times : List.of(0, 2)) {
                miscount(victim, times);
                assertThatThrownBy(this::auditTagsInRanges).isInstanceOf(DamagedIndexException.class);
            }
        }
    }

    /** Returns the cuts. */
    private List<byte[]> auditTagsInRanges() {
        try (var index = open();
                TagAudit.Ranges ranges = index.summaries().auditInRanges()) {
            List<byte[]> cuts = List.copyOf(ranges.cuts(1));
            for (int part = 0; part <= cuts.size(); part++) {
                byte[] from = part == 0 ? TagAudit.first() : cuts.get(part - 1);
                try (TagAudit audit = ranges.audit(from, part == cuts.size() ? null : cuts.get(part))) {
                    while (!audit.isOver()) audit.step();
                }
            }
            return cuts;
        }
    }

    /** Puts one run with right checksums in place of all, which has that name's summary so many times. */
    private void miscount(byte[] victim, int times) throws IOException {
        try (var runs = Files.newDirectoryStream(folder, "*.tags")) {
            for (Path run : runs) Files.delete(run);
        }
        try (var index = open()) {
            var files = new IndexFiles(index.database(), OPTIONS);
            var span = new Span(
                    Boundary.of(new IndexCheckpoint(ChainHead.EMPTY, 0, 0)),
                    Boundary.of(Objects.requireNonNull(files.checkpoint())));
            try (var stored = new StoredSummaries(files, index.flushedThrough());
                    var writer = new RunWriter(folder, span, true, new Miscounted(stored, victim, times))) {
                writer.copy(Integer.MAX_VALUE);
                writer.finish();
            }
        }
        FileRecord.ofAllIn(folder);
    }

    private EventIndex flushing() {
        return EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE);
    }

    private EventIndex open() {
        return EventIndex.openWithoutFlushing(folder, OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    }

    private static String seat(int number) {
        return "seat:%05d-%s".formatted(number, "x".repeat(200));
    }
}
