package io.kestrel.node.oldlog;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.archive.ArchiveThreads;
import io.kestrel.archive.ArchivedLog;
import io.kestrel.archive.ArchivedRanges;
import io.kestrel.archive.ArchivedSegment;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.archive.store.WatchedStore;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.Waypoints;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The archive as a small replica uses it. Whose history it is does not matter, since the hashes say whether it has this
 * log. Every call blocks, but not for long once the store has fallen silent.
 */
final class OldLogArchive implements OldLogSources.Source {
    private static final long POLL_MILLIS = 50;

    /** The first call also loads the library and finds credentials, and no reader waits for a listing. */
    private static final Duration LONGEST_SILENCE_OF_A_LISTING = Duration.ofSeconds(10);

    /** A call is given up after so many silences' time, even if the store answers others. */
    private static final int MOST_SILENCES = 10;

    /** Calls that never return keep their threads, which catching up needs too. */
    private static final int MOST_CALLS = 48;

    private record Opened(ArchivedLog log, ArchivedRanges ranges) {}

    private final ObjectStore store;
    private final SegmentLog log;
    private final Semaphore calls = new Semaphore(MOST_CALLS);
    private volatile long heardNanos = System.nanoTime();
    private volatile @Nullable Opened opened;

    OldLogArchive(ObjectStore store, SegmentLog log) {
        this.store = new WatchedStore(store, () -> heardNanos = System.nanoTime());
        this.log = log;
    }

    @Override
    public String name() {
        return "the archive";
    }

    @Override
    public List<LogEntry> entries(Waypoints.Interval interval) throws IOException {
        return call(OldLogSources.LONGEST_SILENCE, () -> require().ranges.read(interval));
    }

    /** The last entry up to which it has no gap. */
    Fingerprint end() throws IOException {
        return call(LONGEST_SILENCE_OF_A_LISTING, () -> ArchiveReader.endOf(require().log));
    }

    /**
     * How far it goes on from this log's start, with no gap, and has this log's entries.
     *
     * @param readsSegments otherwise it goes by their names, and so counts only those that end in an entry of this log
     */
    long holdsThrough(boolean readsSegments) throws IOException {
        long start = log.start().index();
        long held = start;
        List<ArchivedSegment> chain = call(
                LONGEST_SILENCE_OF_A_LISTING, () -> require().log.after(start).chain());
        if (chain.isEmpty()) {
            opened = null;
            throw new IOException("it lacks entry " + (start + 1));
        }
        for (ArchivedSegment segment : chain) {
            Fingerprint last = segment.last();
            long tip = log.lastIndex();
            if (last.index() > tip) {
                if (!readsSegments || tip <= held) break;
                last = call(LONGEST_SILENCE_OF_A_LISTING, () -> require().ranges.fingerprintAt(tip, segment));
            }
            if (!log.fingerprintAt(last.index()).equals(last))
                throw new IOException("its entry " + last.index() + " is not the one that this node has");
            held = last.index();
        }
        return held;
    }

    private Opened require() throws IOException {
        if (opened instanceof Opened known) return known;
        if (!(Archive.ofAnyHistory(Archive.Kind.CLUSTER, store, Duration.ZERO) instanceof Archive archive))
            throw new IOException("it is empty, missing, or no cluster's archive");
        var found = new Opened(
                archive.log(), new ArchivedRanges(archive.log(), log.prefix().waypoints()));
        opened = found;
        return found;
    }

    private <T> T call(Duration longestSilence, Callable<T> work) throws IOException {
        CompletableFuture<T> answer = ArchiveThreads.start(() -> {
            if (!calls.tryAcquire()) throw new IOException("earlier calls to it have not returned");
            try {
                return work.call();
            } catch (NoSuchFileException gone) {
                // Another archive may take its place.
                opened = null;
                throw gone;
            } finally {
                calls.release();
            }
        });
        for (long begunNanos = System.nanoTime(); ; ) {
            try {
                return answer.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                long waited = System.nanoTime() - begunNanos;
                long silent = Math.min(waited, System.nanoTime() - heardNanos);
                if (Math.max(silent, waited / MOST_SILENCES) > longestSilence.toNanos())
                    throw new IOException("it answers too slowly");
            } catch (ExecutionException failure) {
                throw new IOException(
                        ArchiveException.explain(Objects.requireNonNullElse(failure.getCause(), failure)), failure);
            } catch (InterruptedException e) {
                throw new IllegalStateException("a node's threads are never interrupted", e);
            }
        }
    }
}
