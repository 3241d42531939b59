package io.kestrel.index.rocks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.LiveFileMetaData;

/**
 * Which tables are to be merged. The choice is size-tiered. See journal/index-compaction.md.
 *
 * @param runs neighbouring sorted runs, newest first. Each is tables of one level that do not overlap, in order.
 * @param older the tables beneath the output's level
 */
record MergePlan(List<List<LiveFileMetaData>> runs, int outputLevel, List<LiveFileMetaData> older) {
    /** From this many runs on, a merge is made if it costs little. */
    private static final int FEW_RUNS = 20;

    /** It does if it writes at most this share of a table. */
    private static final int CHEAP_PER_FILE = 4;

    /**
     * Other merges wait for this many, not counting those that merges under way will end. Few look-ups ask the tables, since the filter of
     * keys and the tag summaries stand before them.
     */
    static final int MOST_RUNS = 28;

    /** A run joins newer ones in a cheap merge if it is at most this many times as large as they are together. */
    private static final double LIKE_SIZE = 1.2;

    /** A merge sinks through the empty levels beneath its inputs, which newer runs can then use. This is in the unit of an entropy. */
    private static final double WORTH_OF_A_LEVEL = 0.1;

    /** A merge of more tables' worth than this is long. */
    private static final int LONG_MERGE_FILES = 8;

    /** A long merge leaves out the newest runs that together are at most this many times smaller. */
    private static final int SMALL_PART = 16;

    /**
     * @param live as RocksDB lists them: by level, and those of level 0 newest first
     * @param fileBytes the size at which a merge's tables are cut
     */
    static Optional<MergePlan> next(List<LiveFileMetaData> live, Collection<MergePlan> running, long fileBytes) {
        List<List<LiveFileMetaData>> runs = runsOf(live);
        if (runs.size() < FEW_RUNS) return Optional.empty();
        Set<String> taken = running.stream()
                .flatMap(plan -> plan.inputs().stream())
                .map(LiveFileMetaData::fileName)
                .collect(Collectors.toSet());
        List<Boolean> free = runs.stream()
                .map(run -> run.stream().noneMatch(table -> taken.contains(table.fileName()))
                        && running.stream()
                                .noneMatch(plan -> plan.spans(run.getFirst().level())))
                .toList();
        int ending = running.stream().mapToInt(plan -> plan.runs.size() - 1).sum();
        var choice =
                new Choice(runs, free, runs.stream().map(MergePlan::bytesOf).toList(), fileBytes, live);
        return choice.firstOfLikeSize()
                .filter(plan -> bytesOf(plan.inputs()) <= fileBytes / CHEAP_PER_FILE)
                .or(() -> runs.size() - ending < MOST_RUNS ? Optional.empty() : choice.mostEven())
                .filter(plan -> running.stream().noneMatch(other -> other.outputLevel == plan.outputLevel));
    }

    static MergePlan rewriting(LiveFileMetaData table, List<LiveFileMetaData> live) {
        return into(table.level(), List.of(List.of(table)), live);
    }

    /** Ranges of runs include {@code from} and not {@code to}. */
    private record Choice(
            List<List<LiveFileMetaData>> runs,
            List<Boolean> free,
            List<Long> sizes,
            long fileBytes,
            List<LiveFileMetaData> live) {
        Optional<MergePlan> firstOfLikeSize() {
            for (int from = 0; from < runs.size(); from++) {
                int to = from;
                while (isFree(to) && (to == from || sizes.get(to) <= LIKE_SIZE * bytes(from, to))) to++;
                if (to - from >= 2) return plan(from, to);
            }
            return Optional.empty();
        }

        /**
         * On its way into the oldest run, a byte passes merges whose numbers of like inputs multiply to the number of flushes. So what a
         * merge achieves for each byte is the entropy of its inputs' sizes.
         */
        Optional<MergePlan> mostEven() {
            int bestFrom = 0;
            int bestTo = 0;
            double most = 0;
            for (int from = 0; from < runs.size(); from++) {
                double whole = 0;
                double weighted = 0;
                for (int run = from; isFree(run); run++) {
                    double size = Math.max(1, sizes.get(run));
                    whole += size;
                    weighted += size * Math.log(size);
                    double worth = Math.log(whole) - weighted / whole + WORTH_OF_A_LEVEL * emptyLevelsAfter(run);
                    if (run == from || worth <= most || !keepsTablesSmall(from, run + 1)) continue;
                    most = worth;
                    bestFrom = from;
                    bestTo = run + 1;
                }
            }
            return bestTo == 0 ? Optional.empty() : plan(bestFrom, bestTo);
        }

        private Optional<MergePlan> plan(int from, int wantedTo) {
            int to = endThatKeepsTablesSmall(from, wantedTo);
            return to - from < 2
                    ? Optional.empty()
                    : Optional.of(into(levelAbove(to), runs.subList(startOfTheBulk(from, to), to), live));
        }

        /** RocksDB cuts no table of level 0. So a merge of more than one table's worth reaches down to a level, or takes less. */
        private int endThatKeepsTablesSmall(int from, int to) {
            if (keepsTablesSmall(from, to)) return to;
            int end = to;
            while (levelAbove(end) == 0 && isFree(end)) end++;
            if (levelAbove(end) > 0) return end;
            end = from;
            while (bytes(from, end + 1) <= fileBytes) end++;
            return end;
        }

        private int emptyLevelsAfter(int run) {
            int level = runs.get(run).getFirst().level();
            return level == 0 ? 0 : levelAbove(run + 1) - level;
        }

        private boolean keepsTablesSmall(int from, int to) {
            return levelAbove(to) > 0 || bytes(from, to) <= fileBytes;
        }

        /** No newer run can sink below one that is being merged. So a long merge leaves the small runs, and their levels, free. */
        private int startOfTheBulk(int from, int to) {
            long whole = bytes(from, to);
            int start = from;
            while (whole > LONG_MERGE_FILES * fileBytes
                    && to - start > 2
                    && bytes(from, start + 1) <= whole / SMALL_PART) start++;
            return start;
        }

        private int levelAbove(int run) {
            int level = run == runs.size()
                    ? RocksSettings.LEVELS
                    : runs.get(run).getFirst().level();
            return Math.max(0, level - 1);
        }

        private boolean isFree(int run) {
            return run < runs.size() && free.get(run);
        }

        private long bytes(int from, int to) {
            return sizes.subList(from, to).stream().mapToLong(Long::longValue).sum();
        }
    }

    private static long bytesOf(List<LiveFileMetaData> tables) {
        return tables.stream().mapToLong(LiveFileMetaData::size).sum();
    }

    private static MergePlan into(int level, List<List<LiveFileMetaData>> runs, List<LiveFileMetaData> live) {
        return new MergePlan(
                runs,
                level,
                live.stream().filter(table -> table.level() > level).toList());
    }

    private static List<List<LiveFileMetaData>> runsOf(List<LiveFileMetaData> live) {
        List<List<LiveFileMetaData>> runs = new ArrayList<>();
        for (LiveFileMetaData table : live) {
            if (runs.isEmpty() || !belongs(table, runs.getLast())) runs.add(new ArrayList<>());
            runs.getLast().add(table);
            if (table.level() == 0)
                runs.getLast().sort(Comparator.comparing(LiveFileMetaData::smallestKey, Arrays::compareUnsigned));
        }
        return runs;
    }

    /** A look-up asks only one of the files of a flush. */
    private static boolean belongs(LiveFileMetaData table, List<LiveFileMetaData> run) {
        return table.level() == run.getFirst().level()
                && (table.level() > 0
                        || run.stream().noneMatch(other -> overlaps(other, table.smallestKey(), table.largestKey())));
    }

    static boolean overlaps(LiveFileMetaData table, byte[] first, byte[] last) {
        return Arrays.compareUnsigned(table.smallestKey(), last) <= 0
                && Arrays.compareUnsigned(table.largestKey(), first) >= 0;
    }

    /** A table that overlaps nothing may be ingested into such a level meanwhile. */
    private boolean spans(int level) {
        return level > 0 && level >= runs.getFirst().getFirst().level() && level <= outputLevel;
    }

    List<LiveFileMetaData> inputs() {
        return runs.stream().flatMap(List::stream).toList();
    }
}
