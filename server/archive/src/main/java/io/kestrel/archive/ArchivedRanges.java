package io.kestrel.archive;

import io.kestrel.archive.store.ByteSourceStream;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Waypoint;
import io.kestrel.log.segment.Waypoints;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Reads the entries between two waypoints, and nothing else of their segments. Records are equally long in every copy of a
 * log, so the waypoints say where they lie. The caller checks the hashes. Thread-safe.
 */
public final class ArchivedRanges {
    private static final int PIECE_BYTES = 2 * Waypoint.SPACING_BYTES;

    private static final int WALK_BYTES = 1 << 20;

    /** Each spares a listing and three requests, and takes under a kilobyte. */
    private static final int MOST_OPENED = Math.clamp(Runtime.getRuntime().maxMemory() >> 18, 64, 1 << 16);

    /** @param bytesBefore the length of all the log's records before its first */
    private record Opened(ArchivedSegment segment, ByteSource content, long bytesBefore) {}

    private final ArchivedLog log;
    private final Waypoints waypoints;
    private final NavigableMap<Long, Opened> byLastIndex = new TreeMap<>();

    public ArchivedRanges(ArchivedLog log, Waypoints waypoints) {
        this.log = log;
        this.waypoints = waypoints;
    }

    public List<LogEntry> read(Waypoints.Interval interval) throws IOException {
        try {
            return readOnce(interval);
        } catch (NoSuchFileException _) {
            forgetPartialSegments();
            return readOnce(interval);
        }
    }

    /** That of an entry within the segment, which is read up to there. */
    public Fingerprint fingerprintAt(long wanted, ArchivedSegment segment) throws IOException {
        var in = new ByteSourceStream(log.open(segment), segment.bytes(), WALK_BYTES);
        long offset = 0;
        for (long index = segment.before().index() + 1; index < wanted; index++)
            offset += skipRecord(index, in, offset);
        return headerOf(wanted, in, offset).fingerprint();
    }

    private List<LogEntry> readOnce(Waypoints.Interval interval) throws IOException {
        List<LogEntry> entries = new ArrayList<>();
        long bytes = interval.before().bytesThrough();
        for (long index = interval.before().index() + 1;
                index <= interval.last().index(); ) {
            Opened opened = holding(index, bytes);
            long begin = bytes - opened.bytesBefore;
            long end = Math.min(opened.segment.bytes(), interval.last().bytesThrough() - opened.bytesBefore);
            if (begin < 0 || begin >= end) throw differs(index);
            var in = new ByteSourceStream(
                    (offset, length) -> opened.content.read(begin + offset, length), end - begin, PIECE_BYTES);
            for (;
                    index
                            <= Math.min(
                                    interval.last().index(),
                                    opened.segment.last().index());
                    index++) {
                RecordHeader header = headerOf(index, in, bytes - opened.bytesBefore);
                bytes += header.recordBytes();
                if (bytes > interval.last().bytesThrough()) throw differs(index);
                entries.add(new LogEntry(
                        index,
                        header.fingerprint().term(),
                        header.kind(),
                        ArchiveReader.readFully(in, header.payloadBytes())));
            }
        }
        return entries;
    }

    /** @param bytesBeforeIt the length of all records before that entry's */
    private Opened holding(long index, long bytesBeforeIt) throws IOException {
        synchronized (this) {
            var known = byLastIndex.ceilingEntry(index);
            if (known != null && known.getValue().segment.holds(index)) return known.getValue();
        }
        if (!(log.anyHolding(index) instanceof ArchivedSegment segment))
            throw new IOException("it lacks entry " + index);
        ByteSource content = log.open(segment);
        var opened = new Opened(segment, content, bytesBefore(segment, content, index, bytesBeforeIt));
        synchronized (this) {
            if (byLastIndex.size() >= MOST_OPENED) byLastIndex.pollFirstEntry();
            byLastIndex.put(segment.last().index(), opened);
        }
        return opened;
    }

    /** Counted back from the first waypoint within it, or from the wanted entry if that comes sooner. */
    private long bytesBefore(ArchivedSegment segment, ByteSource content, long wanted, long bytesBeforeIt)
            throws IOException {
        long before = segment.before().index();
        if (!(waypoints.firstThat(entry -> entry.index() >= before) instanceof Waypoints.Interval first))
            throw new IOException("this node lacks the waypoints to find it by");
        var in = new ByteSourceStream(content, Math.min(segment.bytes(), first.bytes()), PIECE_BYTES);
        long offset = 0;
        for (long index = before + 1; index <= first.last().index() && index < wanted; index++)
            offset += skipRecord(index, in, offset);
        return Math.min(first.last().bytesThrough(), bytesBeforeIt) - offset;
    }

    /** They are deleted once a longer one holds their entries. */
    private synchronized void forgetPartialSegments() {
        byLastIndex.values().removeIf(opened -> !opened.segment.isFull());
    }

    /** Returns its length. */
    private static long skipRecord(long index, InputStream in, long offset) throws IOException {
        RecordHeader header = headerOf(index, in, offset);
        in.skipNBytes(header.payloadBytes());
        return header.recordBytes();
    }

    private static RecordHeader headerOf(long index, InputStream in, long offset) throws IOException {
        if (ArchiveReader.readHeader(in, offset) instanceof RecordHeader header && header.index() == index)
            return header;
        throw differs(index);
    }

    private static IOException differs(long index) {
        return new IOException("its entry " + index + " is damaged, or another log's");
    }
}
