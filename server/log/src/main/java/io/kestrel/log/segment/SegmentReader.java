package io.kestrel.log.segment;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a segment front to back, in either form that a {@link SegmentFile} may have. For one thread. */
public interface SegmentReader extends Closeable {
    /** @param onBytesRead hears of the bytes that come from the disk */
    static SegmentReader of(Path segment, LongConsumer onBytesRead) throws IOException {
        return DecompressingReader.ifCompressed(ReadAhead.of(segment, onBytesRead));
    }

    /** Reads the disk itself and leaves nothing in the page cache, where the file system can do that. */
    static SegmentReader pastTheCache(Path segment, LongConsumer onBytesRead) throws IOException {
        return DecompressingReader.ifCompressed(ReadAhead.pastTheCache(segment, onBytesRead));
    }

    long size();

    /** Where in the stored file those lie that have been met so far. */
    NavigableSet<Long> badSectors();

    /** Null unless an intact one begins there. */
    @Nullable
    RecordHeader headerAt(long offset) throws IOException;

    /** Null if the segment ends first, or a bad sector or a damaged block is in the way. */
    byte @Nullable [] bytesAt(long offset, int length) throws IOException;
}
