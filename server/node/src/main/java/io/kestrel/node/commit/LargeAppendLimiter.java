package io.kestrel.node.commit;

import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.NodeEnvironment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Keeps large appends from filling the way to the log, where nothing can overtake. While there are small appends too, only
 * a batch's worth of large ones is under way at once, and each leaves its room empty for as long again as it took. Their
 * clients are served in rotation. One that waits here has not been judged, so it can still be Refused. See journal/overload.md.
 */
final class LargeAppendLimiter {
    private static final int LARGE_MEMBER_BYTES = 64 << 10;
    private static final long COMPANY_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** One that took longer met a fault, which says nothing about its cost. */
    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long LONGEST_COUNT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final NodeEnvironment env;
    private final int roomBytes;
    private final Deadlines deadlines;
    private final Consumer<PendingAppend> onward;
    /** By client, in the order in which they are served. The memory account bounds it. */
    private final LinkedHashMap<Long, ArrayDeque<PendingAppend>> waiting = new LinkedHashMap<>();

    private volatile boolean sawSmall;
    private long sawSmallNanos;
    private long takenBytes;

    LargeAppendLimiter(int roomBytes, Deadlines deadlines, Consumer<PendingAppend> onward) {
        this.env = deadlines.env();
        this.sawSmallNanos = env.nanoTime() - COMPANY_NANOS;
        this.roomBytes = roomBytes;
        this.deadlines = deadlines;
        this.onward = onward;
    }

    /** Returns false for a small append. A large one goes onward when there is room, which may be now. */
    boolean holds(PendingAppend pending) {
        if (!isLarge(pending)) {
            if (!sawSmall) sawSmall = true;
            return false;
        }
        join(pending);
        pending.whenItLeavesPipeline(() -> withdraw(pending));
        release();
        return true;
    }

    /** A crowd's groups are not large for having many members: a loser must reach its line quickly. */
    private boolean isLarge(PendingAppend pending) {
        return pending.weightBytes > LARGE_MEMBER_BYTES
                && (pending.weightBytes > roomBytes
                        || pending.weightBytes / pending.group.members() > LARGE_MEMBER_BYTES);
    }

    private void release() {
        for (PendingAppend pending : takeThoseThatFit()) {
            var room = new Room(pending);
            deadlines.watch(room);
            pending.whenItLeavesPipeline(room::rest);
            onward.accept(pending);
        }
    }

    /** What one append has taken. */
    private final class Room implements Deadlines.Watched {
        private final PendingAppend pending;
        private final long takenNanos = env.nanoTime();
        private final AtomicBoolean isTaken = new AtomicBoolean(true);

        Room(PendingAppend pending) {
            this.pending = pending;
        }

        /** An append with a costly condition is not yet on the way to the log, and may not be for an hour. */
        @Override
        public boolean isOver(long nowNanos) {
            if (pending.state() instanceof AppendState.Counting && nowNanos - takenNanos > LONGEST_COUNT_NANOS) free();
            return pending.isAnswered() || !isTaken.get();
        }

        void rest() {
            deadlines.after(Duration.ofNanos(Math.min(env.nanoTime() - takenNanos, LONGEST_REST_NANOS)), this::free);
        }

        private void free() {
            if (!isTaken.getAndSet(false)) return;
            giveBack(pending.weightBytes);
            release();
        }
    }

    private synchronized void join(PendingAppend pending) {
        waiting.computeIfAbsent(pending.caller.client(), _ -> new ArrayDeque<>())
                .add(pending);
    }

    private synchronized void withdraw(PendingAppend pending) {
        ArrayDeque<PendingAppend> line = waiting.get(pending.caller.client());
        if (line != null && line.remove(pending) && line.isEmpty()) waiting.remove(pending.caller.client());
    }

    private synchronized void giveBack(int bytes) {
        takenBytes -= bytes;
    }

    private synchronized List<PendingAppend> takeThoseThatFit() {
        List<PendingAppend> taken = new ArrayList<>();
        boolean alone = !hasCompany();
        while (!waiting.isEmpty() && (alone || takenBytes < roomBytes)) {
            Map.Entry<Long, ArrayDeque<PendingAppend>> client = waiting.pollFirstEntry();
            taken.add(client.getValue().remove());
            takenBytes += taken.getLast().weightBytes;
            if (!client.getValue().isEmpty()) waiting.putLast(client.getKey(), client.getValue());
        }
        return taken;
    }

    private boolean hasCompany() {
        long nowNanos = env.nanoTime();
        if (sawSmall) sawSmallNanos = nowNanos;
        sawSmall = false;
        return nowNanos - sawSmallNanos < COMPANY_NANOS;
    }
}
