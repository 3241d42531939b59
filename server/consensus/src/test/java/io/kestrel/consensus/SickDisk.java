package io.kestrel.consensus;

import io.kestrel.disks.DiskHealth;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** A disk whose reads, writes and syncs a test can stall or fail. When it is full, only a write finds that out. */
final class SickDisk implements DiskHealth {
    enum State {
        WELL,
        STALLED,
        FULL,
        /** Only the log's records find no room. A small file can be overwritten, as on most file systems. */
        NO_ROOM_FOR_ENTRIES,
        SYNC_FAILS
    }

    volatile State state = State.WELL;
    volatile boolean readsHang;

    /** Only the reads of the class of this name hang, if it is not empty. */
    volatile String hungReader = "";

    volatile boolean thatReaderHasHung;

    @Override
    public void beforeRead(Path file, long offset) {
        while (readsHang) LockSupport.parkNanos(2_000_000);
        while (isCalledBy(hungReader)) {
            thatReaderHasHung = true;
            LockSupport.parkNanos(2_000_000);
        }
    }

    private static boolean isCalledBy(String name) {
        return !name.isEmpty()
                && StackWalker.getInstance()
                        .walk(frames ->
                                frames.anyMatch(frame -> frame.getClassName().endsWith("." + name)));
    }

    @Override
    public void beforeWritingBytes(boolean growsTheFile) throws IOException {
        if (state == State.FULL || (state == State.NO_ROOM_FOR_ENTRIES && isCalledBy("ActiveSegmentFile")))
            throw new IOException("No space left on device");
    }

    @Override
    public void beforeSync() throws IOException {
        while (state == State.STALLED) LockSupport.parkNanos(2_000_000);
        if (state == State.SYNC_FAILS) throw new IOException("Input/output error");
    }
}
