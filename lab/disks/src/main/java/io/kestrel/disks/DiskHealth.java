package io.kestrel.disks;

import java.io.IOException;
import java.nio.file.Path;

/** Asked before each use of the disk. It may block, for a slow disk, or throw, for a sick one. By default it does neither. */
public interface DiskHealth {
    default boolean isFull() {
        return false;
    }

    /** @param needsSpace whether the change makes a file or makes one longer */
    default void beforeWrite(boolean needsSpace) throws IOException {}

    default void beforeWritingBytes(boolean growsTheFile) throws IOException {
        beforeWrite(growsTheFile);
    }

    default void beforeRead(Path file, long offset) throws IOException {}

    /** Unlike {@link #beforeRead}, this hears of every read, also of a file that is read as a stream. */
    default void beforeReadingRange(Path file, long from, long to) throws IOException {}

    /** A truncation counts as a write up to {@link Long#MAX_VALUE}. */
    default void beforeWritingRange(Path file, long from, long to) throws IOException {}

    default void beforeSync() throws IOException {}
}
