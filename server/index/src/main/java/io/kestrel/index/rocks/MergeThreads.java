package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexClosedException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link Merges} that are due. */
final class MergeThreads {
    private static final Logger LOG = LoggerFactory.getLogger(MergeThreads.class);

    /** On a disk that is nearly full, each attempt takes room from the log for a moment. */
    private static final Duration RETRY_WAIT = Duration.ofSeconds(5);

    private final RocksStore store;
    private final Merges merges;
    private final long fileBytes;
    private final List<Thread> threads;
    private final Semaphore changes = new Semaphore(0);
    private volatile long resumeNanos = System.nanoTime();
    private volatile boolean stopping;

    MergeThreads(RocksStore store, Merges merges, int count, long fileBytes) {
        this.store = store;
        this.merges = merges;
        this.fileBytes = fileBytes;
        // A merge that takes hours must leave one for new files.
        this.threads = Stream.generate(
                        () -> Thread.ofPlatform().name("index-merge").daemon().unstarted(this::run))
                .limit(Math.max(2, count))
                .toList();
    }

    void start() {
        merges.pacer.start();
        threads.forEach(Thread::start);
    }

    /** After the tables have changed. */
    void wake() {
        if (changes.availablePermits() < threads.size()) changes.release(threads.size());
    }

    /** It does not wait. Closing the store ends a merge that is under way. */
    void stop() {
        stopping = true;
        merges.pacer.stop();
        wake();
    }

    private void run() {
        try {
            while (!stopping) {
                if (step()) wake();
                else awaitChange();
            }
        } catch (DamagedIndexException | IndexClosedException | InterruptedException e) {
            // Damage has been remembered.
            LOG.debug("Stopped merging the index's files", e);
        } catch (RuntimeException | Error e) {
            LOG.error("Stopped merging the files of the index in {}", store.folder, e);
            store.remember(new DamagedIndexException("merging the index in " + store.folder + " failed", e));
        }
    }

    private void awaitChange() throws InterruptedException {
        var _ = changes.tryAcquire(RETRY_WAIT.toNanos(), TimeUnit.NANOSECONDS);
    }

    private boolean step() {
        try {
            return System.nanoTime() - resumeNanos >= 0
                    && merges.run(
                            (live, running) -> stopping ? Optional.empty() : MergePlan.next(live, running, fileBytes));
        } catch (UncheckedIOException e) {
            LOG.debug("Cannot merge the index's files now", e);
            merges.onFailure(e);
            resumeNanos = System.nanoTime() + RETRY_WAIT.toNanos();
            return false;
        }
    }
}
