package io.kestrel.index.memtable;

import io.kestrel.index.encoding.Parity;
import io.kestrel.index.encoding.PostingRun;
import io.kestrel.index.encoding.TypeCodes;
import org.jspecify.annotations.Nullable;

/** A name's postings in one {@link Memtable}. Each is an int: a bit of {@link Parity}, the distance from {@code after}, then the type code. */
public record MemtableRun(
        long after, long through, int[] pool, int start, int size, AmountLists.@Nullable OfTag amounts)
        implements PostingRun {
    /** The most events that one memtable can hold. */
    static final int MAX_DISTANCE = (1 << (Integer.SIZE - 1 - TypeCodes.BITS)) - 1;

    static int posting(long distance, int typeCode) {
        return (int) Parity.evened((distance << TypeCodes.BITS) | typeCode, Integer.SIZE - 1);
    }

    /** Widening adds 32 ones or none, and so keeps the parity. */
    static int distanceOf(int posting) {
        return ((int) Parity.checked(posting) & Integer.MAX_VALUE) >>> TypeCodes.BITS;
    }

    @Override
    public long position(int index) {
        return after + distanceOf(pool[start + index]);
    }

    @Override
    public int typeCode(int index) {
        return (int) Parity.checked(pool[start + index]) & TypeCodes.MAX;
    }

    @Override
    public boolean hasAmounts() {
        return amounts != null;
    }

    @Override
    public long amount(int index) {
        return amounts == null ? NO_AMOUNT : amounts.amountAt(position(index), typeCode(index));
    }

    /** How many of the postings from one index up to another have this type. */
    int countOfType(int code, int from, int to) {
        int count = 0;
        int all = 0;
        for (int at = start + from; at < start + to; at++) {
            count += (((pool[at] & TypeCodes.MAX) ^ code) - 1) >>> 31;
            all ^= pool[at];
        }
        Parity.checked(all);
        return count;
    }
}
