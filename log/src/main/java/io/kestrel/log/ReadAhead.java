package io.kestrel.log;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a segment front to back in large pieces, however small its records are. */
final class ReadAhead {
    private static final int MAX_WINDOW_BYTES = 256 << 10;

    private final FileChannel file;
    private final LongConsumer onBytesRead;
    private final long size;
    private final byte[] window;
    private long windowOffset;
    private int windowBytes;

    ReadAhead(FileChannel file, LongConsumer onBytesRead) throws IOException {
        this.file = file;
        this.onBytesRead = onBytesRead;
        this.size = file.size();
        this.window = new byte[(int) Math.min(MAX_WINDOW_BYTES, size)];
    }

    long size() {
        return size;
    }

    @Nullable
    RecordHeader headerAt(long offset) throws IOException {
        if (offset + RecordHeader.BYTES > size) return null;
        if (available(offset) < RecordHeader.BYTES) {
            windowOffset = offset;
            windowBytes = Disk.read(file, offset, window, 0);
            onBytesRead.accept(windowBytes);
            if (windowBytes < RecordHeader.BYTES) return null;
        }
        return RecordHeader.decode(window, (int) (offset - windowOffset), offset);
    }

    /** Null if the file ends first. */
    byte @Nullable [] bytesAt(long offset, int length) throws IOException {
        if (offset + length > size) return null;
        byte[] bytes = new byte[length];
        int buffered = Math.min(length, available(offset));
        if (buffered > 0) System.arraycopy(window, (int) (offset - windowOffset), bytes, 0, buffered);
        if (buffered == length) return bytes;
        onBytesRead.accept(length - buffered);
        return Disk.read(file, offset + buffered, bytes, buffered) == length ? bytes : null;
    }

    private int available(long offset) {
        return offset < windowOffset ? 0 : (int) Math.max(0, windowOffset + windowBytes - offset);
    }
}
