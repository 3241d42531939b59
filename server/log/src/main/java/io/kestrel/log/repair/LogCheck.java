package io.kestrel.log.repair;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.segment.Hole;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentScan;
import io.kestrel.log.segment.UnlinkedEntries;
import io.kestrel.log.segment.Waypoints;
import io.kestrel.log.write.DataLossMarker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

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
        var stored = new StoredEntries(directory, tail.segments);
        if (!unlinked.load(stored::linkedEntry))
            notes.add(directory + ": its outline is damaged, and will be worked out again");
        if (unlinked.outline() == null && !tail.digestsMayBeStale())
            unlinked.digests.inspect(tail.tip.index(), stored::header);
        var lastTerm = new AtomicLong();
        Fingerprint reached = tail.start.entry();
        var waypoints = new Waypoints(directory, origin);
        waypoints.fitTo(reached);
        if (!waypoints.isIntact(onBytesRead)) problems.add(directory + ": its waypoints are damaged");
        else if (waypoints.last().index() < reached.index())
            notes.add(directory + " lacks some of its waypoints, which will be fetched");
        for (int i = 0; i < tail.segments.size(); i++) {
            Segment segment = tail.segments.get(i);
            boolean finished = i + 1 < tail.segments.size();
            long lastIndex = finished ? tail.segments.get(i + 1).firstIndex() - 1 : tail.tip.index();
            Path file = segment.file(directory);
            var scan = SegmentScan.through(
                    lastIndex, directory, segment, reached, unlinked.forOneScan(), onBytesRead, record -> {
                        Fingerprint entry = record.header().fingerprint();
                        if (lastTerm.getAndSet(entry.term()) > entry.term())
                            problems.add("%s: the term falls at entry %d".formatted(file, entry.index()));
                        if (record.batch() instanceof Batch batch) onBatch.accept(batch);
                    });
            for (Hole hole : scan.holes()) problems.add(describe(hole, file));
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

    static String describe(Hole hole, Path file) {
        return "%s: entries %d to %d, from byte %d on, are damaged or missing"
                .formatted(file, hole.firstIndex(), hole.lastIndex(), hole.offset());
    }
}
