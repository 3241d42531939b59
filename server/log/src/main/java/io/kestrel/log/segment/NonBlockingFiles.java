package io.kestrel.log.segment;

import io.kestrel.log.io.NonBlockingFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The files of the newest segments, which the page cache is likely to hold, open for reads that never wait. */
public final class NonBlockingFiles {
    /** Calling C costs the JVM a few megabytes, which a small node cannot spare. */
    private static final int NEWEST_SEGMENTS = Runtime.getRuntime().maxMemory() < 128 << 20 ? 0 : 128;

    private final Path directory;
    private final Map<Segment, NonBlockingFile> records = new ConcurrentHashMap<>();
    private final Map<Segment, NonBlockingFile> offsetIndexes = new ConcurrentHashMap<>();
    private boolean closed;

    NonBlockingFiles(Path directory) {
        this.directory = directory;
    }

    public @Nullable NonBlockingFile records(Segment segment) {
        return records.get(segment);
    }

    public @Nullable NonBlockingFile offsetIndex(Segment segment) {
        return offsetIndexes.get(segment);
    }

    /** For a thread that may wait. Does nothing for an old segment, and closes those that have become old. */
    public void open(SegmentCatalog.Span span, List<Segment> all) {
        Segment segment = span.segment();
        boolean isOpen = records.containsKey(segment) && (span.next() == null || offsetIndexes.containsKey(segment));
        if (isOpen || NEWEST_SEGMENTS == 0) return;
        long oldest = all.get(Math.max(0, all.size() - NEWEST_SEGMENTS)).firstIndex();
        if (segment.firstIndex() < oldest) return;
        synchronized (this) {
            if (closed) return;
            records.computeIfAbsent(segment, _ -> NonBlockingFile.open(segment.file(directory)));
            offsetIndexes.computeIfAbsent(segment, _ -> NonBlockingFile.open(segment.offsetIndex(directory)));
            for (Segment other : records.keySet()) {
                if (other.firstIndex() < oldest) forget(other);
            }
        }
    }

    synchronized void forget(Segment segment) {
        if (records.remove(segment) instanceof NonBlockingFile file) file.close();
        if (offsetIndexes.remove(segment) instanceof NonBlockingFile file) file.close();
    }

    synchronized void close() {
        closed = true;
        records.keySet().forEach(this::forget);
        offsetIndexes.keySet().forEach(this::forget);
    }
}
