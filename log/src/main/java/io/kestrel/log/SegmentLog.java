package io.kestrel.log;

import io.kestrel.model.StoredEvent;
import java.nio.file.Path;
import java.util.List;

/** The Raft log and the event store. One writer, many readers. I/O failures are UncheckedIOException, and fatal. */
@SuppressWarnings("DoNotCallSuggester")
public final class SegmentLog implements AutoCloseable {
    public static SegmentLog open(Path directory, LogOptions options) {
        throw new UnsupportedOperationException();
    }

    public Recovery recovery() {
        throw new UnsupportedOperationException();
    }
    /** Returns once synced. On a full disk it waits for room. */
    public void append(List<LogEntry> entries) {
        throw new UnsupportedOperationException();
    }

    public void truncateAfter(long index) {
        throw new UnsupportedOperationException();
    }
    /** The last synced entry, or 0. */
    public long lastIndex() {
        throw new UnsupportedOperationException();
    }
    /** 0 if absent. */
    public long termAt(long index) {
        throw new UnsupportedOperationException();
    }

    public LogEntry entry(long index) {
        throw new UnsupportedOperationException();
    }
    /** The chain after that entry; the origin for index 0. */
    public ChainHead chainAt(long index) {
        throw new UnsupportedOperationException();
    }
    /** The chain after the last synced entry, committed or not. */
    public ChainHead head() {
        throw new UnsupportedOperationException();
    }

    public StoredEvent event(long position) {
        throw new UnsupportedOperationException();
    }

    public Batch batchAt(long position) {
        throw new UnsupportedOperationException();
    }
    /** Starts with the batch that holds {@code position}. */
    public BatchCursor batchesFrom(long position) {
        throw new UnsupportedOperationException();
    }
    /** A volatile read. */
    public boolean hasRoom() {
        throw new UnsupportedOperationException();
    }
    /** How long the write or sync in progress has taken so far; 0 if there is none. */
    public long pendingWriteNanos() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
