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

    /** @param live as RocksDB lists them: by level, and those of level 0 newest first */
    static Optional<MergePlan> next(List<LiveFileMetaData> live, Collection<MergePlan> running) {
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
        return first(runs, free, LIKE_SIZE, runs.size(), live)
                .or(() -> first(runs, free, Double.POSITIVE_INFINITY, excess + 1, live))
                .filter(plan -> running.stream().noneMatch(other -> other.outputLevel == plan.outputLevel));
    }

    static MergePlan rewriting(LiveFileMetaData table, List<LiveFileMetaData> live) {
        return into(table.level(), List.of(List.of(table)), live);
    }

    private static Optional<MergePlan> first(
            List<List<LiveFileMetaData>> runs,
            List<Boolean> free,
            double ratio,
            int mostRuns,
            List<LiveFileMetaData> live) {
        for (int from = 0; from < runs.size(); from++) {
            int to = from;
            for (long bytes = 0; to < runs.size() && to - from < mostRuns && free.get(to); to++) {
                long more =
                        runs.get(to).stream().mapToLong(LiveFileMetaData::size).sum();
                if (to > from && more > ratio * bytes) break;
                bytes += more;
            }
            if (to - from < 2) continue;
            int nextLevel = to == runs.size()
                    ? RocksSettings.LEVELS
                    : runs.get(to).getFirst().level();
            return Optional.of(into(Math.max(0, nextLevel - 1), runs.subList(from, to), live));
        }
        return Optional.empty();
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
