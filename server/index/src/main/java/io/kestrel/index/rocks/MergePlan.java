package io.kestrel.index.rocks;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.LiveFileMetaData;

/**
 * Which tables are to be merged. The choice is size-tiered, as in RocksDB's universal compaction.
 *
 * @param runs neighbouring sorted runs, newest first. Each is one table of level 0, or tables of one other level in order.
 * @param older the tables beneath the output's level
 */
record MergePlan(List<List<LiveFileMetaData>> runs, int outputLevel, List<LiveFileMetaData> older) {
    /** Each file of a flush counts as a run, though a look-up asks only one of them. */
    private static final int MOST_RUNS = 20;

    /** A run joins newer ones if it is at most this many times as large as they are together. */
    private static final double LIKE_SIZE = 1.2;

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
        if (runs.size() < MOST_RUNS) return Optional.empty();
        Set<String> taken = running.stream()
                .flatMap(plan -> plan.inputs().stream())
                .map(LiveFileMetaData::fileName)
                .collect(Collectors.toSet());
        List<Boolean> free = runs.stream()
                .map(List::getFirst)
                .map(table -> !taken.contains(table.fileName())
                        && running.stream().noneMatch(plan -> plan.spans(table.level())))
                .toList();
        int excess = (int) free.stream().filter(is -> is).count() - MOST_RUNS;
        var choice = new Choice(runs, free, fileBytes, live);
        return choice.first(LIKE_SIZE, runs.size())
                .or(() -> choice.first(Double.POSITIVE_INFINITY, excess + 1))
                .filter(plan -> running.stream().noneMatch(other -> other.outputLevel == plan.outputLevel));
    }

    static MergePlan rewriting(LiveFileMetaData table, List<LiveFileMetaData> live) {
        return into(table.level(), List.of(List.of(table)), live);
    }

    /** Ranges of runs include {@code from} and not {@code to}. */
    private record Choice(
            List<List<LiveFileMetaData>> runs, List<Boolean> free, long fileBytes, List<LiveFileMetaData> live) {
        Optional<MergePlan> first(double ratio, int mostRuns) {
            for (int from = 0; from < runs.size(); from++) {
                int to = from;
                for (long bytes = 0; isFree(to) && to - from < mostRuns; to++) {
                    long more = bytes(to, to + 1);
                    if (to > from && more > ratio * bytes) break;
                    bytes += more;
                }
                if (to - from < 2) continue;
                to = endThatKeepsTablesSmall(from, to);
                if (to - from >= 2)
                    return Optional.of(into(levelAbove(to), runs.subList(startOfTheBulk(from, to), to), live));
            }
            return Optional.empty();
        }

        /** RocksDB cuts no table of level 0. So a merge of more than one table's worth reaches down to a level, or takes less. */
        private int endThatKeepsTablesSmall(int from, int to) {
            if (levelAbove(to) > 0 || bytes(from, to) <= fileBytes) return to;
            int end = to;
            while (levelAbove(end) == 0 && isFree(end)) end++;
            if (levelAbove(end) > 0) return end;
            end = from;
            while (bytes(from, end + 1) <= fileBytes) end++;
            return end;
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
            return runs.subList(from, to).stream()
                    .flatMap(List::stream)
                    .mapToLong(LiveFileMetaData::size)
                    .sum();
        }
    }

    private static MergePlan into(int level, List<List<LiveFileMetaData>> runs, List<LiveFileMetaData> live) {
        return new MergePlan(
                runs,
                level,
                live.stream().filter(table -> table.level() > level).toList());
    }

    private static List<List<LiveFileMetaData>> runsOf(List<LiveFileMetaData> live) {
        List<List<LiveFileMetaData>> runs = new ArrayList<>();
        int level = 0;
        for (LiveFileMetaData table : live) {
            if (table.level() == 0 || table.level() != level) runs.add(new ArrayList<>());
            level = table.level();
            runs.getLast().add(table);
        }
        return runs;
    }

    /** A table that overlaps nothing may be ingested into such a level meanwhile. */
    private boolean spans(int level) {
        return level > 0 && level >= runs.getFirst().getFirst().level() && level <= outputLevel;
    }

    List<LiveFileMetaData> inputs() {
        return runs.stream().flatMap(List::stream).toList();
    }
}
