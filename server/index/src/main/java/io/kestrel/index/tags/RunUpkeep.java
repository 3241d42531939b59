package io.kestrel.index.tags;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.CheckedFiles;
import io.kestrel.index.tags.RunPartition.Part;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory's background work, in steps of about a millisecond: loading parts into memory, merging runs, and building the
 * start of a chain that is not whole. A long job waits whenever runs that are younger than its own need merging.
 */
final class RunUpkeep {
    private static final Logger LOG = LoggerFactory.getLogger(RunUpkeep.class);
    private static final int ENTRIES_PER_STEP = 8192;
    private static final int ENTRIES_READ_BACK_PER_STEP = 8 * ENTRIES_PER_STEP;
    private static final int LOADED_BYTES_PER_STEP = 1 << 20;
    /** Once packed counts have outgrown their plan by this share of the memory, it plans again. */
    private static final int PLANS_PER_MEMORY = 64;

    private static final int MANY_RUNS = 16;
    /** A run of this size is written however full the disk is. */
    private static final long SMALL_RUN_BYTES = 1 << 20;

    /** What a step has done. */
    enum Work {
        NONE,
        LOADING,
        BUILDING,
        MERGING
    }

    /** Writes one run, from the inputs or else from the postings. */
    private record Job(
            List<Run> inputs,
            Span span,
            RunWriter writer,
            @Nullable StoredSummaries postings) implements Closeable {
        boolean fits(Chain chain) {
            return postings == null
                    ? chain.runs().containsAll(inputs)
                    : span.through().equals(chain.start());
        }

        @Override
        public void close() throws IOException {
            if (postings != null) postings.close();
            writer.close();
        }
    }

    private final TagDirectory directory;
    private final Residency residency;
    private final TagDemand demand;
    private final IndexFiles files;
    /** The one with the youngest runs is first. */
    private final Deque<Job> jobs = new ArrayDeque<>();

    private Queue<Residency.Load> loads = new ArrayDeque<>();
    private @Nullable Chain planned;
    private int plannedDemand;
    /** Whether counts have been packed since the plan, which could only guess their size. */
    private boolean hasPacked;

    private long unplannedBytes;
    private boolean loadedLast;
    private volatile boolean isWarm;
    private volatile boolean sparesReads;
    private @Nullable FileStore disk;

    /** The free space that a build waits for, after one was given up. Otherwise 0. */
    private long bytesForBuild;

    private boolean closed;

    RunUpkeep(TagDirectory directory, Residency residency, TagDemand demand, IndexFiles files) {
        this.directory = directory;
        this.residency = residency;
        this.demand = demand;
        this.files = files;
        this.isWarm = demand.savings().isEmpty();
    }

    /** @throws UncheckedIOException if a file cannot be read or written. A later step tries that job again. */
    synchronized Work step() {
        if (closed) return Work.NONE;
        try {
            plan();
            if (loads.isEmpty()) onLoaded();
            sparesReads = loads.peek() instanceof Residency.Load next && next.sparesReads();
            loadedLast = !loads.isEmpty() && !(loadedLast && isMergeUrgent());
            if (loadedLast) return load();
            return jobs.peek() instanceof Job job ? advance(job) : Work.NONE;
        } catch (DamagedRunException damage) {
            directory.onDamage(damage);
            return Work.LOADING;
        } catch (IOException e) {
            planned = null;
            throw new UncheckedIOException(e);
        }
    }

    /** False after a start, until what was in demand before it is in memory again. */
    boolean isWarm() {
        return isWarm;
    }

    /** Whether it is packing counts for which look-ups read the disk meanwhile. */
    boolean sparesReads() {
        return sparesReads;
    }

    private void onLoaded() {
        isWarm = true;
        if (planned != null) planned.runs().forEach(Run::dismissStandIns);
        demand.saveIfChanged();
    }

    /** Packing may take minutes, in which flushes go on. */
    private boolean isMergeUrgent() {
        return !jobs.isEmpty() && hasManyRuns();
    }

    boolean hasManyRuns() {
        return directory.chain().runs().size() > MANY_RUNS;
    }

    @SuppressWarnings("ReferenceEquality")
    private void plan() throws IOException {
        Chain chain = directory.chain();
        boolean isOutdated = plannedDemand != demand.version()
                || unplannedBytes > residency.bytes / PLANS_PER_MEMORY
                || (hasPacked && loads.isEmpty());
        if (chain == planned && !isOutdated && !isBuildDue(chain)) return;
        planned = chain;
        plannedDemand = demand.version();
        hasPacked = false;
        unplannedBytes = 0;
        loads = residency.plan(chain.runs(), demand.savings());
        while (jobs.peek() instanceof Job job && !job.fits(chain)) {
            try (Job unfit = jobs.pop()) {
                unfit.writer.dropPlace();
            }
        }
        if (isBuildDue(chain)) beginBuild(chain.start());

        List<Run> busy = jobs.peek() instanceof Job job ? job.inputs : List.of();
        List<Run> runs = chain.runs();
        List<Run> free = runs.subList(busy.isEmpty() ? 0 : runs.indexOf(busy.getLast()) + 1, runs.size());
        List<Long> sizes = free.stream().map(run -> run.bytes).toList();
        boolean areSmall = sizes.stream().mapToLong(Long::longValue).sum() <= SMALL_RUN_BYTES;
        long room = areSmall ? 0 : freeBytes() / 2;
        int count = MergePolicy.runsToMerge(sizes, jobs.isEmpty(), Math.max(room, SMALL_RUN_BYTES));
        if (count > 0) beginMerge(free.subList(free.size() - count, free.size()));
    }

    private boolean isBuildDue(Chain chain) throws IOException {
        return jobs.isEmpty()
                && !directory.isOrigin(chain.start())
                && (bytesForBuild == 0 || freeBytes() >= bytesForBuild);
    }

    private long freeBytes() throws IOException {
        if (disk == null) disk = Files.getFileStore(directory.path());
        return disk.getUsableSpace();
    }

    private void beginBuild(Boundary through) throws IOException {
        bytesForBuild = 0;
        var span = new Span(directory.origin(), through);
        var postings = new StoredSummaries(files, through.position());
        var writer = RunWriter.resumable(directory.path(), span, postings);
        jobs.push(new Job(List.of(), span, writer, postings));
        LOG.info(
                "Building tag summaries through position {}, with {} MiB done. Cold look-ups cost more until then.",
                through.position(),
                writer.bytesWritten() >> 20);
    }

    private void beginMerge(List<Run> inputs) throws IOException {
        var span = new Span(
                inputs.getFirst().span().after(), inputs.getLast().span().through());
        var writer = new RunWriter(
                directory.path(), span, directory.isOrigin(span.after()), new MergedSummaries(inputs, false));
        jobs.push(new Job(inputs, span, writer, null));
    }

    private Work load() throws IOException {
        int bytes = 0;
        while (bytes < LOADED_BYTES_PER_STEP && loads.poll() instanceof Residency.Load load) {
            unplannedBytes += load.perform();
            hasPacked |= load.part() == Part.COUNTS;
            bytes += load.part() == Part.COUNTS
                    ? LOADED_BYTES_PER_STEP
                    : load.partition().bytes(load.part());
        }
        return Work.LOADING;
    }

    private Work advance(Job job) throws IOException {
        boolean goesOn = false;
        try {
            if (!job.writer.copy(ENTRIES_PER_STEP) && !job.writer.readBack(ENTRIES_READ_BACK_PER_STEP)) finish(job);
            else if (hasRoom(job)) goesOn = true;
            else if (job.postings != null) putOffBuild(job.writer.bytesWritten());
        } finally {
            if (!goesOn) {
                planned = null;
                try (Job ended = jobs.pop()) {
                    if (!hasRoom(ended)) ended.writer.dropPlace();
                }
            }
        }
        return job.postings == null ? Work.MERGING : Work.BUILDING;
    }

    /** The log needs the disk more, so no job keeps more than it leaves free. Nobody knows a build's size in advance. */
    private boolean hasRoom(Job job) throws IOException {
        long written = job.writer.bytesWritten();
        return written <= SMALL_RUN_BYTES || written <= freeBytes();
    }

    /** It had twice what it wrote, so it waits for half as much again. */
    private void putOffBuild(long writtenBytes) {
        bytesForBuild = 3 * writtenBytes;
        LOG.warn(
                "The tag summaries need over half of the free space in {}. They are built once {} MiB are free. Cold look-ups cost more until then.",
                directory.path(),
                Math.ceilDiv(bytesForBuild, 1 << 20));
    }

    private void finish(Job job) throws IOException {
        // An input that says something else than was written into it may have given wrong answers already.
        if (job.postings == null
                && job.writer.digest()
                        != job.inputs.stream().mapToLong(Run::digest).sum())
            throw files.remember(new DamagedIndexException("its tag summaries have changed since they were written"));
        Run run = residency.open(job.writer.finish(directory.checked, CheckedFiles.Saved.NOW));
        directory.replace(job.inputs, run);
        if (job.postings != null) LOG.info("The tag summaries have been built, and take {} MiB.", run.bytes >> 20);
    }

    synchronized void close() {
        closed = true;
        while (jobs.poll() instanceof Job job) {
            try {
                job.close();
            } catch (IOException e) {
                LOG.debug("The next start will delete an unfinished file of tag summaries", e);
            }
        }
    }
}
