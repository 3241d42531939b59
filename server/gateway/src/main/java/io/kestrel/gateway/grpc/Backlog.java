package io.kestrel.gateway.grpc;

import io.kestrel.gateway.call.Budget;
import java.util.ArrayDeque;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one stream whose requests have not all been taken. It tells a burst from an overload: a burst ends, but
 * in an overload more keeps coming while the oldest still wait. Once it holds a second of arrivals, all but the newest are
 * excess, and it stays that short until the overload is over. See journal/overload.md.
 */
final class Backlog {
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long OVERLOADED_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A client with only a few dozen requests waiting is not the cause. Refused, it would just send them again. */
    private static final int MODEST_BYTES = 24 << 10;

    private static final long UNBOUNDED = Long.MAX_VALUE;
    private static final int LARGE_BYTES = 512 << 10;
    private static final int MESSAGE_OVERHEAD_BYTES = 256;

    /** @param pinned the history that its requests are for */
    record Message(RequestsReader requests, @Nullable UUID pinned, long arrivalNanos, int bytes, int charge) {}

    private final ArrayDeque<Message> messages = new ArrayDeque<>(4);
    private final Budget.Share room;
    private long waitingBytes;
    private boolean full;
    private boolean pressed;
    private long pressedSinceNanos;

    /** Set when an overload fills the room. The older half is then refused, so that reading can go on. */
    private long mostBytes = UNBOUNDED;

    private boolean overloaded;
    private long lastExcessNanos;

    Backlog(Budget.Share room) {
        this.room = room;
    }

    void add(RequestsReader requests, int bytes, @Nullable UUID pinned, long nowNanos) {
        // A stream may always have one message, so one that keeps up never touches the shared budget.
        int charge = messages.isEmpty() ? 0 : bytes + MESSAGE_OVERHEAD_BYTES;
        if (charge == 0 && !full) pressed = false;
        full = charge == 0 ? bytes > LARGE_BYTES : !room.tryHold(charge);
        messages.add(new Message(requests, pinned, nowNanos, bytes, full ? 0 : charge));
        waitingBytes += bytes;
        if (overloaded && nowNanos - lastExcessNanos > CALM_NANOS) overloaded = false;
        boolean overflowing = full && charge > 0 && (overloaded || isStillPressed(nowNanos));
        mostBytes = overflowing ? waitingBytes / 2 : UNBOUNDED;
    }

    /** Without room for a second of arrivals, the sign of overload is that the room fills again and again. */
    private boolean isStillPressed(long nowNanos) {
        if (!pressed) pressedSinceNanos = nowNanos;
        pressed = true;
        return nowNanos - pressedSinceNanos > BURST_NANOS / 2;
    }

    /** If not, flow control must hold the client back. */
    boolean hasRoom() {
        return !full || isEmpty() || (mostBytes != UNBOUNDED && waitingBytes <= mostBytes);
    }

    boolean isEmpty() {
        return oldest() == null;
    }

    /** The oldest message that has a request left. */
    @Nullable
    Message oldest() {
        while (messages.peek() instanceof Message first && !first.requests().hasNext()) drop();
        return messages.peek();
    }

    /** Whether the next request of the oldest message is to be refused. */
    boolean isExcess(Message oldest) {
        long newestNanos = messages.getLast().arrivalNanos();
        long mostNanos = overloaded ? OVERLOADED_NANOS : BURST_NANOS;
        boolean tooLong = waitingBytes > MODEST_BYTES && newestNanos - oldest.arrivalNanos() > mostNanos;
        if (!tooLong && waitingBytes <= mostBytes) return false;
        overloaded = true;
        lastExcessNanos = newestNanos;
        return true;
    }

    void clear() {
        while (!messages.isEmpty()) drop();
    }

    private void drop() {
        Message oldest = messages.remove();
        waitingBytes -= oldest.bytes();
        if (oldest.charge() > 0) room.release(oldest.charge());
    }
}
