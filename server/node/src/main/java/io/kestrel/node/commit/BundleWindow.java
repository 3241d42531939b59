package io.kestrel.node.commit;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How much of a front's resolved appends is on its way to a verdict. While that is full the front resolves no more. So the leader's
 * queue stays short, and findings do not go stale in it, however much is offered.
 */
final class BundleWindow {
    private final long mostBytes;
    private final Runnable onRoom;
    private final AtomicLong takenBytes = new AtomicLong();

    BundleWindow(long mostBytes, Runnable onRoom) {
        this.mostBytes = mostBytes;
        this.onRoom = onRoom;
    }

    boolean hasRoom() {
        return takenBytes.get() < mostBytes;
    }

    /** With or without room. Returns what gives it back, which may be run more than once. */
    Runnable take(long bytes) {
        takenBytes.addAndGet(bytes);
        var isTaken = new AtomicBoolean(true);
        return () -> {
            if (!isTaken.getAndSet(false)) return;
            long before = takenBytes.getAndAdd(-bytes);
            if (before >= mostBytes && before - bytes < mostBytes) onRoom.run();
        };
    }
}
