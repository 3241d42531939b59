package io.kestrel.archive;

import static io.kestrel.log.compress.CompressedFileWriter.BLOCK_BYTES;

import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.model.StartupException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.OptionalLong;

/** Finds where an entry begins in an archived segment, when damage before it hides the lengths that lead there. */
record RecordSearch(ArchivedSegment segment, ByteSource content) {
    private static final int WINDOW_BYTES = 16 * BLOCK_BYTES;

    /** Empty unless its header is intact, at that offset or later. */
    OptionalLong offsetOf(long index, long from) throws IOException {
        for (long start = from - from % BLOCK_BYTES; start < segment.bytes(); start += WINDOW_BYTES) {
            byte[] window = intactBytes(start, (int) Math.min(WINDOW_BYTES + BLOCK_BYTES, segment.bytes() - start));
            int last = Math.min(WINDOW_BYTES - 1, window.length - RecordHeader.BYTES);
            for (int at = (int) Math.max(0, from - start); at <= last; at++) {
                if (beginsAt(index, window, at, start + at)) return OptionalLong.of(start + at);
            }
        }
        return OptionalLong.empty();
    }

    private boolean beginsAt(long index, byte[] window, int at, long offset) throws IOException {
        try {
            return RecordHeader.decode(window, at, offset) instanceof RecordHeader header
                    && header.index() == index
                    && leadsToTheEnd(index, offset);
        } catch (StartupException ofNoKnownFormat) {
            return false;
        }
    }

    /** A client may have shaped an event's data as records, but those end within that event. Further damage ends the test. */
    private boolean leadsToTheEnd(long firstIndex, long firstOffset) throws IOException {
        try {
            InputStream in = Prefetcher.streamFrom(firstOffset, content, segment.bytes());
            long offset = firstOffset;
            for (long index = firstIndex;
                    ArchiveReader.readHeader(in, offset) instanceof RecordHeader header && header.index() == index;
                    index++) {
                offset += header.recordBytes();
                if (offset >= segment.bytes()) return header.fingerprint().equals(segment.last());
                in.skipNBytes(header.payloadBytes());
            }
            return false;
        } catch (DamagedBlockException | EOFException _) {
            return true;
        }
    }

    /** Zeros stand for the blocks that are damaged. */
    private byte[] intactBytes(long start, int length) throws IOException {
        try {
            return content.read(start, length);
        } catch (DamagedBlockException _) {
            byte[] bytes = new byte[length];
            for (int at = 0; length > BLOCK_BYTES && at < length; at += BLOCK_BYTES) {
                byte[] block = intactBytes(start + at, Math.min(BLOCK_BYTES, length - at));
                System.arraycopy(block, 0, bytes, at, block.length);
            }
            return bytes;
        }
    }
}
