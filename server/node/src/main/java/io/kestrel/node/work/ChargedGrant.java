package io.kestrel.node.work;

import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.sequencer.MemoryGrant;

/** Takes the room for a group's balances from its charge. What is given back stays charged, for the next to use. */
public final class ChargedGrant implements MemoryGrant {
    /** Less than the rest of a request takes. */
    private static final int FREE_BYTES = 2 << 10;

    private final Charge charge;
    private long spareBytes = FREE_BYTES;
    private long refusedBytes;

    public ChargedGrant(Charge charge) {
        this.charge = charge;
    }

    @Override
    public boolean tryTake(long bytes) {
        if (!charge.tryGrow(bytes - spareBytes)) return false;
        spareBytes = Math.max(0, spareBytes - bytes);
        return true;
    }

    @Override
    public void take(long bytes) {
        if (tryTake(bytes)) return;
        refusedBytes = bytes - spareBytes;
        throw HeapLimits.refusalOf(charge, refusedBytes, Unavailable.overloaded());
    }

    @Override
    public void giveBack(long bytes) {
        spareBytes += bytes;
    }

    public boolean hasRefused() {
        return refusedBytes > 0;
    }

    /** Whether it would have refused on an idle node too. */
    public boolean hasRefusedForGood() {
        return hasRefused() && !charge.couldGrow(refusedBytes);
    }
}
