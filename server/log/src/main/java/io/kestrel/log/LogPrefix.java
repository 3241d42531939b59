package io.kestrel.log;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Disk;
import io.kestrel.log.read.DroppedEntries;
import io.kestrel.log.read.DroppedLogException;
import io.kestrel.log.read.LogReader;
import io.kestrel.log.segment.DamageList;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.Waypoint;
import io.kestrel.log.segment.Waypoints;
import io.kestrel.log.write.LogWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Drops a log's oldest segments, and keeps the {@link Waypoints} by which they can be read from elsewhere. Only a read
 * replica drops any, but every log can work waypoints out for another. One thread at a time makes changes.
 */
public final class LogPrefix {
    private static final int WAYPOINTS_PER_WRITE = 4096;

    private final SegmentCatalog catalog;
    private final LogReader reader;
    private final LogWriter writer;
    private final DamageList damage;
    private final Waypoints waypoints;
    private final DroppedEntries entries;

    LogPrefix(SegmentCatalog catalog, LogReader reader, LogWriter writer, DamageList damage, ChainHead origin)
            throws IOException {
        this.catalog = catalog;
        this.reader = reader;
        this.writer = writer;
        this.damage = damage;
        catalog.mendStart();
        waypoints = new Waypoints(catalog.directory, origin);
        waypoints.fitTo(catalog.start());
        entries = new DroppedEntries(catalog, waypoints);
    }

    public DroppedEntries entries() {
        return entries;
    }

    public Waypoints waypoints() {
        return waypoints;
    }

    /** Whether they reach the log's start. Until they do, no dropped entry can be read. */
    public boolean hasItsWaypoints() {
        return catalog.start().index() <= waypoints.last().index();
    }

    /** What the segments and their offset indexes take on the disk. It looks at every one. */
    public long storedBytes() throws IOException {
        long bytes = 0;
        for (Segment segment : catalog.segments()) bytes += storedBytesOf(segment);
        return bytes;
    }

    /** The last entry that has to go for the rest to take no more than that. */
    public long lastIndexBeyond(long keptBytes) throws IOException {
        long bytes = 0;
        long last = catalog.tip().index();
        for (Segment segment : catalog.segments().reversed()) {
            bytes += storedBytesOf(segment);
            if (bytes > keptBytes) break;
            last = segment.firstIndex() - 1;
        }
        return last;
    }

    /**
     * The end of the last finished segment that passes the test, or the log's start if none does.
     *
     * @param mayGo true up to some entry, and false from there on
     */
    public Fingerprint lastSegmentEndThat(Predicate<Fingerprint> mayGo) {
        List<Segment> segments = catalog.segments();
        Fingerprint found = catalog.start();
        for (int low = 0, high = segments.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            Fingerprint end = reader.fingerprint(segments.get(middle).firstIndex() - 1, LogReader.Proof.REQUIRED);
            if (mayGo.test(end)) {
                low = middle;
                found = end;
            } else {
                high = middle;
            }
        }
        return found;
    }

    /** The first few waypoints after one of this log. The last of all is at {@code throughIndex}. It may wait for the network. */
    public List<Waypoint> waypointsAfter(Waypoint from, long throughIndex, int most) throws IOException {
        List<Waypoint> found = new ArrayList<>();
        for (Waypoint at = from; at.index() < throughIndex && found.size() < most; found.add(at))
            at = at.index() < catalog.start().index()
                    ? droppedWaypointAfter(at.index(), throughIndex)
                    : reader.waypointAfter(at, throughIndex);
        return found;
    }

    /**
     * Deletes the segments up to that end of one. The waypoints reach the disk first, and then the new start, so a crash
     * leaves only files that the next call deletes.
     */
    public void dropThrough(Fingerprint end) throws IOException {
        check(hasItsWaypoints(), "segments are dropped only once those before them have their waypoints");
        while (waypoints.last().index() < end.index())
            waypoints.append(waypointsAfter(waypoints.last(), end.index(), WAYPOINTS_PER_WRITE));
        catalog.awaitOffsetIndex();
        catalog.rewriting.lock();
        try {
            for (Segment dropped : catalog.dropThrough(end)) {
                catalog.files.forget(dropped);
                damage.remove(dropped.firstIndex());
            }
        } finally {
            catalog.rewriting.unlock();
        }
        for (Segment segment : SegmentCatalog.filesIn(catalog.directory)) {
            if (!catalog.isDropped(segment)) break;
            Disk.writeOnce(() -> {
                Files.deleteIfExists(segment.offsetIndex(catalog.directory));
                Files.deleteIfExists(segment.file(catalog.directory));
            });
        }
    }

    /**
     * Gives up every entry, and goes on after that one: the origin, or a later entry of the same log, whose waypoints are
     * then to be fetched. Nothing else may be using the log.
     */
    public void restartAfter(Fingerprint start) {
        check(
                start.index() == 0 || start.index() > catalog.tip().index(),
                "a log restarts at its origin, or beyond its end");
        try {
            if (start.index() == 0) waypoints.clear();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the log in " + catalog.directory, e);
        }
        writer.restartAfter(start);
        damage.segments().forEach(damage::remove);
        damage.forgetBreakAfter(0);
    }

    /** Rereads its two files, and says what was wrong. {@code onBytesRead} may block to slow it. */
    public List<String> scrub(LongConsumer onBytesRead) {
        List<String> found = new ArrayList<>(catalog.mendStart().stream().toList());
        try {
            if (!waypoints.isIntact(onBytesRead))
                found.add("the waypoints in " + catalog.directory + " were damaged, and are fetched again");
            return found;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot check the log in " + catalog.directory, e);
        }
    }

    private Waypoint droppedWaypointAfter(long index, long throughIndex) throws IOException {
        if (!hasItsWaypoints()
                || !(waypoints.firstThat(entry -> entry.index() > index) instanceof Waypoints.Interval next))
            throw new DroppedLogException("it lacks their waypoints");
        return next.last().index() <= throughIndex
                ? next.last()
                : entries.stretchOf(throughIndex).waypoint(throughIndex);
    }

    private long storedBytesOf(Segment segment) throws IOException {
        return sizeOf(segment.file(catalog.directory)) + sizeOf(segment.offsetIndex(catalog.directory));
    }

    private static long sizeOf(Path file) throws IOException {
        try {
            return Files.size(file);
        } catch (NoSuchFileException _) {
            return 0;
        }
    }
}
