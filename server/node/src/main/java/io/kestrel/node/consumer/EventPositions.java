package io.kestrel.node.consumer;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The positions of one message's events. They lie in one append, so a bit stands for each, and none is needed if they are adjacent. */
final class EventPositions {
    private final long first;
    private final int count;
    private final @Nullable BitSet offsets;

    /** @param positions at least one, in order */
    EventPositions(long[] positions) {
        first = positions[0];
        count = positions.length;
        int span = Math.toIntExact(positions[count - 1] - first + 1);
        offsets = span == count ? null : new BitSet(span);
        if (offsets != null) {
            for (long position : positions) offsets.set((int) (position - first));
        }
    }

    long first() {
        return first;
    }

    long last() {
        return first + (offsets == null ? count : offsets.length()) - 1;
    }

    int count() {
        return count;
    }

    /** Beyond the object itself. */
    int heapBytes() {
        return offsets == null ? 0 : offsets.size() / Byte.SIZE;
    }

    long[] toArray() {
        long[] positions = new long[count];
        int offset = -1;
        for (int i = 0; i < count; i++) {
            offset = offsets == null ? i : offsets.nextSetBit(offset + 1);
            positions[i] = first + offset;
        }
        return positions;
    }
}
