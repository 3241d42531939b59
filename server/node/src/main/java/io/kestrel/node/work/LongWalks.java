package io.kestrel.node.work;

import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.node.api.Caller;
import java.util.ArrayList;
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
 */
final class LongWalks {
    private final Semaphore cores;
    private final Map<Long, Integer> byClient = new HashMap<>();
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

        /** @param onLong runs once, before the first wait */
        Walk(Caller caller, Runnable onLong) {
            this.caller = caller;
            this.onLong = onLong;
        }

        void pause() {
            if (caller.charge().isAbandoned()) throw new OutOfTimeException();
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
        if (byClient.getOrDefault(walk.caller.client(), 0) >= mostWalks - walks.size()) return false;
        byClient.merge(walk.caller.client(), 1, Integer::sum);
        walks.add(walk);
        if (preferred == null) preferred = walk;
        return true;
    }

    private synchronized void leave(Walk walk) {
        byClient.computeIfPresent(walk.caller.client(), (_, held) -> held == 1 ? null : held - 1);
        walks.remove(walk);
        if (walk.equals(preferred)) preferred = walks.isEmpty() ? null : walks.getLast();
    }
}
