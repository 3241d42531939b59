package io.kestrel.index.encoding;

import io.kestrel.index.api.AmountSum;
import io.kestrel.model.Int128;
import java.util.Arrays;

/** For each type code that has amounts among some postings of one tag, their sum. Immutable. Most tags share {@link #NONE}. */
public final class TypeSums {
    public static final TypeSums NONE = new TypeSums(new int[0], new AmountSum[0]);

    /** In order. */
    private final int[] codes;

    private final AmountSum[] sums;

    private TypeSums(int[] codes, AmountSum[] sums) {
        this.codes = codes;
        this.sums = sums;
    }

    public TypeSums plus(int code, AmountSum more) {
        if (more.equals(AmountSum.ZERO)) return this;
        int row = Arrays.binarySearch(codes, code);
        if (row >= 0) {
            AmountSum[] changed = sums.clone();
            changed[row] = sums[row].plus(more);
            return new TypeSums(codes, changed);
        }
        var wider = new TypeSums(Arrays.copyOf(codes, codes.length + 1), Arrays.copyOf(sums, codes.length + 1));
        System.arraycopy(codes, ~row, wider.codes, ~row + 1, codes.length - ~row);
        System.arraycopy(sums, ~row, wider.sums, ~row + 1, codes.length - ~row);
        wider.codes[~row] = code;
        wider.sums[~row] = more;
        return wider;
    }

    public TypeSums plus(TypeSums other) {
        if (codes.length == 0) return other;
        TypeSums both = this;
        for (int row = 0; row < other.codes.length; row++) both = both.plus(other.codes[row], other.sums[row]);
        return both;
    }

    /** With the amounts of the run's postings from one index up to another. */
    TypeSums plus(PostingRun run, int from, int to) {
        TypeSums all = this;
        for (int i = from; run.hasAmounts() && i < to; i++) {
            if (run.amount(i) != PostingRun.NO_AMOUNT) all = all.plus(run.typeCode(i), AmountSum.of(run.amount(i)));
        }
        return all;
    }

    public AmountSum of(TypeFilter types) {
        AmountSum sum = AmountSum.ZERO;
        for (int row = 0; row < codes.length; row++) {
            if (types.accepts(codes[row])) sum = sum.plus(sums[row]);
        }
        return sum;
    }

    boolean has(int code) {
        return Arrays.binarySearch(codes, code) >= 0;
    }

    /** For a code that it has: {@code events, low 64 bits, high 64 bits}. */
    void write(int code, Varints.Writer out) {
        AmountSum sum = sums[Arrays.binarySearch(codes, code)];
        out.add(sum.events()).add(sum.total().low()).add(sum.total().high());
    }

    /** With what {@link #write} wrote. */
    TypeSums plus(int code, Varints.Reader in) {
        long events = in.next();
        long low = in.next();
        return plus(code, new AmountSum(events, new Int128(in.next(), low)));
    }

    boolean sameAs(TypeSums other) {
        return Arrays.equals(codes, other.codes) && Arrays.equals(sums, other.sums);
    }

    /** Zero if it is empty. */
    long digest() {
        long digest = 0;
        for (int row = 0; row < codes.length; row++) {
            long head = ContentDigest.join(codes[row] + 1L, sums[row].events());
            digest += ContentDigest.join(
                    ContentDigest.join(head, sums[row].total().low()),
                    sums[row].total().high());
        }
        return digest;
    }
}
