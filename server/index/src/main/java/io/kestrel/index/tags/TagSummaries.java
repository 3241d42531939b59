package io.kestrel.index.tags;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.derived.DerivedStructure;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.files.FlushRateLimiter;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.files.IndexFiles.Tail;
import io.kestrel.index.memtable.ImmutableMemtable;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.rocks.CheckedFiles;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.tags.RunUpkeep.Work;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Summaries of what has been flushed. A look-up asks the cache, and then the directory, or the postings while the directory is not
 * whole. All three give the same answer.
 */
public final class TagSummaries implements DerivedStructure {
    /** In place of a position: there is no summary at that price. */
    public static final long UNKNOWN = -1;

    private static final Logger LOG = LoggerFactory.getLogger(TagSummaries.class);
    private static final int TERMS_BETWEEN_RESTS = 128;
    /** With more runs than this, a flush helps to merge them. */
    private static final int MOST_RUNS = 32;
    /** A flush that helps takes a step for so many of its terms, which is more than they will ever need. */
    private static final int TERMS_PER_STEP_OF_HELP = 256;

    private static final int LEAST_STEPS_OF_HELP = 16;
    /** On a disk that is nearly full, each attempt takes room from the log for a moment. */
    private static final Duration RETRY_WAIT = Duration.ofSeconds(10);

    private final IndexFiles files;
    private final TagDirectory directory;
    private final SummaryCache cache;
    private final TagDemand demand;
    private final RunSearch search;
    private final Residency residency;
    private final RunUpkeep upkeep;

    /** Of the memtable that is being flushed. */
    private @Nullable Run written;

    private long resumeNanos = System.nanoTime();

    /** @param origin as it would be for an index that holds nothing */
    public TagSummaries(
            IndexStore database,
            IndexFiles files,
            IndexOptions options,
            IndexCheckpoint origin,
            IndexCheckpoint flushed) {
        long pageCacheBytes = options.tagDirectoryBytes() / 16 * 3;
        this.files = files;
        this.cache = new SummaryCache(options.summaryCacheBytes(), flushed.through());
        this.demand = new TagDemand(database.folder());
        this.search = new RunSearch(database, pageCacheBytes, demand, cache::offer);
        this.residency = new Residency(options, options.tagDirectoryBytes() - pageCacheBytes);
        try {
            this.directory = new TagDirectory(
                    database.folder(), Boundary.of(origin), Boundary.of(flushed), database.checkedFiles());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        this.upkeep = new RunUpkeep(directory, residency, demand, files);
    }

    /**
     * Fills the probe's summary, if that takes no search through blocks of postings.
     *
     * @return a position through which the summary is complete, and beyond which it has nothing; or {@link #UNKNOWN}. It is at or
     *     after the start of the layers' memory, and the summary has all of a memtable's postings or none.
     */
    public long lookUp(TermProbe probe, Layers layers, boolean mayRead) {
        if (cache.get(probe)) return Math.max(layers.flushedThrough(), probe.found.newest());
        long through = lookUpInDirectory(probe, mayRead);
        if (through != UNKNOWN || !mayRead) return through;
        Tail tail = files.tail(probe.toName(), layers);
        if (!PostingSummary.fillFromTail(tail.block(), tail.completeThrough(), probe.found)) return UNKNOWN;
        cache.offer(probe, tail.completeThrough());
        return tail.completeThrough();
    }

    /** How many postings of the term have been flushed, or {@link Long#MAX_VALUE} if only the postings can tell. */
    public long countFlushed(byte[] term) {
        TermProbe probe = new TermProbe().aimAt(term, 0, term.length).forCountsThrough(RunSearch.FOR_A_FLUSH);
        if (!cache.get(probe) && lookUpInDirectory(probe, true) == UNKNOWN) return Long.MAX_VALUE;
        long count = 0;
        for (int row = 0; row < probe.found.size(); row++) count += probe.found.count(row);
        return count;
    }

    /** Starts loading what {@link #lookUp} reads first into the processor's cache. */
    public void touch(TermProbe probe) {
        cache.touch(probe);
    }

    /** The same for the terms with these hashes, and for what it reads next. The caller must use the result. */
    public long touch(long[] hashes, int count) {
        return cache.touch(hashes, count);
    }

    private long lookUpInDirectory(TermProbe probe, boolean mayRead) {
        Chain chain = directory.chain();
        try {
            if (directory.isOrigin(chain.start()) && search.sum(chain.runs(), probe, mayRead)) {
                cache.offer(probe, chain.end().position());
                return chain.end().position();
            }
        } catch (DamagedRunException damage) {
            directory.onDamage(damage);
        } catch (IOException e) {
            LOG.debug("A run of tag summaries has just been merged away, or cannot be read now", e);
        }
        probe.startAgain();
        return UNKNOWN;
    }

    /**
     * Fills the probe's summary from the postings, which may take several reads. It serves views that are older than the directory.
     *
     * @return as {@link #lookUp} does, unless that would be beyond {@code head}
     */
    public long workOut(TermProbe probe, Layers layers, long head) {
        Name term = probe.toName();
        Tail tail = files.tail(term, layers);
        long through = Math.min(head, tail.completeThrough());
        probe.startAgain();
        try (IndexStore.Seeker seeker = files.newSeeker(true)) {
            new PostingSummary(files, seeker, term).fill(tail.block(), through, probe.found);
        }
        cache.offer(probe, through);
        return through;
    }

    @Override
    public void beforeIngest(ImmutableMemtable frozen, FlushRateLimiter pace) {
        // The first attempt may have failed because the memtable read wrongly.
        dropWritten();
        helpToMerge(frozen.memtable().terms.size());
        var span = new Span(directory.chain().end(), Boundary.of(frozen.checkpoint()));
        var summaries = new MemtableSummaries(frozen.memtable());
        try (var writer = new RunWriter(directory.path(), span, directory.isOrigin(span.after()), summaries)) {
            while (writer.copy(TERMS_BETWEEN_RESTS)) pace.step(TERMS_BETWEEN_RESTS);
            while (writer.readBack(TERMS_BETWEEN_RESTS)) pace.step(TERMS_BETWEEN_RESTS / 4);
            written = residency.open(writer.finish(directory.checked, CheckedFiles.Saved.WITH_ITS_FLUSH));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void helpToMerge(int terms) {
        int steps = LEAST_STEPS_OF_HELP + terms / TERMS_PER_STEP_OF_HELP;
        while (steps > 0 && runs() > MOST_RUNS && upkeep.step() != Work.NONE) steps--;
    }

    @Override
    public void afterIngest(ImmutableMemtable frozen, FlushRateLimiter pace) {
        directory.append(Objects.requireNonNull(written));
        written = null;
        cache.update(frozen, pace);
    }

    /** It rests, so that merges take at most a quarter of a core. A build takes a half, and so do merges that have fallen behind. */
    @Override
    public boolean upkeep() {
        long start = System.nanoTime();
        if (start - resumeNanos < 0) return false;
        resumeNanos = start + RETRY_WAIT.toNanos();
        Work work = upkeep.step();
        resumeNanos = start;
        long took = System.nanoTime() - start;
        LockSupport.parkNanos(
                switch (work) {
                    case NONE, LOADING -> 0;
                    case BUILDING -> took;
                    case MERGING -> upkeep.hasManyRuns() ? took : 3 * took;
                });
        return work != Work.NONE;
    }

    /** One step of the upkeep, with no rest. Returns false if there was nothing to do. */
    public boolean step() {
        return upkeep.step() != Work.NONE;
    }

    /** Does all the upkeep that is due, with no rests. */
    public void settle() {
        for (boolean more = true; more; ) more = step();
    }

    /** Before the upkeep begins, for runs that nobody has checked. An audit can compare only a whole chain with the postings. */
    public void dropUnlessWhole() {
        try {
            directory.dropUnlessWhole();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public TagAudit audit() {
        return auditFrom(TagAudit.first());
    }

    public TagAudit auditFrom(byte[] name) {
        try (TagAudit.Ranges ranges = auditInRanges()) {
            return ranges.audit(name, null);
        }
    }

    public TagAudit.Ranges auditInRanges() {
        Chain chain = directory.retain();
        return new TagAudit.Ranges(chain, directory.isOrigin(chain.start()), files, directory::onDamage);
    }

    /** The damaged files that have been found since the last call. The directory heals itself. */
    public List<String> takeReports() {
        return directory.takeReports();
    }

    public long originPosition() {
        return directory.origin().position();
    }

    /** False while the directory is being built. */
    public boolean isWhole() {
        return directory.isOrigin(directory.chain().start());
    }

    /** False also after a start, until the counts that were in demand before it are in memory again. */
    public boolean isWarm() {
        return isWhole() && upkeep.isWarm();
    }

    /** Whether look-ups cost no more while it waits. */
    public boolean isUpkeepRoutine() {
        return isWarm() && !upkeep.sparesReads();
    }

    public TagDemand demand() {
        return demand;
    }

    public boolean fitInMemory() {
        return residency.hasRoomFor(directory.chain().runs());
    }

    public int runs() {
        return directory.chain().runs().size();
    }

    /** How often look-ups have read the directory's files. */
    public long reads() {
        return search.reads();
    }

    private void dropWritten() {
        if (written != null) written.release();
        written = null;
    }

    @Override
    public void close() {
        upkeep.close();
        dropWritten();
        directory.close();
    }
}
