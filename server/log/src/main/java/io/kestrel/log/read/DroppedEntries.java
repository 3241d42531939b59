package io.kestrel.log.read;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.Waypoint;
import io.kestrel.log.segment.Waypoints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;

/**
 * Reads the entries from before a log's start, a {@link Stretch} at a time. Any thread may, and unless a method says
 * otherwise it waits for the network. Whatever goes wrong is a {@link DroppedLogException}.
 */
public final class DroppedEntries {
    /** Enough to give up on one silent source and hear from the next. The fetch goes on, so another try may find it done. */
    public static final Duration PATIENCE = Duration.ofSeconds(4);

    /** A bucket answers this many requests as soon as one. */
    private static final int MOST_AHEAD = 16;

    /** So that several readers' stretches stay in the cache until they are used. */
    private static final int CACHE_PER_READ_AHEAD = 4;

    private static final Set<Thread> WAITING = ConcurrentHashMap.newKeySet();

    public interface Source {
        /** Never blocks, and always completes. */
        CompletableFuture<Stretch> fetch(Waypoints.Interval interval);
    }

    private final SegmentCatalog catalog;
    private final Waypoints waypoints;
    private volatile StretchCache cache =
            new StretchCache(_ -> CompletableFuture.failedFuture(new IOException("it has no source of them")), 0);
    private volatile int mostAhead;

    public DroppedEntries(SegmentCatalog catalog, Waypoints waypoints) {
        this.catalog = catalog;
        this.waypoints = waypoints;
    }

    /** A pool may lend another thread meanwhile. */
    public static boolean isWaiting(Thread thread) {
        return WAITING.contains(thread);
    }

    public void fetchFrom(Source source, long cacheBytes) {
        mostAhead = Math.clamp(cacheBytes / CACHE_PER_READ_AHEAD / Waypoint.SPACING_BYTES, 1, MOST_AHEAD);
        cache = new StretchCache(source, cacheBytes);
    }

    public long cachedBytes() {
        return cache.heldBytes();
    }

    public Stretch stretchOf(long index) {
        return get(ofIndex(index));
    }

    /** A waypoint's needs no fetch. */
    public Fingerprint fingerprintAt(long index) {
        Waypoints.Interval interval = ofIndex(index);
        return interval.last().index() == index
                ? interval.last().entry()
                : get(interval).fingerprint(index);
    }

    public Batch batchAt(long position) {
        return get(ofPosition(position)).batchAt(position);
    }

    /** Where the log's time reaches this one, which the log's start has reached. It needs no fetch. */
    public Waypoints.Interval intervalReaching(long timestampMillis) {
        return firstThat(entry -> entry.chain().timestampMillis() >= timestampMillis);
    }

    /** The last entry that takes the chain no further than that head, which lies before the log's start. */
    long lastEntryThrough(ChainHead head) {
        Predicate<Fingerprint> isBeyond = entry -> head.isBefore(entry.chain());
        return get(firstThat(isBeyond)).firstIndexThat(isBeyond) - 1;
    }

    /** Does not wait for the network. It is complete at once if the entry is in the cache. */
    public CompletableFuture<Stretch> fetchEntry(long index) {
        return fetch(ofIndex(index));
    }

    /** The same for the event at {@code positions[from]}. If that is not here, the next few before {@code to} are sent for too. */
    public CompletableFuture<Stretch> fetchEvents(long[] positions, int from, int to) {
        Waypoints.Interval interval = ofPosition(positions[from]);
        CompletableFuture<Stretch> first = fetch(interval);
        if (first.isDone()) return first;
        long dropped = catalog.start().chain().position();
        for (int i = from + 1, ahead = 0; i < to && ahead < mostAhead && positions[i] <= dropped; i++) {
            if (positions[i] > interval.before().position()
                    && positions[i] <= interval.last().position()) continue;
            interval = ofPosition(positions[i]);
            sendAhead(interval);
            ahead++;
        }
        return first;
    }

    /** Waits for a fetch for as long as a reader should. */
    public static Stretch await(CompletableFuture<Stretch> fetch) {
        WAITING.add(Thread.currentThread());
        try {
            return fetch.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException failure) {
            throw new DroppedLogException(String.valueOf(
                    Objects.requireNonNullElse(failure.getCause(), failure).getMessage()));
        } catch (TimeoutException _) {
            throw new DroppedLogException("none of its sources has answered in " + PATIENCE.toSeconds() + " s");
        } catch (InterruptedException e) {
            throw new IllegalStateException("readers of the log are never interrupted", e);
        } finally {
            WAITING.remove(Thread.currentThread());
        }
    }

    private Stretch get(Waypoints.Interval interval) {
        if (cache.held(interval) instanceof Stretch held) return held;
        try (var _ = LargeEntryLock.forEntryOf(interval.bytes())) {
            return await(sendFor(interval));
        }
    }

    private CompletableFuture<Stretch> fetch(Waypoints.Interval interval) {
        if (cache.held(interval) instanceof Stretch held) return CompletableFuture.completedFuture(held);
        if (interval.bytes() <= LargeEntryLock.SMALL_ENTRY_BYTES) return sendFor(interval);
        return CompletableFuture.supplyAsync(() -> get(interval), Thread.ofVirtual()::start);
    }

    /** A reader who has just had the stretch before this one will want those after it too. */
    private CompletableFuture<Stretch> sendFor(Waypoints.Interval interval) {
        CompletableFuture<Stretch> wanted = cache.get(interval);
        if (cache.ofIndex(interval.before().index()) instanceof Waypoints.Interval previous
                && (previous.before().index() == 0
                        || cache.ofIndex(previous.before().index()) != null)) {
            Waypoints.Interval next = interval;
            for (int ahead = 0;
                    ahead < mostAhead && next.last().index() < catalog.start().index();
                    ahead++) {
                next = ofIndex(next.last().index() + 1);
                sendAhead(next);
            }
        }
        return wanted;
    }

    private void sendAhead(Waypoints.Interval interval) {
        if (interval.bytes() <= 2L * Waypoint.SPACING_BYTES && cache.comingCount() <= mostAhead) cache.get(interval);
    }

    private Waypoints.Interval ofIndex(long index) {
        return cache.ofIndex(index) instanceof Waypoints.Interval known
                ? known
                : firstThat(entry -> entry.index() >= index);
    }

    private Waypoints.Interval ofPosition(long position) {
        return cache.ofPosition(position) instanceof Waypoints.Interval known
                ? known
                : firstThat(entry -> entry.chain().position() >= position);
    }

    /** Waypoints that do not reach the start may be another log's. */
    private Waypoints.Interval firstThat(Predicate<Fingerprint> reaches) {
        try {
            if (catalog.start().index() <= waypoints.last().index()
                    && waypoints.firstThat(reaches) instanceof Waypoints.Interval found) return found;
            throw new DroppedLogException("it is still fetching the hashes to check them against");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the log in " + catalog.directory, e);
        }
    }
}
