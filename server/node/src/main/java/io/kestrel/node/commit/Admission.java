package io.kestrel.node.commit;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Bounds the bytes of appends that are between acceptance and verdict. A client may hold at most half of what is still
 * free, so a greedy one fills only its own share and a modest one always finds room.
 */
final class Admission {
    /** Clients that share a slot share an allowance, which is harmless and keeps this table from growing. */
    private static final int SLOTS = 4096;

    private final long capacityBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLongArray heldByClient = new AtomicLongArray(SLOTS);

    Admission(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    boolean admit(PendingAppend pending) {
        int slot = Long.hashCode(pending.caller.client()) & (SLOTS - 1);
        // Capped, so that the largest legal append fits even a small node, and leaves room there.
        long charge = Math.min(pending.weightBytes, capacityBytes / 4);
        if (2 * (heldByClient.get(slot) + charge) > capacityBytes - heldBytes.get()) return false;
        add(slot, charge);
        pending.whenItLeavesPipeline(() -> add(slot, -charge));
        return true;
    }

    long heldBytes() {
        return heldBytes.get();
    }

    private void add(int slot, long bytes) {
        heldByClient.addAndGet(slot, bytes);
        heldBytes.addAndGet(bytes);
    }
}
