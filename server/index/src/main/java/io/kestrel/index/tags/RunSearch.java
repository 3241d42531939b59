package io.kestrel.index.tags;

import static io.kestrel.index.tags.RunPageCache.MISS;
import static io.kestrel.index.tags.Sections.PAGE_BYTES;

import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.tags.RunPartition.Part;
import io.kestrel.index.tags.TagDemand.Met;
import io.kestrel.log.io.PageLoad;
import io.kestrel.log.io.PendingReads;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;

/** Looks a name up in runs: in what they hold in memory, then in the cache of pages, and then on the disk. What fails its checksum in memory is not there. */
final class RunSearch {
    /** As {@link TermProbe#onlyCountsThrough}. No request waits for such a look-up, so it makes no demand. */
    static final long FOR_A_FLUSH = Long.MAX_VALUE;

    // What the search of a block yields, beside MISS.
    private static final long ABSENT = 0;
    private static final long FOUND = 1;
    /** Added to either. */
    private static final long HAS_READ = 2;

    private static final ThreadLocal<byte[]> PAGE = ThreadLocal.withInitial(() -> new byte[PAGE_BYTES]);
    private static final RunPageCache.Search SEARCH_BLOCK = RunSearch::searchBlock;

    private final IndexStore database;
    private final ObjLongConsumer<TermProbe> onLoaded;
    private final TagDemand demand;
    private final RunPageCache cache;
    private final LongAdder reads = new LongAdder();

    /** @param onLoaded gets each summary that a {@link PageLoad} has completed, and the position at which its runs end */
    RunSearch(IndexStore database, long cacheBytes, TagDemand demand, ObjLongConsumer<TermProbe> onLoaded) {
        this.demand = demand;
        this.onLoaded = onLoaded;
        this.database = database;
        this.cache = new RunPageCache(cacheBytes);
    }

    long reads() {
        return reads.sum();
    }

    /** Adds each run's summary to what the probe has found. If it throws, or returns false for want of the disk, it may have added some. */
    boolean sum(List<Run> runs, TermProbe probe, boolean mayRead) throws IOException {
        long hash = PartitionFilter.hash(probe.name(), probe.length());
        byte[] places = placesIn(runs, probe, hash);
        probe.missing = null;
        int unread = 0;
        Met met = Met.BY_THE_PART;
        for (int i = 0; i < runs.size() && unread < 2; i++) {
            Run run = runs.get(i);
            if (run.partitions().isEmpty()) continue;
            RunPartition partition = run.partitions().get(Sections.intAt(places, i * Integer.BYTES));
            if (!partition.mayHold(hash)) {
                if (i == 0) record(probe, Part.FILTER, Met.BY_THE_PART);
                continue;
            }
            if (partition.held(Part.BLOCKS) == null && searchCounts(run, partition, hash, probe)) continue;
            long searched = search(run, partition, probe, mayRead);
            if (searched == MISS) unread++;
            else if (i == 0) recordIfInVain(partition, probe, searched);
            if (searched == MISS || searched >= HAS_READ) met = Met.BY_THE_DISK;
            else if (met == Met.BY_THE_PART && partition.held(Part.BLOCKS) == null) met = Met.BY_A_CACHED_PAGE;
        }
        if (probe.onlyCountsThrough > 0) record(probe, Part.COUNTS, met);
        if (unread == 1 && probe.missing instanceof Load load && load.isBlock)
            probe.missing = new LastLoad(
                    load, copyOf(probe), runs.getLast().span().through().position(), load.run.equals(runs.getFirst()));
        return unread == 0;
    }

    private void record(TermProbe probe, Part part, Met met) {
        if (probe.onlyCountsThrough != FOR_A_FLUSH) demand.record(probe, part, met);
    }

    /** For a search of the oldest run, which its filter would have spared. */
    private void recordIfInVain(RunPartition partition, TermProbe probe, long searched) {
        if ((searched & FOUND) == 0 && partition.held(Part.FILTER) == null)
            record(probe, Part.FILTER, searched >= HAS_READ ? Met.BY_THE_DISK : Met.BY_A_CACHED_PAGE);
    }

    /** Returns whether packed counts have said all that the probe needs of this run. If not, it is as it was. */
    private static boolean searchCounts(Run run, RunPartition partition, long hash, TermProbe probe) {
        long through = run.span().through().position();
        if (partition.held(Part.COUNTS) == null && run.standIns().isEmpty()) return false;
        boolean suffice = through <= probe.onlyCountsThrough;
        if (suffice && searchPacked(partition, probe, through)) return true;

        // It may yet be of use to know that the run lacks the name.
        TermProbe part = new TermProbe().aimAt(probe.name(), 0, probe.length());
        if (!searchPacked(partition, part, through) && !searchStandIns(run.standIns(), hash, part, through))
            return false;
        if (!suffice) return !part.lacksPositions;
        probe.found.add(part.found);
        probe.lacksPositions |= part.lacksPositions;
        return true;
    }

    private static boolean searchStandIns(List<Run> inputs, long hash, TermProbe probe, long through) {
        for (Run input : inputs) {
            if (input.partitions().isEmpty()) continue;
            RunPartition partition = input.partitions().get(input.partitionFor(probe.name(), probe.length()));
            if (partition.mayHold(hash) && !searchPacked(partition, probe, through)) return false;
        }
        return !inputs.isEmpty();
    }

    private static boolean searchPacked(RunPartition partition, TermProbe probe, long through) {
        if (!(partition.held(Part.COUNTS) instanceof byte[] packed)) return false;
        PackedCounts.Outcome outcome = PackedCounts.search(packed, probe, through);
        if (outcome == PackedCounts.Outcome.FOUND) probe.lacksPositions = true;
        // The next plan packs them again.
        if (outcome == PackedCounts.Outcome.DAMAGED) partition.hold(Part.COUNTS, null);
        return outcome != PackedCounts.Outcome.DAMAGED;
    }

    private static TermProbe copyOf(TermProbe probe) {
        TermProbe copy = new TermProbe().aimAt(probe.name(), 0, probe.length());
        copy.found.add(probe.found);
        copy.lacksPositions = probe.lacksPositions;
        return copy;
    }

    /** Returns the number of the name's partition in each run. It touches their filters, so that those misses in the processor's cache overlap. */
    private static byte[] placesIn(List<Run> runs, TermProbe probe, long hash) {
        byte[] places = probe.scratch(runs.size() * Integer.BYTES);
        for (int i = 0; i < runs.size(); i++)
            Sections.putInt(places, i * Integer.BYTES, runs.get(i).partitionFor(probe.name(), probe.length()));
        for (int i = 0; i < runs.size(); i++) {
            List<RunPartition> partitions = runs.get(i).partitions();
            if (!partitions.isEmpty()
                    && partitions.get(Sections.intAt(places, i * Integer.BYTES)).held(Part.FILTER)
                            instanceof byte[] filter) probe.touched += PartitionFilter.touch(filter, hash);
        }
        return places;
    }

    private long search(Run run, RunPartition partition, TermProbe probe, boolean mayRead) throws IOException {
        long block = (partition.held(Part.FENCES) instanceof byte[] fences
                        && run.isSound(fences, 0, fences.length, partition.offset(Part.FENCES)))
                ? findBlock(fences, 0, probe)
                : searchSection(
                        run,
                        partition.offset(Part.FENCES),
                        partition.bytes(Part.FENCES),
                        RunSearch::findBlock,
                        probe,
                        mayRead);
        if (block == MISS) return MISS;
        int at = (int) (block >>> Integer.SIZE);
        return (partition.held(Part.BLOCKS) instanceof byte[] blocks
                        && run.isSound(blocks, at, (int) block, partition.offset(Part.BLOCKS) + at))
                ? searchBlock(blocks, at, probe)
                : searchSection(run, partition.offset(Part.BLOCKS) + at, (int) block, SEARCH_BLOCK, probe, mayRead);
    }

    /** Returns the block's offset in its partition, above its length. */
    private static long findBlock(byte[] fences, int at, TermProbe probe) {
        int block = Fences.pieceFor(fences, at, probe.name(), probe.length());
        int start = Fences.offset(fences, at, block);
        return ((long) start << Integer.SIZE) | (Fences.offset(fences, at, block + 1) - start);
    }

    private static long searchBlock(byte[] block, int at, TermProbe probe) {
        return SummaryBlock.search(block, at, probe) ? FOUND : ABSENT;
    }

    private long searchSection(
            Run run, long offset, int length, RunPageCache.Search search, TermProbe probe, boolean mayRead)
            throws IOException {
        long found = cache.search(run, offset, length, search, probe);
        if (found != MISS) return found;
        boolean isBlock = search.equals(SEARCH_BLOCK);
        if (mayRead) return search.in(read(run, offset, length, false), 0, probe) + (isBlock ? HAS_READ : 0);
        if (length <= PAGE_BYTES && run.canPrefetch()) probe.missing = new Load(this, run, offset, length, isBlock);
        return MISS;
    }

    /** The array may be this thread's own, which its next read fills again. */
    private byte[] read(Run run, long offset, int length, boolean isAhead) throws IOException {
        byte[] section = length == PAGE_BYTES ? PAGE.get() : new byte[length];
        reads.increment();
        int noted = database.pendingReads().begin();
        try {
            run.readSection(section, offset);
        } finally {
            database.pendingReads().end(noted);
        }
        cache.put(run, offset, section, isAhead);
        return section;
    }

    private record Load(RunSearch search, Run run, long offset, int length, boolean isBlock) implements PageLoad {
        @Override
        public PendingReads disk() {
            return search.database.pendingReads();
        }

        @Override
        public void start() {
            int noted = search.database.pendingReads().begin();
            try {
                run.prefetch(offset, length);
            } finally {
                search.database.pendingReads().end(noted);
            }
        }

        @Override
        public void finish() throws IOException {
            search.read(run, offset, length, true);
        }
    }

    /** Of the one block that a summary lacks. It spares the look-up a second search of the other runs, whose sum is in {@code others}. */
    private record LastLoad(Load block, TermProbe others, long through, boolean isOfOldest) implements PageLoad {
        @Override
        public PendingReads disk() {
            return block.disk();
        }

        @Override
        public void start() {
            block.start();
        }

        @Override
        public void finish() throws IOException {
            TermProbe whole = copyOf(others);
            long searched = searchBlock(block.search.read(block.run, block.offset, block.length, false), 0, whole);
            if (isOfOldest) {
                int partition = block.run.partitionFor(whole.name(), whole.length());
                block.search.recordIfInVain(block.run.partitions().get(partition), whole, searched + HAS_READ);
            }
            block.search.onLoaded.accept(whole, through);
        }
    }
}
