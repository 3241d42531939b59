package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.repair.EntrySource;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.repair.LogRepair;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogRepairTest {
    private static final LogOptions OPTIONS = LogOptions.tiny().withSegmentBytes(1 << 20);

    private final MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));
    private final ExpectedLog expected = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(2));
    private final List<LogEntry> entries = expected.grow(40);

    @Test
    void twoReplicasDamagedInDifferentPlacesHealEachOther() throws IOException {
        try (var a = reopenedWith("/a", entries, zeros(1000, 3000));
                var b = reopenedWith("/b", entries, zeros(6000, 8000))) {
            assertThat(a.recovery().mayHaveLostAcknowledgedData()).isFalse();
            assertThat(a.repair().damagedSegments()).containsExactly(1L);
            assertThat(expected.unreadableIn(a)).isPositive();
            assertThat(LogCheck.of(disk.path("/a"), ChainHead.EMPTY, bytes -> {})
                            .problems())
                    .isNotEmpty();

            a.repair().repair(1, from(b));
            b.repair().repair(1, from(a));

            expected.assertHeldBy(a);
            expected.assertHeldBy(b);
            assertThat(disk.filesIn(disk.path("/a/damaged"))).isNotEmpty();
            assertThat(LogCheck.of(disk.path("/a"), ChainHead.EMPTY, bytes -> {})
                            .problems())
                    .isEmpty();
        }
    }

    @Test
    void aReplicaWithAnotherHistoryIsNoSource() {
        List<LogEntry> others = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(3)).grow(40);
        try (var a = reopenedWith("/a", entries, zeros(1000, 3000));
                var stranger = reopenedWith("/b", others, bytes -> bytes)) {
            LogRepair.Outcome outcome = a.repair().repair(1, from(stranger));
            assertThat(outcome.repairedEntries()).isZero();
            assertThat(a.repair().repair(1, (first, last, anchor) -> others.subList((int) first - 1, (int) last)))
                    .isEqualTo(outcome);
            assertThat(a.repair().damagedSegments()).containsExactly(1L);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 94", "4, 41"})
    void noFlippedBitOfAOffsetIndexLeadsToTheEventOfABatchThatDidNotChain(int format, int dataBytes) {
        // Equal sizes put the skipped event exactly 256 bytes before the real one.
        Function<String, List<EncodedAppend>> sale =
                fan -> List.of(EncodedAppend.of("k", List.of(Event.of("Sold").withData(fan.repeat(dataBytes)))));
        Batch skipped = Batch.seal(new ChainHead(0, new ChainHash(1, 1), 0), 1, 1, sale.apply("a"), List.of(), format);
        Batch real = Batch.seal(ChainHead.EMPTY, 1, 1, sale.apply("b"), List.of(), format);
        assertThat(RecordHeader.BYTES + skipped.bytes().length).isEqualTo(256);
        Path directory = disk.path("/a");
        try (var log = SegmentLog.openUnwatched(directory, OPTIONS.withSegmentBytes(512))) {
            log.append(List.of(
                    new LogEntry(1, 1, LogEntry.Kind.BATCH, skipped.bytes()),
                    new LogEntry(2, 1, LogEntry.Kind.BATCH, real.bytes()),
                    new LogEntry(3, 1, LogEntry.Kind.NO_OP, new byte[0])));
        }
        for (int bit : IntStream.range(0, 32).toArray()) {
            disk.tamper(new Segment(1, 1).offsetIndex(directory), bytes -> {
                bytes[bit / 8] ^= (byte) (1 << (bit % 8));
                return bytes;
            });
            try (var log = SegmentLog.openUnwatched(directory, OPTIONS)) {
                assertThat(log.event(1)).isEqualTo(real.event(1));
                assertThat(log.repair().rebuiltOffsetIndexes()).isOne();
            }
        }
    }

    @Test
    void aLossIsReportedUntilItIsForgotten() {
        reopenedWith("/a", entries, bytes -> Arrays.copyOf(bytes, 3000)).close();
        try (var log = SegmentLog.openUnwatched(disk.path("/a"), OPTIONS)) {
            assertThat(log.recovery().lostThroughIndex()).isEqualTo(40);
            log.forgetLoss();
        }
        try (var log = SegmentLog.openUnwatched(disk.path("/a"), OPTIONS)) {
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
        }
    }

    private SegmentLog reopenedWith(String folder, List<LogEntry> content, Function<byte[], byte @Nullable []> injury) {
        try (var log = SegmentLog.openUnwatched(disk.path(folder), OPTIONS)) {
            log.append(content);
        }
        disk.tamper(new Segment(1, 1).file(disk.path(folder)), injury);
        return SegmentLog.openUnwatched(disk.path(folder), OPTIONS);
    }

    private static Function<byte[], byte @Nullable []> zeros(int from, int to) {
        return bytes -> {
            Arrays.fill(bytes, from, to, (byte) 0);
            return bytes;
        };
    }

    private static EntrySource from(SegmentLog peer) {
        return (first, last, anchor) -> peer.repair().entriesFor(first, last, anchor, 1000);
    }
}
