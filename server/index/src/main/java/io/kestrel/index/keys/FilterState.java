package io.kestrel.index.keys;

import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.keys.FilterFiles.Journal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** What flushes and the upkeep share. Readers use only {@link #partitions}; everything else needs the lock. */
final class FilterState {
    /** Fair, so that a flush waits for only one step of a scan. */
    private final ReentrantLock lock = new ReentrantLock(true);

    volatile Partitions partitions = new Partitions(List.of());

    /** The pages hold their ranges' keys through here. */
    IndexCheckpoint through;

    /** Oldest first. They lead to {@link #through}, and those that no saved page needs are dropped. */
    final List<Journal> journals = new ArrayList<>();

    /** Pages and journals are numbered together. */
    long lastFileNumber;

    /** The journal of the flush that is under way, or 0. */
    long pendingJournal;

    /** Since the start. It is the clock by which a partition counts as idle. */
    long keysFlushed;

    FilterState(IndexCheckpoint through, long lastFileNumber) {
        this.through = through;
        this.lastFileNumber = lastFileNumber;
    }

    <T> T locked(Supplier<T> step) {
        lock.lock();
        try {
            return step.get();
        } finally {
            lock.unlock();
        }
    }

    void change(Runnable step) {
        locked(() -> {
            step.run();
            return true;
        });
    }
}
