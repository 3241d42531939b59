package io.kestrel.log.repair;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.Hole;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.segment.UnlinkedEntries;
import io.kestrel.log.write.DataLossMarker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of reading a whole log that is not in use. Nothing is changed.
 *
 * @param problems what is damaged or missing
 * @param notes what is odd but harmless: the next start or read puts it right
 */
public record LogCheck(int segments, Fingerprint last, List<String> problems, List<String> notes) {
    public static LogCheck of(Path directory, ChainHead origin, LongConsumer onBytesRead) throws IOException {
        return of(directory, origin, onBytesRead, _ -> {});
    }

    /** @param onBatch hears of the intact batches, in order */
    public static LogCheck of(Path directory, ChainHead origin, LongConsumer onBytesRead, Consumer<Batch> onBatch)
            throws IOException {
        List<String> problems = new ArrayList<>();
        List<String> notes = new ArrayList<>();
        var tail = new TailRecovery(directory, origin);
        var unlinked = new UnlinkedEntries(directory);
        if (!unlinked.load(index -> linkedEntry(index, directory, tail.segments)))
            notes.add(directory + ": its outline is damaged, and will be worked out again");
        Fingerprint reached = new Fingerprint(0, 0, origin);
        for (int i = 0; i < tail.segments.size(); i++) {
            Segment segment = tail.segments.get(i);
            boolean finished = i + 1 < tail.segments.size();
            long lastIndex = finished ? tail.segments.get(i + 1).firstIndex() - 1 : tail.tip.index();
            var scan = SegmentScan.through(
                    lastIndex, directory, segment, reached, unlinked.forOneScan(), onBytesRead, record -> {
                        if (record.batch() instanceof Batch batch) onBatch.accept(batch);
                    });
            Path file = segment.file(directory);
            for (Hole hole : scan.holes()) {
                problems.add("%s: entries %d to %d, from byte %d on, are damaged or missing"
                        .formatted(file, hole.firstIndex(), hole.lastIndex(), hole.offset()));
            }
            if (scan.fileHeaderIsDamaged()) problems.add(file + ": its header is damaged");
            if (scan.brokenAtIndex() != 0)
                problems.add(file + ": the hash chain breaks at entry " + scan.brokenAtIndex());
            if (finished && scan.holes().isEmpty() && !scan.matchesOffsetIndex(directory)) {
                notes.add(segment.offsetIndex(directory)
                        + " is missing or damaged, and will be rebuilt from its segment");
            }
            reached = scan.end();
        }
        for (Segment stray : tail.strayEnd.strays()) problems.add(stray.file(directory) + " is no part of this log");
        if (tail.losesSyncedEntries()) {
            problems.add("%s: entries %d to %d at the end had been synced, and are damaged or missing"
                    .formatted(directory, tail.tip.index() + 1, tail.syncedThrough));
        }
        if (tail.contradictsTheMark) problems.add(directory + ": its last entries are not those that had been synced");
        if (new DataLossMarker(directory).read() != 0)
            notes.add("this node lost synced entries, and has not been confirmed since");
        return new LogCheck(tail.segments.size(), tail.tip, List.copyOf(problems), List.copyOf(notes));
    }

    private static @Nullable LogEntry linkedEntry(long index, Path directory, List<Segment> segments) {
        List<LogEntry> found = new ArrayList<>();
        try {
            for (Segment segment : segments.reversed()) {
                if (segment.firstIndex() > index) continue;
                SegmentScan.ofCopy(directory, segment, null, index, record -> {
                    if (record.header().index() == index && record.header().link() != null) found.add(record.entry());
                });
                break;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the log in " + directory, e);
        }
        return found.isEmpty() ? null : found.getFirst();
    }
}
