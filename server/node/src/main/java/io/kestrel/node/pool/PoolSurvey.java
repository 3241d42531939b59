package io.kestrel.node.pool;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.api.Caller;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.MemoryGrant;
import io.kestrel.sequencer.pick.PoolLayout;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Reads a pool and counts its balances in this node's index. The leader does so to use the pool, and the other voters to check it. */
record PoolSurvey(IndexedLog indexed, Workers workers) {
    /** On a cold disk a pool's balances may take a read each. */
    static final Duration LONGEST = Duration.ofMinutes(2);

    /** The digest of a pool that does not exist. */
    static final long NO_POOL = 0;

    /** All surveys count as one client of the pool of threads, and work there in short slices. */
    private static final long CLIENT = 0x706f6f6cL;

    private static final int PLACES_A_SLICE = 2048;
    private static final int SLICES_AT_ONCE = 3;

    /** As the pool and the rules are once the index has reached this head, or later. Empty if there is no such pool. */
    CompletableFuture<Optional<PoolLayout>> read(String name, ChainHead head, MemoryGrant grant) {
        Caller caller = newCaller();
        return reach(head, caller).thenCompose(_ -> workers.reads().submit(caller, () -> readNow(name, grant), true));
    }

    private Optional<PoolLayout> readNow(String name, MemoryGrant grant) {
        IndexView view = indexed.view();
        if (!(PoolRows.header(name, view) instanceof PoolRows.Header header)) return Optional.empty();
        grant.take(header.bytes());
        return Optional.of(new PoolLayout(
                PoolRows.content(header, view), header.places(), view.end().rules(), grant));
    }

    /** Its cells' balances as of exactly this head. */
    CompletableFuture<long[]> count(PoolLayout pool, ChainHead head, BooleanSupplier isWanted) {
        Caller caller = newCaller();
        return reach(head, caller).thenCompose(view -> {
            var count = new Count(pool, head.position(), caller, isWanted);
            var slices =
                    new CompletableFuture<?>[Math.min(SLICES_AT_ONCE, Math.ceilDiv(pool.places(), PLACES_A_SLICE))];
            Arrays.setAll(slices, _ -> count.goOn());
            return CompletableFuture.allOf(slices).thenApply(_ -> count.balances);
        });
    }

    private final class Count {
        private final PoolLayout pool;
        private final long position;
        private final Caller caller;
        private final BooleanSupplier isWanted;
        private final long[] balances;
        private final AtomicInteger next = new AtomicInteger();

        Count(PoolLayout pool, long position, Caller caller, BooleanSupplier isWanted) {
            this.pool = pool;
            this.position = position;
            this.caller = caller;
            this.isWanted = isWanted;
            this.balances = new long[pool.cells()];
        }

        CompletableFuture<Void> goOn() {
            int from = next.getAndAdd(PLACES_A_SLICE);
            if (from >= pool.places()) return CompletableFuture.allOf();
            if (!isWanted.getAsBoolean()) return CompletableFuture.failedFuture(PoolRows.changed());
            return workers.reads().submit(caller, () -> countFrom(from), true).thenCompose(_ -> goOn());
        }

        private boolean countFrom(int from) {
            IndexView view = indexed.view();
            var log = IndexHistory.asOf(view, position, view.end().closedKeys());
            pool.count(log, from, Math.min(pool.places(), from + PLACES_A_SLICE), balances);
            return true;
        }
    }

    private CompletableFuture<IndexView> reach(ChainHead head, Caller caller) {
        return indexed.reach(head.position(), head.timestampMillis(), caller.deadlineNanos());
    }

    private Caller newCaller() {
        return new Caller(CLIENT, workers.env().nanoTime() + LONGEST.toNanos());
    }
}
