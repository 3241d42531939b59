package io.kestrel.index.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.LiveFileMetaData;

/** Plays flushes and merges on sizes alone. A tick is one flush, and sizes are in MiB. */
class MergePlanTest {
    private static final long FILE = 128;
    private static final int FLUSHES = 4_000;

    private final List<LiveFileMetaData> live = new ArrayList<>();
    private final Map<MergePlan, Long> workLeft = new HashMap<>();
    private final List<MergePlan> running = new ArrayList<>();
    private long names;
    private long written;

    @ParameterizedTest
    @CsvSource({"2, 400", "3, 200", "8, 100", "2, 5000"})
    void noTableGrowsWithTheLogWhileLongMergesRun(int threads, long mergedInATick) throws Exception {
        var random = new SplittableRandom(threads);
        long flushed = 0;
        long largest = 0;
        long mostAtTheTop = 0;
        long runsSeen = 0;
        for (int tick = 0; tick < FLUSHES; tick++) {
            long size = random.nextInt(10, 50);
            flushed += size;
            live.addFirst(table(levelOfANewTable(), size));
            merge(threads, mergedInATick);
            largest = Math.max(
                    largest,
                    live.stream().mapToLong(LiveFileMetaData::size).max().orElseThrow());
            long atTheTop = live.stream().filter(table -> table.level() == 0).count();
            mostAtTheTop = Math.max(mostAtTheTop, atTheTop);
            runsSeen += atTheTop
                    + live.stream()
                            .mapToInt(LiveFileMetaData::level)
                            .filter(level -> level > 0)
                            .distinct()
                            .count();
        }

        System.out.printf(
                "%d threads at %d: largest table %d, most in level 0 %d, mean runs %.1f, written %.2f times%n",
                threads, mergedInATick, largest, mostAtTheTop, (double) runsSeen / FLUSHES, (double) written / flushed);
        assertThat(largest).isLessThanOrEqualTo(FILE);
        assertThat(runsSeen / FLUSHES).as("the runs that a look-up asks").isLessThan(30);
        assertThat(written).as("bytes that merges wrote").isBetween(2 * flushed, 8 * flushed);
    }

    /** Each flush has a file of postings and one of keys, and merges go at the pace that the pile of files gives them. */
    @ParameterizedTest
    @CsvSource({"110, 1.2", "650, 3"})
    void anOnSaleOnALongLogIsRewrittenSeldom(int flushes, double mostTimes) throws Exception {
        for (long size : new long[] {3000, 2300, 1800, 1400, 1050, 800, 620, 56, 56, 12, 2})
            live.addFirst(table(levelOfANewTable(), size));
        for (int tick = 0; tick < flushes; tick++) {
            int level = levelOfANewTable();
            live.addFirst(table(level, 17, new byte[] {1}, new byte[] {2}));
            live.addFirst(table(level, 17, new byte[] {3}, new byte[] {4}));
            long atTheTop = live.stream().filter(table -> table.level() == 0).count();
            assertThat(atTheTop).isLessThan(100);
            long speed = 44L << Math.clamp(Math.ceilDiv(atTheTop - RocksStore.CALM_FILES, 7), 0, 5);
            merge(3, speed / Math.max(1, running.size()));
        }

        workLeft.forEach((plan, left) -> written += bytesOf(plan) - left);
        assertThat(written / (34.0 * flushes)).isBetween(0.5, mostTimes);
    }

    /** It overlaps every other, so it sinks only as far as levels are empty. */
    private int levelOfANewTable() {
        return Math.max(
                0, (live.isEmpty() ? RocksSettings.LEVELS : live.getFirst().level()) - 1);
    }

    private void merge(int threads, long speed) throws Exception {
        while (running.size() < threads) {
            Optional<MergePlan> next = MergePlan.next(live, running, FILE);
            if (next.isEmpty()) break;
            running.add(next.get());
            workLeft.put(next.get(), bytesOf(next.get()));
        }
        for (MergePlan plan : List.copyOf(running)) {
            if (workLeft.merge(plan, -speed, Long::sum) > 0) continue;
            running.remove(plan);
            workLeft.remove(plan);
            written += bytesOf(plan);
            int place = plan.inputs().stream().mapToInt(live::indexOf).min().orElseThrow();
            live.subList(place, place + plan.inputs().size()).clear();
            // RocksDB cuts no table of level 0.
            long most = plan.outputLevel() == 0 ? Long.MAX_VALUE : FILE;
            for (long left = bytesOf(plan); left > 0; left -= most)
                live.add(place, table(plan.outputLevel(), Math.min(left, most)));
            assertThat(live).isSortedAccordingTo(Comparator.comparingInt(LiveFileMetaData::level));
        }
    }

    private static long bytesOf(MergePlan plan) {
        return plan.inputs().stream().mapToLong(LiveFileMetaData::size).sum();
    }

    private LiveFileMetaData table(int level, long size) throws Exception {
        return table(level, size, new byte[] {1}, new byte[] {4});
    }

    private LiveFileMetaData table(int level, long size, byte[] firstKey, byte[] lastKey) throws Exception {
        Constructor<?> make = LiveFileMetaData.class.getDeclaredConstructors()[0];
        make.setAccessible(true);
        byte[] none = {};
        return (LiveFileMetaData) make.newInstance(
                none, level, "table " + names++, "", size, 0L, 0L, firstKey, lastKey, 0L, false, 0L, 0L, none);
    }
}
