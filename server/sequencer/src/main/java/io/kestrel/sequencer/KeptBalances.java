package io.kestrel.sequencer;

import java.nio.LongBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides which tags of {@link RuledTags} keep their balances. Tags whose balances are all equal, as most seats' are, share them. */
final class KeptBalances {
    /** Holds a tag under all the rules that there can be, twice. */
    private static final long LEAST_ROOM_BYTES = 4 << 20;

    private static final long ROOM_BYTES_A_TAG = 64;
    private static final int MOST_SHARED = 256;

    /** An array's header, and its entry among the shared ones. */
    private static final int OVERHEAD_BYTES = 32;

    /** A group's balances may all be judged in the serial step, so this bounds its time too. */
    private static final int GROUP_BYTES_A_VALUE = 44;

    private final MemoryGrant grant;
    private final boolean keepsAll;
    private final long roomBytes;
    private final Map<LongBuffer, long[]> shared = new HashMap<>();
    private long heldBytes;

    /** @param keepsAll for a member of a group, whose tags the members before it may move within the serial step */
    KeptBalances(MemoryGrant grant, boolean keepsAll, int tags) {
        this.grant = grant;
        this.keepsAll = keepsAll;
        this.roomBytes = LEAST_ROOM_BYTES + ROOM_BYTES_A_TAG * tags;
    }

    /** For a tag's first count. It leaves half of the room to tags that turn out to move. Null if they are not to be kept. */
    long @Nullable [] keepFirst(long[] values) {
        if (keepsAll) {
            grant.take((long) GROUP_BYTES_A_VALUE * values.length);
            heldBytes += (long) GROUP_BYTES_A_VALUE * values.length;
            return values;
        }
        if (shared.get(LongBuffer.wrap(values)) instanceof long[] same) return same;
        if (!tryTake(values, roomBytes / 2)) return null;
        if (shared.size() < MOST_SHARED) shared.put(LongBuffer.wrap(values), values);
        return values;
    }

    /** For a tag that has moved, in place of what it had. */
    @SuppressWarnings("ReferenceEquality") // An equal array that is not the shared one has room of its own.
    long @Nullable [] keepNext(long @Nullable [] before, long[] values) {
        boolean hasItsOwnRoom = before != null && shared.get(LongBuffer.wrap(before)) != before;
        if (hasItsOwnRoom) return values;
        if (shared.get(LongBuffer.wrap(values)) instanceof long[] same) return same;
        return tryTake(values, roomBytes) ? values : null;
    }

    long heldBytes() {
        return heldBytes;
    }

    private boolean tryTake(long[] values, long mostBytes) {
        long bytes = OVERHEAD_BYTES + (long) Long.BYTES * values.length;
        if (heldBytes + bytes > mostBytes || !grant.tryTake(bytes)) return false;
        heldBytes += bytes;
        return true;
    }
}
