package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BatchTest;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Event;
import io.kestrel.model.StartupException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Mutates bytes behind their checksums, so that the decoders themselves meet the nonsense. */
class DecoderFuzzTest {
    private static final int[] AWKWARD = {0, 1, -1, 16, 127, 128, Integer.MAX_VALUE, Integer.MIN_VALUE};

    private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 0));

    @ParameterizedTest
    @CsvSource({"3, 1", "4, 1", "4, 700"})
    void aBatchDecodesOrIsCalledMalformed(int format, int keyRepeats) {
        int decoded = 0;
        int rounds = 100_000;
        for (int round = 0; round < rounds; round++) {
            List<Event> events = List.of(ExpectedLog.randomEvent(random), ExpectedLog.randomEvent(random));
            byte[] bytes = Batch.seal(
                            ChainHead.EMPTY,
                            1,
                            1,
                            List.of(EncodedAppend.of("key".repeat(keyRepeats), events)),
                            List.of(),
                            format)
                    .bytes();
            for (int left = 1 + random.nextInt(3); left > 0; left--) mutate(bytes, 0, bytes.length);
            try {
                Batch batch = Batch.parseChecksummed(
                        random.nextInt(10) == 0 ? Arrays.copyOf(bytes, random.nextInt(300)) : bytes);
                BatchTest.names(batch);
                for (int i = 0; i < batch.eventCount(); i++) batch.event(batch.firstPosition() + i);
                decoded++;
            } catch (MalformedBatchException expected) {
                // The one failure that is allowed.
            }
        }
        assertThat(decoded).isBetween(rounds / 10, rounds - rounds / 10);
    }

    @Test
    void aSegmentWithForgedHeadersOpensAndReadsOrSaysWhyNot() {
        for (int round = 0; round < 5000; round++) {
            var disk = new MemoryDisk(random);
            Path directory = disk.path("/log");
            try (var log = SegmentLog.openUnwatched(directory, LogOptions.tiny())) {
                log.append(new ExpectedLog(ChainHead.EMPTY, random).grow(15));
            }
            List<Path> segments = disk.filesIn(directory).stream()
                    .filter(file -> Segment.named(file).isPresent())
                    .toList();
            disk.tamper(segments.get(random.nextInt(segments.size())), this::forgeAHeader);
            try (var log = SegmentLog.openUnwatched(directory, LogOptions.tiny())) {
                for (int i = 1; i <= 15; i++) readEveryWay(log, i);
            } catch (StartupException unknownFormat) {
                assertThat(unknownFormat).hasMessageContaining("cannot read");
            }
        }
    }

    private static void readEveryWay(SegmentLog log, long n) {
        List<Runnable> reads = List.of(
                () -> log.entry(n),
                () -> log.termAt(n),
                () -> log.event(n),
                () -> log.batchAt(n),
                () -> log.repair().scrub(n, bytes -> {}));
        for (Runnable read : reads) {
            try {
                read.run();
            } catch (DamagedLogException | NoSuchElementException expected) {
                // The failures that are allowed.
            }
        }
    }

    private byte[] forgeAHeader(byte[] bytes) {
        int[] headers = IntStream.rangeClosed(0, bytes.length - RecordHeader.BYTES)
                .filter(at -> RecordHeader.decode(bytes, at, at) != null)
                .toArray();
        int at = headers[random.nextInt(headers.length)];
        mutate(bytes, at + Integer.BYTES, at + RecordHeader.BYTES);
        Bytes.putInt(bytes, at, Bytes.checksum(bytes, at + Integer.BYTES, at + RecordHeader.BYTES) ^ at);
        return bytes;
    }

    private void mutate(byte[] bytes, int from, int to) {
        if (random.nextBoolean()) bytes[random.nextInt(from, to)] = (byte) random.nextInt();
        else Bytes.putInt(bytes, random.nextInt(from, to - 3), AWKWARD[random.nextInt(AWKWARD.length)]);
    }
}
