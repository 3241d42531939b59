package io.kestrel.lab.torture.disk;

import java.io.IOException;

/** Asked before each change to the disk. It may block, for a slow disk, or throw, for a sick one. */
public interface DiskHealth {
    boolean isFull();

    /** @param needsSpace whether the change makes a file or makes one longer */
    void beforeWrite(boolean needsSpace) throws IOException;

    void beforeSync() throws IOException;
}
