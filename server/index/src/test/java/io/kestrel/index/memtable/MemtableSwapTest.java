package io.kestrel.index.memtable;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemtableSwapTest {
    private static final int MIB = 1 << 20;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private long mostAllocatedForABatch;

    @Test
    void theWriterAllocatesNoLargeArrayWhileTheLoadRisesOrMemtablesEnd() {
        List<Long> ends = endsOfMemtables(32 * MIB, MemtableSwap.NO_PHASE, 0, 2_500_000);

        assertThat(mostAllocatedForABatch).isLessThan(3L * MIB);
        assertThat(ends).hasSizeBetween(3, 6);
        assertThat(ends.getLast() - ends.get(ends.size() - 2)).isGreaterThan(32 * MIB / 50);
    }

    @Test
    void threeNodesTakeTurnsWhereverEachBegan() {
        List<Long> ends = Stream.of(0, 1, 2)
                .flatMap(rank -> endsOfMemtables(16 * MIB, rank / 3.0, rank == 2 ? 77_700 : 0, 2_000_000).stream())
                .filter(end -> end > 900_000)
                .sorted()
                .toList();

        assertThat(ends).hasSizeGreaterThan(8);
        for (int i = 3; i < ends.size(); i++) {
            double turn = (double) (ends.get(i) - ends.get(i - 1)) / (ends.get(i) - ends.get(i - 3));
            assertThat(turn).isBetween(0.33, 0.34);
        }
    }

    @Test
    void noMemtableIsTinyOrTooLongAndTheSecondEndsOnTheGrid() {
        var random = new SplittableRandom(1);
        for (int i = 0; i < 10_000; i++) {
            long start = random.nextLong(1L << 40);
            long first = Stagger.length(start, 30_000, 0.2);
            long second = Stagger.length(start + first, 30_000, 0.2);

            assertThat(List.of(first, second)).allMatch(length -> length >= 15_000 && length <= 30_000);
            assertThat((start + first + second) % 30_000).isEqualTo(6_000);
        }
    }

    private List<Long> endsOfMemtables(long memtableBytes, double phase, long after, long through) {
        var swap = new MemtableSwap(IndexOptions.DEFAULT.withMemoryBytes(8 * memtableBytes));
        swap.setPhase(phase);
        var active = new Memtable(after);
        List<Long> ends = new ArrayList<>();
        for (long position = after; position < through; ) {
            long before = THREADS.getCurrentThreadAllocatedBytes();
            for (int event = 0; event < 100; event++) {
                Name seat = Name.tag("seat:" + (10_000_000 + ++position));
                active.addPosting(seat.bytes, 0, seat.bytes.length, seat.hash, position, 1);
            }
            if (swap.onBatch(active, position) >= 1) {
                active = swap.successor(active, position, true);
                ends.add(position);
            }
            mostAllocatedForABatch =
                    Math.max(mostAllocatedForABatch, THREADS.getCurrentThreadAllocatedBytes() - before);
        }
        return ends;
    }
}
