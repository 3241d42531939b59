package io.kestrel.log.segment;

import io.kestrel.log.batch.StoredUnit;
import java.io.IOException;

/**
 * Where a segment's entries and events lie, and their checksums. What is read there is verified against its index or
 * position, so a wrong offset is never believed; and against the checksum kept here, so neither is another log's file.
 */
public interface Offsets {
    int UNKNOWN = -1;

    /** Where an event's {@link StoredUnit} starts, and where the next one does if that is known. */
    record Extent(int offset, int nextOffset, int checksum) {}

    /** Takes any intact header for the right one. */
    record Unverified(Offsets offsets) implements Offsets {
        @Override
        public int entry(long index) throws IOException {
            return offsets.entry(index);
        }

        @Override
        public boolean vouchesFor(RecordHeader header) {
            return true;
        }

        @Override
        public Extent event(long position) throws IOException {
            return offsets.event(position);
        }

        @Override
        public long indexReaching(long position) throws IOException {
            return offsets.indexReaching(position);
        }
    }

    int entry(long index) throws IOException;

    boolean vouchesFor(RecordHeader header) throws IOException;

    Extent event(long position) throws IOException;

    /** The first entry that takes the chain to {@code position} or beyond. */
    long indexReaching(long position) throws IOException;
}
