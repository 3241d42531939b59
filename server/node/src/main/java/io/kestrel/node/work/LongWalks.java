package io.kestrel.node.work;

import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.node.api.Caller;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The walks of the index that have turned out long. Each keeps the thread that it began on, so nothing is begun again, and they
 * take turns at a few cores, so that opening more connections does not get them more.
 */
final class LongWalks {
    private final Semaphore cores;
    private final Map<Long, Integer> byClient = new HashMap<>();
    private int free;

    LongWalks(int cores, int mostWalks) {
        this.cores = new Semaphore(cores, true);
        this.free = mostWalks;
    }

    /** One piece of work, which is paused between the stretches of its walk. For its own thread. */
    final class Walk implements AutoCloseable {
        private final Caller caller;
        private final Runnable onLong;
        private boolean isLong;
        private boolean hasCore;

        /** @param onLong runs once, before the first wait */
        Walk(Caller caller, Runnable onLong) {
            this.caller = caller;
            this.onLong = onLong;
        }

        void pause() {
            if (caller.charge().isAbandoned()) throw new OutOfTimeException();
            if (!isLong) {
                if (!tryEnter(caller.client())) throw Unavailable.overloaded();
                isLong = true;
                onLong.run();
            }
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
            if (isLong) leave(caller.client());
        }
    }

    /** A client may hold only as many as are still free, so that there is room for one that holds few. */
    private synchronized boolean tryEnter(long client) {
        if (byClient.getOrDefault(client, 0) >= free) return false;
        byClient.merge(client, 1, Integer::sum);
        free--;
        return true;
    }

    private synchronized void leave(long client) {
        byClient.computeIfPresent(client, (_, walks) -> walks == 1 ? null : walks - 1);
        free++;
    }
}
