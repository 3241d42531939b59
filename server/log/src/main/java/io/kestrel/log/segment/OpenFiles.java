package io.kestrel.log.segment;

import io.kestrel.log.io.PendingReads;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A bounded set of files open for reading. The one opened longest ago is closed to make room, even under a reader,
 * who then simply asks again: that is rare, and spares every read a reference count.
 */
public final class OpenFiles implements Closeable {
    private record Key(Segment segment, boolean offsetIndex) {}

    public final NonBlockingFiles nonBlocking;
    public final PendingReads pendingReads;

    private final Path directory;
    private final int capacity;
    private final Map<Key, SegmentFile> open = new ConcurrentHashMap<>();
    private final LinkedHashSet<Key> oldestFirst = new LinkedHashSet<>();
    /** Counts the calls of {@link #forget}. */
    private volatile long forgotten;

    private volatile boolean closed;

    OpenFiles(Path directory, int capacity) {
        this.directory = directory;
        this.capacity = capacity;
        this.pendingReads = PendingReads.ofFilesIn(directory);
        this.nonBlocking = new NonBlockingFiles(directory);
    }

    public SegmentFile records(Segment segment) throws IOException {
        return get(new Key(segment, false));
    }

    public FileChannel offsetIndex(Segment segment) throws IOException {
        return get(new Key(segment, true)).channel();
    }

    /** Call after a segment's files may have been removed or replaced. */
    public synchronized void forget(Segment segment) throws IOException {
        forgotten = forgotten + 1;
        nonBlocking.forget(segment);
        close(new Key(segment, false));
        close(new Key(segment, true));
    }

    @Override
    public synchronized void close() throws IOException {
        closed = true;
        nonBlocking.close();
        while (!oldestFirst.isEmpty()) close(oldestFirst.getFirst());
    }

    private SegmentFile get(Key key) throws IOException {
        SegmentFile channel = open.get(key);
        return channel != null && channel.isOpen() ? channel : open(key);
    }

    /** Opening may wait for the disk, so it holds no lock. */
    private SegmentFile open(Key key) throws IOException {
        Path file = key.offsetIndex()
                ? key.segment().offsetIndex(directory)
                : key.segment().file(directory);
        while (true) {
            if (closed) throw new IOException("the log is closed");
            long forgottenBefore = forgotten;
            SegmentFile fresh = SegmentFile.open(file, pendingReads);
            SegmentFile kept;
            SegmentFile surplus;
            synchronized (this) {
                kept = open.get(key);
                if (kept != null && kept.isOpen()) {
                    surplus = fresh;
                } else if (closed || forgotten != forgottenBefore) {
                    // The file may have been replaced since it was opened.
                    kept = null;
                    surplus = fresh;
                } else {
                    kept = fresh;
                    surplus = add(key, fresh);
                }
            }
            if (surplus != null) surplus.close();
            if (kept != null) return kept;
        }
    }

    /** Returns the file that has to make room, if one has. */
    private @Nullable SegmentFile add(Key key, SegmentFile channel) {
        open.put(key, channel);
        oldestFirst.addLast(key);
        return oldestFirst.size() > capacity ? open.remove(oldestFirst.removeFirst()) : null;
    }

    private void close(Key key) throws IOException {
        oldestFirst.remove(key);
        SegmentFile channel = open.remove(key);
        if (channel != null) channel.close();
    }
}
