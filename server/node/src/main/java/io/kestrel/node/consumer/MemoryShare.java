package io.kestrel.node.consumer;

import static io.kestrel.model.Invariants.check;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which messages one consumer has room for. Every message comes into memory through one of its gates.
 *
 * <p>A message whose order keys do not fit waits outside until none of them is in use. It then comes in without them, and no other
 * comes in until it has left or has got its keys. So it passes nothing on its keys, and nothing passes it.
 */
final class MemoryShare {
    /** So much may go beyond a limit, which spares ordinary messages the wait at its edge. */
    static final int SLACK_BYTES = 4 << 10;

    /** What a message that was turned away waits for: that room or that key, or with no key, for all else to have left. */
    private record Obstacle(long bytes, @Nullable String key) {}

    private final OrderKeys keys;
    private long mostBytes;
    private long mostRestoredBytes;
    /** Of the open and the settling messages. */
    private long messageBytes;

    private @Nullable OpenMessage keyless;
    /** What its keys would take. Zero if it has too many to track at all. */
    private long missingKeyBytes;

    /** For messages beyond the frontier, which also wait for those that are deferred. */
    final Gate found = new Gate(true, () -> mostBytes);
    /** For messages that were deferred or parked. Deferrals that fill the share must not keep them out. */
    final Gate returning = new Gate(false, () -> mostBytes);
    /** For the open messages of an earlier leader. */
    final Gate restored = new Gate(false, () -> mostRestoredBytes);

    MemoryShare(OrderKeys keys) {
        this.keys = keys;
    }

    /** @param spareBytes what no consumer uses. An earlier leader's state may take that too, since its share may have been larger. */
    void resize(long newMostBytes, long spareBytes) {
        mostBytes = newMostBytes;
        mostRestoredBytes = Math.max(newMostBytes, heapBytes() + spareBytes);
    }

    long heapBytes() {
        return messageBytes + keys.deferredBytes();
    }

    long roomForStoredDeferrals() {
        return Math.max(mostBytes, mostRestoredBytes - messageBytes) + SLACK_BYTES;
    }

    boolean isHalfFull() {
        return messageBytes >= mostBytes / 2;
    }

    /** Whether messages that only wait are taking the room of those that could go out. */
    boolean isCrowded() {
        return heapBytes() >= (isHalfFull() ? mostBytes - mostBytes / 4 : mostBytes);
    }

    /** Whether it is crowded by so much of parked messages, or by the deferrals behind them. One deferral always comes back. */
    boolean isCrowdedByParking(long heldBytes) {
        return isCrowded()
                && (heldBytes > mostBytes / 4 || (keys.deferredBytes() > mostBytes / 2 && keys.deferredCount() > 1));
    }

    /** So few deferrals do not crowd it again at once. */
    long roomForEvictedDeferrals() {
        return mostBytes / 4;
    }

    long roomForFreedKeys() {
        return mostBytes / 4 + SLACK_BYTES;
    }

    /** Whether the deferrals would fit the share with those of this message. */
    boolean hasRoomToDefer(MessageOutline outline) {
        return keys.deferredBytes() + bytesToDefer(outline) <= mostBytes;
    }

    private long bytesToDefer(MessageOutline outline) {
        long bytes = 0;
        for (String key : outline.orderKeys()) bytes += keys.isDeferred(key) ? 0 : OrderKeys.heapBytes(key);
        return bytes;
    }

    /** The message that lacks its keys, if there is room for them. */
    @Nullable
    OpenMessage awaitingKeys() {
        return missingKeyBytes > 0 && messageBytes + missingKeyBytes <= mostBytes ? keyless : null;
    }

    /** Whether a message lacks its keys only because of others. */
    boolean needsRoomForKeys() {
        return keyless != null && missingKeyBytes > 0 && missingKeyBytes < mostBytes && awaitingKeys() == null;
    }

    boolean lacksItsKeys(OpenMessage message) {
        return message.equals(keyless);
    }

    /** For what is kept of handlers that outlast their messages. It comes on top of the share. */
    long roomForHandlers() {
        return mostBytes / 2 + 4 * SLACK_BYTES;
    }

    void giveKeys(MessageOutline whole) {
        if (!(keyless instanceof OpenMessage message) || message.position != whole.first()) return;
        messageBytes += missingKeyBytes;
        keyless = null;
        message.outline = whole;
        keys.join(message);
        check(message.keysAwaited == 0, "a message came in beside one that lacked its keys");
    }

    void release(OpenMessage message) {
        messageBytes -= message.outline.heapBytes();
        if (message.equals(keyless)) keyless = null;
    }

    final class Gate {
        private final boolean countsDeferrals;
        private final LongSupplier limit;
        private @Nullable Obstacle obstacle;

        private Gate(boolean countsDeferrals, LongSupplier limit) {
            this.countsDeferrals = countsDeferrals;
            this.limit = limit;
        }

        /** A consumer that holds nothing takes a message however small its share is. */
        boolean isOpen() {
            return keyless == null && (usedBytes() == 0 || usedBytes() < limit.getAsLong()) && !isAwaited();
        }

        /** Whether the message that it last turned away must still wait. Until then it need not be read again. */
        boolean isAwaited() {
            if (obstacle instanceof Obstacle(long bytes, String key)
                    && (key == null ? usedBytes() == 0 : !isBusy(key) || fits(bytes))) obstacle = null;
            return obstacle != null;
        }

        /** Null if it must wait. Otherwise it has joined the lines of its keys. */
        @Nullable
        OpenMessage admit(MessageOutline outline) {
            if (!isOpen()) return null;
            long bytes = outline.heapBytes();
            boolean hasKeys = !outline.goesAlone() && (outline.orderKeys().isEmpty() || fits(bytes));
            obstacle = hasKeys ? null : obstacleTo(outline, bytes);
            if (obstacle != null) return null;
            var message = new OpenMessage(hasKeys ? outline : outline.withoutKeys());
            if (!hasKeys) {
                keyless = message;
                missingKeyBytes = bytes - message.outline.heapBytes();
            }
            messageBytes += message.outline.heapBytes();
            keys.join(message);
            return message;
        }

        /** Whether it would be turned away until a line of one of its keys has gone, which may be never. */
        boolean wouldAwaitALine(MessageOutline outline) {
            return !fits(outline.heapBytes()) && outline.orderKeys().stream().anyMatch(key -> keys.lineLength(key) > 0);
        }

        boolean awaitsAKey() {
            return isAwaited() && obstacle instanceof Obstacle(long _, String key) && key != null;
        }

        void forgetObstacle() {
            obstacle = null;
        }

        /** For a message that has a key in use. */
        boolean admitsDeferralOf(MessageOutline outline) {
            long bytes = bytesToDefer(outline);
            if (fits(bytes)) return true;
            obstacle = obstacleTo(outline, bytes);
            return false;
        }

        private @Nullable Obstacle obstacleTo(MessageOutline outline, long bytes) {
            if (outline.goesAlone()) return usedBytes() == 0 ? null : new Obstacle(bytes, null);
            for (String key : outline.orderKeys()) {
                if (isBusy(key)) return new Obstacle(bytes, key);
            }
            return null;
        }

        private boolean isBusy(String key) {
            return keys.lineLength(key) > 0 || (countsDeferrals && keys.isDeferred(key));
        }

        private boolean fits(long bytes) {
            return bytes <= SLACK_BYTES || usedBytes() + bytes <= limit.getAsLong();
        }

        private long usedBytes() {
            return countsDeferrals ? heapBytes() : messageBytes;
        }
    }
}
