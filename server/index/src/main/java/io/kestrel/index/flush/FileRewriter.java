package io.kestrel.index.flush;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.rocks.OutdatedFiles;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works through the {@link OutdatedFiles} on a thread of its own, since one file takes longer than a flush may wait. */
public final class FileRewriter {
    private static final Logger LOG = LoggerFactory.getLogger(FileRewriter.class);
    /** It rests this many times as long as it works, and so takes at most a quarter of a core. */
    private static final int REST_FACTOR = 3;

    private static final Duration MERGE_WAIT = Duration.ofSeconds(1);
    /** On a disk that is nearly full, each attempt takes room from the log for a moment. */
    private static final Duration RETRY_WAIT = Duration.ofMinutes(1);

    private final OutdatedFiles files;
    private final Predicate<UncheckedIOException> stopIfTheDiskHasFailed;
    private final CountDownLatch stopped = new CountDownLatch(1);

    public FileRewriter(OutdatedFiles files, Predicate<UncheckedIOException> stopIfTheDiskHasFailed) {
        this.files = files;
        this.stopIfTheDiskHasFailed = stopIfTheDiskHasFailed;
    }

    public void start() {
        Thread.ofPlatform().name("index-rewrite").daemon().start(this::run);
    }

    /** It does not wait. Closing the store ends a rewrite that is under way. */
    public void stop() {
        stopped.countDown();
    }

    private void run() {
        try {
            boolean announced = false;
            for (Duration rest = Duration.ZERO; !stopped.await(rest.toNanos(), TimeUnit.NANOSECONDS); ) {
                try {
                    if (files.count() == 0) {
                        if (announced) LOG.info("The index's older files have been rewritten.");
                        return;
                    }
                    if (!announced)
                        LOG.info("Rewriting {} older files of the index, to make look-ups cheaper.", files.count());
                    announced = true;
                    rest = step();
                } catch (UncheckedIOException e) {
                    if (stopIfTheDiskHasFailed.test(e)) return;
                    LOG.debug("Cannot rewrite a file of the index now", e);
                    rest = RETRY_WAIT;
                }
            }
        } catch (DamagedIndexException | IndexClosedException | InterruptedException e) {
            // Damage has been remembered.
            LOG.debug("Stopped rewriting the index's files", e);
        }
    }

    /** Returns how long to rest. */
    private Duration step() {
        if (files.mustGiveWay()) return MERGE_WAIT;
        long start = System.nanoTime();
        files.rewriteOne();
        return Duration.ofNanos(REST_FACTOR * (System.nanoTime() - start));
    }
}
