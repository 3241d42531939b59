package io.kestrel.log.repair;

import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentScan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Looks up a few entries of a log that is not open, by scanning their segments. Null stands for one that is damaged or absent. */
final class StoredEntries {
    /** Headers are asked for from the back, so a scan keeps so many. */
    private static final int HEADERS_KEPT = 1024;

    private final Path directory;
    private final List<Segment> segments;
    private final Map<Long, RecordHeader> headers = new HashMap<>();
    private long keptFrom = 1;
    private long keptThrough;

    StoredEntries(Path directory, List<Segment> segments) {
        this.directory = directory;
        this.segments = segments;
    }

    /** Null also if it is not of the entry chain. */
    @Nullable
    LogEntry linkedEntry(long index) {
        List<LogEntry> found = new ArrayList<>();
        scanThrough(index, record -> {
            if (record.header().index() == index && record.header().link() != null) found.add(record.entry());
        });
        return found.isEmpty() ? null : found.getFirst();
    }

    @Nullable
    RecordHeader header(long index) {
        if (index < keptFrom || index > keptThrough) {
            long from = index - HEADERS_KEPT + 1;
            headers.clear();
            long firstScanned = scanThrough(index, record -> {
                if (record.header().index() >= from) headers.put(record.header().index(), record.header());
            });
            keptFrom = Math.max(from, firstScanned);
            keptThrough = index;
        }
        return headers.get(index);
    }

    /** Returns where the scan began. */
    private long scanThrough(long index, Consumer<LogRecord> onRecord) {
        try {
            for (Segment segment : segments.reversed()) {
                if (segment.firstIndex() > index) continue;
                SegmentScan.ofCopy(directory, segment, null, index, onRecord);
                return segment.firstIndex();
            }
            return index;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the log in " + directory, e);
        }
    }
}
