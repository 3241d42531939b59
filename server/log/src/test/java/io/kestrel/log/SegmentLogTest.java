package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.disks.Noise;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.repair.RecoveryResult;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentLogTest {
    private static final LogOptions OPTIONS = LogOptions.tiny().startingAfter(30_000_000_000L);

    private final SplittableRandom random = new SplittableRandom(1);
    private final ExpectedLog expected = new ExpectedLog(OPTIONS.origin(), random);

    @TempDir
    Path directory;

    @Test
    void holdsWhatWasAppendedAcrossTruncationsAndRestarts() {
        for (int restart = 0; restart < 5; restart++) {
            try (var log = SegmentLog.open(directory, OPTIONS)) {
                assertThat(log.recovery()).isEqualTo(new RecoveryResult(0, 0));
                expected.assertHeldBy(log);
                for (int i = 0; i < 10; i++) log.append(expected.grow(1 + random.nextInt(12)));
                long keep = expected.lastIndex() - random.nextInt(30);
                log.truncateAfter(keep);
                expected.truncateAfter(keep);
                log.append(expected.grow(restart));
                expected.assertHeldBy(log);
                assertThat(log.repair().rebuiltOffsetIndexes()).isZero();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anActiveSegmentThatIsDeletedIsPutBackBeforeTheNextAppendReturns(boolean aCopyTakesItsPlace)
            throws IOException {
        var options = OPTIONS.withSegmentBytes(1 << 20);
        try (var log = SegmentLog.open(directory, options)) {
            log.append(expected.grow(3));
            try (var segments = Files.newDirectoryStream(directory, "*.log")) {
                Path segment = segments.iterator().next();
                byte[] copy = Files.readAllBytes(segment);
                Files.delete(segment);
                if (aCopyTakesItsPlace) Files.write(segment, copy);
            }
            log.append(expected.grow(2));
            log.append(expected.grow(1));
        }
        try (var log = SegmentLog.open(directory, options)) {
            assertThat(log.lastIndex()).isEqualTo(6);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
            for (long index = 1; index <= 6; index++)
                assertThat(log.provenEntry(index).index()).isEqualTo(index);
        }
    }

    @Test
    void readsBeyondEitherEndAreRefused() {
        try (var log = SegmentLog.open(directory, OPTIONS)) {
            log.append(expected.grow(20));
            assertThatThrownBy(() -> log.entry(21)).isInstanceOf(NoSuchElementException.class);
            assertThatThrownBy(() -> log.event(log.head().position() + 1)).isInstanceOf(NoSuchElementException.class);
            assertThatThrownBy(() -> log.event(OPTIONS.origin().position())).isInstanceOf(NoSuchElementException.class);
        }
    }

    @Test
    void anEntryMayBeFarLargerThanASegment() {
        Event large = Event.of("Large").withData(Data.wrap(Noise.bytes(0, 1 << 20)));
        var append = EncodedAppend.of("key", Collections.nCopies(64, large));
        Batch batch = Batch.seal(OPTIONS.origin(), 1, 5, List.of(append));
        try (var log = SegmentLog.open(directory, OPTIONS)) {
            log.append(List.of(
                    new LogEntry(1, 1, LogEntry.Kind.BATCH, batch.bytes()),
                    new LogEntry(2, 1, LogEntry.Kind.NO_OP, new byte[0])));
        }
        try (var log = SegmentLog.open(directory, OPTIONS)) {
            assertThat(log.event(batch.lastPosition()).event()).isEqualTo(large);
            assertThat(log.batchAt(batch.firstPosition()).hash()).isEqualTo(batch.hash());
        }
    }

    /** A start decompresses and hashes all of the last segment. */
    @Test
    void aSegmentEndsByItsPlainSizeTooAlsoAcrossRestarts() {
        var options = OPTIONS.withSegmentBytes(8 << 20);
        var append = EncodedAppend.of(
                "key", Collections.nCopies(8, Event.of("Blank").withData(Data.wrap(new byte[1 << 20]))));
        for (int restart = 0; restart < 4; restart++) {
            try (var log = SegmentLog.open(directory, options)) {
                List<LogEntry> entries = new ArrayList<>();
                for (ChainHead head = log.head(); entries.size() < 5; ) {
                    Batch batch = Batch.seal(head, 1, 5, List.of(append));
                    entries.add(
                            new LogEntry(log.lastIndex() + entries.size() + 1, 1, LogEntry.Kind.BATCH, batch.bytes()));
                    head = batch.head();
                }
                log.append(entries);
            }
        }

        try (var log = SegmentLog.open(directory, options)) {
            assertThat(LongStream.of(1, 9, 17)
                            .map(index -> log.repair().scrub(index, _ -> {}).lastIndex()))
                    .containsExactly(8L, 16L, 20L);
        }
    }

    @Test
    void readersSeeNoDamageWhileTheTailIsRewrittenAndFilesAreClosedUnderThem() {
        try (var log = SegmentLog.open(directory, OPTIONS.withOpenFiles(3));
                var threads = Executors.newCachedThreadPool()) {
            log.append(expected.grow(100));
            var done = new AtomicBoolean();
            var readers = IntStream.range(0, 3)
                    .mapToObj(i -> CompletableFuture.runAsync(() -> readUntil(done, log), threads))
                    .toList();
            try {
                for (int round = 0; round < 100; round++) {
                    log.append(expected.grow(20));
                    long keep = expected.lastIndex() - random.nextInt(20);
                    log.truncateAfter(keep);
                    expected.truncateAfter(keep);
                }
            } finally {
                done.set(true);
            }
            readers.forEach(CompletableFuture::join);
            assertThat(log.repair().damagedSegments()).isEmpty();
            expected.assertHeldBy(log);
        }
    }

    private static void readUntil(AtomicBoolean done, SegmentLog log) {
        var random = ThreadLocalRandom.current();
        while (!done.get()) {
            long index = log.lastIndex() - random.nextInt(random.nextBoolean() ? 5 : 100);
            long position = log.head().position() - random.nextInt(50);
            try {
                assertThat(log.entry(index).index()).isEqualTo(index);
                assertThat(log.event(position).position().value()).isEqualTo(position);
                assertThat(log.repair().scrub(index, bytes -> {}).damagedEntries())
                        .isZero();
            } catch (NoSuchElementException truncatedMeanwhile) {
                // What was asked for is no longer part of the log.
            }
        }
    }
}
