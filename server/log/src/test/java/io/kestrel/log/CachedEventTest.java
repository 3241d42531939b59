package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EventBlock;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.NonBlockingFile;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The reads that an event loop makes. They need real files, and may always say "not now", but never anything wrong. */
@ParameterizedClass(name = "format {0}")
@ValueSource(ints = {3, 4})
class CachedEventTest {
    @Parameter
    int format;

    private static final int EVENTS = 200;
    private static final LogOptions OPTIONS = LogOptions.tiny();

    @TempDir
    Path ours;

    @TempDir
    Path theirs;

    @BeforeEach
    void needsReadsThatDoNotWait() throws IOException {
        Path probe = Files.write(theirs.resolve("probe"), new byte[1]);
        try (NonBlockingFile file = NonBlockingFile.open(probe)) {
            assumeTrue(file != null && file.read(0, 1) != null, "this file system has no RWF_NOWAIT");
        }
        Files.delete(probe);
    }

    @Test
    void onceASegmentHasBeenReadItsEventsNeedNoWaiting() {
        try (var log = logOf(ours, "ours")) {
            assertThat(cached(log)).isEmpty();
            readAll(log);
            // All but the last of each segment, whose end is not known beforehand.
            assertThat(cached(log)).hasSizeGreaterThan(EVENTS * 9 / 10).containsOnly("ours");
        }
    }

    @Test
    void changedBytesAreNotServed() throws IOException {
        try (var log = logOf(ours, "ours")) {
            readAll(log);
            for (Segment segment : SegmentCatalog.list(ours, ChainHead.EMPTY)) {
                String bytes = Files.readString(segment.file(ours), StandardCharsets.ISO_8859_1);
                overwrite(segment.file(ours), bytes.replace("ours", "oops").getBytes(StandardCharsets.ISO_8859_1));
            }
            assertThat(cached(log)).isEmpty();
        }
    }

    @Test
    void norAreAnotherLogsFilesWithGoodChecksums() throws IOException {
        logOf(theirs, "fake").close();
        try (var log = logOf(ours, "ours")) {
            readAll(log);
            for (Segment segment : SegmentCatalog.list(ours, ChainHead.EMPTY)) {
                overwrite(segment.file(ours), Files.readAllBytes(segment.file(theirs)));
                if (Files.exists(segment.offsetIndex(theirs)))
                    overwrite(segment.offsetIndex(ours), Files.readAllBytes(segment.offsetIndex(theirs)));
            }
            assertThat(cached(log)).isEmpty();
        }
    }

    @Test
    void aTruncatedEventGivesWayToTheOneThatReplacesIt() {
        try (var log = logOf(ours, "ours")) {
            readAll(log);
            log.truncateAfter(0);
            append(log, "next");
            assertThat(cached(log)).doesNotContain("ours");
            readAll(log);
            assertThat(cached(log)).isNotEmpty().containsOnly("next");
        }
    }

    private SegmentLog logOf(Path folder, String word) {
        var log = SegmentLog.openUnwatched(folder, OPTIONS);
        append(log, word);
        return log;
    }

    private void append(SegmentLog log, String word) {
        for (long index = 1; index <= EVENTS; index++) {
            var append = EncodedAppend.of("key", List.of(Event.of("Sold").withData(word)));
            Batch batch = Batch.seal(log.head(), 1, index, List.of(append), List.of(), format);
            log.append(List.of(new LogEntry(index, 1, LogEntry.Kind.BATCH, batch.bytes())));
        }
    }

    private static void readAll(SegmentLog log) {
        for (long position = 1; position <= EVENTS; position++) log.event(position);
    }

    /** The data of each event that could be read without waiting. */
    private static List<String> cached(SegmentLog log) {
        List<String> words = new ArrayList<>();
        for (long position = 1; position <= EVENTS; position++) {
            if (log.cachedBlockAt(position) instanceof EventBlock block)
                words.add(block.event(position).event().data().asText());
        }
        return words;
    }

    /** In place, so that files that are open see it. */
    private static void overwrite(Path file, byte[] bytes) throws IOException {
        Files.write(file, bytes, StandardOpenOption.WRITE);
    }
}
