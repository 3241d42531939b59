package io.kestrel.index.derived;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.log.io.BusyCores;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that loads, builds and saves one {@link DerivedStructure}. */
public final class Upkeep {
    private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
    private static final Duration IDLE_WAIT = Duration.ofMillis(250);

    private final DerivedStructure structure;
    private final IndexStore database;
    private final BooleanSupplier canWait;
    private final Predicate<UncheckedIOException> stopIfTheDiskHasFailed;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::run);
    private final BusyCores cores = new BusyCores();
    private volatile boolean stopping;

    private Upkeep(
            DerivedStructure structure,
            IndexStore database,
            BooleanSupplier canWait,
            Predicate<UncheckedIOException> stopIfTheDiskHasFailed) {
        this.structure = structure;
        this.database = database;
        this.canWait = canWait;
        this.stopIfTheDiskHasFailed = stopIfTheDiskHasFailed;
    }

    /**
     * @param canWait whether it may give way on busy cores
     * @param stopIfTheDiskHasFailed is told of each failed step. If it says no, that was a shortage, and the step is tried again.
     */
    public static Upkeep start(
            String threadName,
            DerivedStructure structure,
            IndexStore database,
            BooleanSupplier canWait,
            Predicate<UncheckedIOException> stopIfTheDiskHasFailed) {
        var upkeep = new Upkeep(structure, database, canWait, stopIfTheDiskHasFailed);
        upkeep.thread.setName(threadName);
        upkeep.thread.start();
        return upkeep;
    }

    private void run() {
        try {
            while (!stopping && database.damage() == null) {
                if (step()) cores.giveWay(() -> !stopping && canWait.getAsBoolean() ? 1 : 0);
                else LockSupport.parkNanos(IDLE_WAIT.toNanos());
            }
        } catch (DamagedIndexException damage) {
            database.remember(damage);
        } catch (RuntimeException | Error e) {
            LOG.error("{} has stopped", thread.getName(), e);
            database.remember(
                    new DamagedIndexException("the upkeep of the index in " + database.folder() + " failed", e));
        } finally {
            ended.complete(true);
        }
    }

    private boolean step() {
        try {
            return structure.upkeep();
        } catch (UncheckedIOException e) {
            if (stopIfTheDiskHasFailed.test(e)) stopping = true;
            else LOG.debug("{} will try again", thread.getName(), e);
            return false;
        }
    }

    /** No further step begins. */
    public void stop() {
        stopping = true;
        LockSupport.unpark(thread);
    }

    public void stopAndWait() {
        stop();
        ended.join();
    }
}
