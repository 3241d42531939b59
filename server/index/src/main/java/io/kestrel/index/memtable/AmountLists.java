package io.kestrel.index.memtable;

import io.kestrel.index.api.AmountSum;
import io.kestrel.index.encoding.ArrayGrowth;
import io.kestrel.index.encoding.Parity;
import io.kestrel.index.encoding.PostingRun;
import io.kestrel.index.encoding.TypeSums;
import io.kestrel.model.PrefixSums;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The amounts of one {@link Memtable}, by their tags' numbers. They lie apart from the postings, so that tags without any pay
 * nothing. One thread adds while any number read.
 */
final class AmountLists {
    private static final int LIST_BYTES = 64;

    /** One type's amounts on a tag, and the other types' behind them. */
    record OfTag(
            int packedCode, PrefixSums amounts, @Nullable OfTag next) {
        int code() {
            return (int) Parity.unpacked(packedCode);
        }

        long amountAt(long position, int typeCode) {
            OfTag list = this;
            while (list != null && list.code() != typeCode) list = list.next;
            try {
                return list == null || list.amounts.count(position - 1, position) == 0
                        ? PostingRun.NO_AMOUNT
                        : list.amounts.sum(position - 1, position).low();
            } catch (IllegalStateException _) {
                throw Parity.flipped();
            }
        }
    }

    private volatile @Nullable OfTag[] byTag = {};
    private long listBytes;

    void add(int number, int typeCode, long position, long amount) {
        if (number >= byTag.length) byTag = Arrays.copyOf(byTag, ArrayGrowth.toHold(number + 1));
        @Nullable OfTag[] all = byTag;
        OfTag list = all[number];
        while (list != null && list.code() != typeCode) list = list.next;
        if (list == null) {
            list = new OfTag((int) Parity.packed(typeCode), new PrefixSums(), all[number]);
            all[number] = list;
            listBytes += LIST_BYTES;
        }
        list.amounts.add(position, amount);
        listBytes += PrefixSums.AMOUNT_BYTES;
    }

    /** Null if the term has no amounts, or is absent. */
    @Nullable
    OfTag of(int number) {
        @Nullable OfTag[] all = byTag;
        return number >= 0 && number < all.length ? all[number] : null;
    }

    TypeSums sums(int number, long after, long through) {
        TypeSums sums = TypeSums.NONE;
        try {
            for (OfTag list = of(number); list != null; list = list.next)
                sums = sums.plus(
                        list.code(),
                        new AmountSum(list.amounts.count(after, through), list.amounts.sum(after, through)));
            return sums;
        } catch (IllegalStateException _) {
            throw Parity.flipped();
        }
    }

    long heapBytes() {
        return listBytes + (long) Integer.BYTES * byTag.length;
    }
}
