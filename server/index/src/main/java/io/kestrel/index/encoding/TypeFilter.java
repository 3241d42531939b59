package io.kestrel.index.encoding;

import java.util.Arrays;

/** A set of type codes. */
public final class TypeFilter {
    public static final TypeFilter ANY = new TypeFilter(true, new int[0]);

    public static final TypeFilter NONE = new TypeFilter(false, new int[0]);

    private final boolean acceptsAll;
    private final int[] codes;

    private TypeFilter(boolean acceptsAll, int[] codes) {
        this.acceptsAll = acceptsAll;
        this.codes = codes;
    }

    /** Takes over an array of distinct codes. */
    public static TypeFilter of(int[] codes) {
        Arrays.sort(codes);
        return new TypeFilter(false, codes);
    }

    public boolean acceptsAll() {
        return acceptsAll;
    }

    public boolean accepts(int code) {
        return acceptsAll || Arrays.binarySearch(codes, code) >= 0;
    }

    public int[] codes() {
        return codes;
    }
}
