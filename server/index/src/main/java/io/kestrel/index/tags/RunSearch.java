package io.kestrel.index.tags;

import static io.kestrel.index.tags.RunPageCache.MISS;
import static io.kestrel.index.tags.Sections.PAGE_BYTES;

import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.tags.RunPartition.Part;
import io.kestrel.log.io.PageLoad;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;

/** Looks a name up in runs: in what they hold in memory, then in the cache of pages, and then on the disk. What fails its checksum in memory is not there. */
final class RunSearch {
    private static final ThreadLocal<byte[]> PAGE = ThreadLocal.withInitial(() -> new byte[PAGE_BYTES]);
    private static final RunPageCache.Search SEARCH_BLOCK = RunSearch::searchBlock;

    private final IndexStore database;
    private final ObjLongConsumer<TermProbe> onLoaded;
    private final RunPageCache cache;
    private final LongAdder reads = new LongAdder();

    /** @param onLoaded gets each summary that a {@link PageLoad} has completed, and the position at which its runs end */
    RunSearch(IndexStore database, long cacheBytes, ObjLongConsumer<TermProbe> onLoaded) {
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
        for (int i = 0; i < runs.size(); i++) {
            Run run = runs.get(i);
            if (run.partitions().isEmpty()) continue;
            RunPartition partition = run.partitions().get(Sections.intAt(places, i * Integer.BYTES));
            if (!partition.mayHold(hash)) continue;
            if (!search(run, partition, probe, mayRead) && ++unread > 1) return false;
        }
        if (unread == 1 && probe.missing instanceof Load load && load.isBlock)
            probe.missing = new LastLoad(
                    load, copyOf(probe), runs.getLast().span().through().position());
        return unread == 0;
    }

    private static TermProbe copyOf(TermProbe probe) {
        TermProbe copy = new TermProbe().aimAt(probe.name(), 0, probe.length());
        copy.found.add(probe.found);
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

    private boolean search(Run run, RunPartition partition, TermProbe probe, boolean mayRead) throws IOException {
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
        if (block == MISS) return false;
        int at = (int) (block >>> Integer.SIZE);
        long searched = (partition.held(Part.BLOCKS) instanceof byte[] blocks
                        && run.isSound(blocks, at, (int) block, partition.offset(Part.BLOCKS) + at))
                ? searchBlock(blocks, at, probe)
                : searchSection(run, partition.offset(Part.BLOCKS) + at, (int) block, SEARCH_BLOCK, probe, mayRead);
        return searched != MISS;
    }

    /** Returns the block's offset in its partition, above its length. */
    private static long findBlock(byte[] fences, int at, TermProbe probe) {
        int block = Fences.pieceFor(fences, at, probe.name(), probe.length());
        int start = Fences.offset(fences, at, block);
        return ((long) start << Integer.SIZE) | (Fences.offset(fences, at, block + 1) - start);
    }

    private static long searchBlock(byte[] block, int at, TermProbe probe) {
        SummaryBlock.search(block, at, probe);
        return 0;
    }

    private long searchSection(
            Run run, long offset, int length, RunPageCache.Search search, TermProbe probe, boolean mayRead)
            throws IOException {
        long found = cache.search(run, offset, length, search, probe);
        if (found != MISS) return found;
        if (mayRead) return search.in(read(run, offset, length, false), 0, probe);
        if (length <= PAGE_BYTES && run.canPrefetch())
            probe.missing = new Load(this, run, offset, length, search.equals(SEARCH_BLOCK));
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
    private record LastLoad(Load block, TermProbe others, long through) implements PageLoad {
        @Override
        public void start() {
            block.start();
        }

        @Override
        public void finish() throws IOException {
            TermProbe whole = copyOf(others);
            searchBlock(block.search.read(block.run, block.offset, block.length, false), 0, whole);
            block.search.onLoaded.accept(whole, through);
        }
    }
}
