package io.kestrel.log.compress;

import io.kestrel.log.io.Disk;
import io.kestrel.log.io.PendingReads;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Arrays;

/** Bytes that can be read at any offset: a file, or an object in a bucket. */
public interface ByteSource {
    /** Gives fewer bytes only if the source ends. */
    byte[] read(long offset, int length) throws IOException;

    static ByteSource of(FileChannel file) {
        return of(file, PendingReads.UNWATCHED);
    }

    static ByteSource of(FileChannel file, PendingReads pending) {
        return (offset, length) -> {
            byte[] bytes = new byte[length];
            int filled = Disk.read(file, offset, bytes, 0, pending);
            return filled == length ? bytes : Arrays.copyOf(bytes, filled);
        };
    }

    static ByteSource of(byte[] bytes) {
        return (offset, length) -> Arrays.copyOfRange(
                bytes, (int) Math.min(offset, bytes.length), (int) Math.min(offset + length, bytes.length));
    }
}
