package io.kestrel.index;

import java.util.Arrays;

/** A set of type codes. */
final class TypeFilter {
    static final TypeFilter ANY = new TypeFilter(true, new int[0]);

    private final boolean acceptsAll;
    private final int[] codes;

    private TypeFilter(boolean acceptsAll, int[] codes) {
        this.acceptsAll = acceptsAll;
        this.codes = codes;
    }

    /** Takes over an array of distinct codes. */
    static TypeFilter of(int[] codes) {
        Arrays.sort(codes);
        return new TypeFilter(false, codes);
    }

    boolean acceptsAll() {
        return acceptsAll;
    }

    boolean accepts(int code) {
        return acceptsAll || Arrays.binarySearch(codes, code) >= 0;
    }

    int[] codes() {
        return codes;
    }
}
