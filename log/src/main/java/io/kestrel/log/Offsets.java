package io.kestrel.log;

import java.io.IOException;

/**
 * Where a segment's entries and events lie. These are only hints: whatever is read there is verified against its
 * index or position, so a wrong offset is noticed and never believed.
 */
interface Offsets {
    int UNKNOWN = -1;

    /** Where an event starts, and where the next one does if that is known. */
    record Extent(int offset, int nextOffset) {}

    int entry(long index) throws IOException;

    Extent event(long position) throws IOException;

    /** The first entry that takes the chain to {@code position} or beyond. */
    long indexReaching(long position) throws IOException;
}
