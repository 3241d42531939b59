package io.kestrel.log.repair;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.Hole;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.write.SyncMark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads every intact batch of a log that is not in use, also those beyond damage at which a node would end its log. */
public final class LogSalvage {
    /** @param lastTerm of the last intact entry, which need not be a batch */
    public record Summary(List<String> problems, long lastTerm) {}

    private final Path directory;
    private final Consumer<LogRecord> onRecord;
    private final List<String> problems = new ArrayList<>();
    private boolean foundABatch;
    private long lastTerm;

    private LogSalvage(Path directory, Consumer<LogRecord> onRecord) {
        this.directory = directory;
        this.onRecord = onRecord;
    }

    /**
     * Gives {@code onBatch} them in order.
     *
     * @param fromPosition segments that end before this event are not read
     */
    public static Summary read(Path directory, long fromPosition, Consumer<Batch> onBatch) throws IOException {
        var salvage = new LogSalvage(directory, record -> {
            if (record.batch() instanceof Batch batch) onBatch.accept(batch);
        });
        salvage.readFrom(fromPosition);
        return new Summary(salvage.problems, salvage.lastTerm);
    }

    /** Gives {@code onEntry} the intact entries of every kind that follow that one. */
    public static void readEntriesAfter(long index, Path directory, Consumer<LogEntry> onEntry) throws IOException {
        long position = 0;
        for (Segment segment : SegmentCatalog.filesIn(directory)) {
            if (segment.firstIndex() <= index) position = segment.firstPosition() - 1;
        }
        new LogSalvage(directory, record -> {
                    if (record.header().index() > index) onEntry.accept(record.entry());
                })
                .readFrom(position);
    }

    private void readFrom(long position) throws IOException {
        List<Segment> segments = SegmentCatalog.filesIn(directory);
        SyncMark.Reading marked = SyncMark.read(directory);
        long synced = marked == null ? 0 : marked.index();
        if (segments.isEmpty()) {
            if (synced > 0) problems.add(directory + " has lost all its segments");
            return;
        }
        for (Segment stray : StrayEnd.among(segments, directory, marked).strays()) {
            segments.remove(stray);
            problems.add(stray.file(directory) + " is no part of this log, and is left out");
        }
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            try {
                if (i + 1 == segments.size()) read(segment, Math.max(synced, lastIndexIn(segment)));
                else if (segments.get(i + 1).firstPosition() > position)
                    read(segment, segments.get(i + 1).firstIndex() - 1);
            } catch (IOException e) {
                problems.add(segment.file(directory) + " cannot be read: " + e.getMessage());
            }
        }
        // Otherwise the first batch shows the caller what is missing before it.
        if (!foundABatch
                && segments.getFirst().firstIndex() > 1
                && segments.getFirst().firstPosition() > position)
            problems.add("all through position " + (segments.getFirst().firstPosition() - 1) + " is missing");
    }

    private long lastIndexIn(Segment last) throws IOException {
        return SegmentScan.ofTail(directory, last, Long.MAX_VALUE).table().lastIndex();
    }

    private void read(Segment segment, long lastIndex) throws IOException {
        var scan = SegmentScan.pastBreaks(lastIndex, directory, segment, record -> {
            lastTerm = record.header().fingerprint().term();
            foundABatch |= record.batch() != null;
            onRecord.accept(record);
        });
        for (Hole hole : scan.holes()) problems.add(LogCheck.describe(hole, segment.file(directory)));
    }
}
