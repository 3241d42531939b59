package io.kestrel.node.work;

import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.node.api.Caller;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The walks of the index that have turned out long. Each keeps the thread that it began on, so nothing is begun again, and they
 * take turns at a few cores, so that opening more connections does not get them more.
 *
 * <p>With equal turns a crowd of them would all miss their deadlines, again and again. So one at a time is preferred until it
 * ends: its turn is as long as all the others' together. It is the newest, which has the most time left.
 *
 * <p>A token may use every place, but only while no other wants one. The token that holds the most then gives one up.
 */
final class LongWalks {
    private final Semaphore cores;
    /** The oldest first. */
    private final List<Walk> walks = new ArrayList<>();

    private final int mostWalks;
    private volatile @Nullable Walk preferred;

    LongWalks(int cores, int mostWalks) {
        this.cores = new Semaphore(cores, true);
        this.mostWalks = mostWalks;
    }

    /** One piece of work, which is paused between the stretches of its walk. For its own thread. */
    final class Walk implements AutoCloseable {
        private final Caller caller;
        private final Runnable onLong;
        private boolean isLong;
        private boolean hasCore;
        private int stretchesInTurn;
        private volatile boolean evicted;

        /** @param onLong runs once, before the first wait */
        Walk(Caller caller, Runnable onLong) {
            this.caller = caller;
            this.onLong = onLong;
        }

        void pause() {
            if (caller.charge().isAbandoned()) throw new OutOfTimeException();
            if (evicted) throw Unavailable.overloaded();
            if (!isLong) {
                if (!tryEnter(this)) throw Unavailable.overloaded();
                isLong = true;
                onLong.run();
            }
            if (hasCore && equals(preferred) && ++stretchesInTurn < cores.getQueueLength()) return;
            stretchesInTurn = 0;
            if (hasCore) cores.release();
            hasCore = false;
            try {
                hasCore = cores.tryAcquire(caller.nanosLeft(), TimeUnit.NANOSECONDS);
            } catch (InterruptedException e) {
                throw new IllegalStateException("a pool's threads are never interrupted", e);
            }
            if (!hasCore) throw new OutOfTimeException();
        }

        boolean isLong() {
            return isLong;
        }

        @Override
        public void close() {
            if (hasCore) cores.release();
            if (isLong) leave(this);
        }
    }

    /** A client may hold only as many as are still free, so that there is room for one that holds few. */
    private synchronized boolean tryEnter(Walk walk) {
        long held = walks.stream()
                .filter(other -> other.caller.client() == walk.caller.client())
                .count();
        if (held >= mostWalks - walks.size() && !tryEvictFor(walk.caller.token())) return false;
        walks.add(walk);
        if (preferred == null) preferred = walk;
        return true;
    }

    /**
     * Ends the newest walk of the token that holds the most, which has the least to lose, and never the preferred one. That token
     * is left with no fewer than this one, so the two cannot go on evicting each other.
     */
    private boolean tryEvictFor(long token) {
        Map<Long, Integer> held = new HashMap<>();
        for (Walk walk : walks) held.merge(walk.caller.token(), 1, Integer::sum);
        int most = Collections.max(held.values());
        if (most < held.getOrDefault(token, 0) + 2) return false;
        Walk newest = walks.reversed().stream()
                .filter(walk -> held.getOrDefault(walk.caller.token(), 0) == most && !walk.equals(preferred))
                .findFirst()
                .orElseThrow();
        newest.evicted = true;
        walks.remove(newest);
        return true;
    }

    private synchronized void leave(Walk walk) {
        walks.remove(walk);
        if (walk.equals(preferred)) preferred = walks.isEmpty() ? null : walks.getLast();
    }
}
