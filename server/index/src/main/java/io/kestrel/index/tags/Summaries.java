package io.kestrel.index.tags;

import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.Varints;
import java.io.IOException;
import java.util.Arrays;

/** A walk through names and their summaries, in the order of the names. It begins before the first. */
public interface Summaries {
    /** Returns false at the end. */
    boolean next() throws IOException;

    /** The name is the first {@link #nameLength} of them. */
    byte[] name();

    int nameLength();

    void addTo(TypeCounts sum);

    /** Replaces what the writer holds by {@link TypeCounts#writeCountsTo} of this summary. */
    default void countsInto(Varints.Writer out, TypeCounts scratch) {
        scratch.clear();
        addTo(scratch);
        scratch.writeCountsTo(out.clear());
    }

    default int compareNames(Summaries other) {
        return Arrays.compareUnsigned(name(), 0, nameLength(), other.name(), 0, other.nameLength());
    }
}
