package io.kestrel.log.segment;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.PageCache;
import io.kestrel.log.io.WriteFailedException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the log's writer, readers and repairs share: which segments there are, and where the log ends. */
public final class SegmentCatalog {
    private static final int RECENT_TABLES = 2;

    /** An offset index of this many events takes about as long to write as a sync of the log. */
    private static final int FEW_EVENTS = 1 << 15;
    /** Events that are older than this when they are written come from catching up. */
    private static final long NEWS_MILLIS = 60_000;

    /** A segment and the one after it, which says where it ends; the tail has none. */
    public record Span(Segment segment, @Nullable Segment next) {}

    /** Held while bytes that readers may already see are cut or rewritten. Appends never wait for it. */
    public final ReentrantLock rewriting = new ReentrantLock();

    public final Path directory;
    public final OpenFiles files;
    public final SegmentDigests segmentDigests;
    public final UnlinkedEntries unlinked;

    private final LogStart start;
    private volatile List<Segment> segments;
    private volatile SegmentTable tail;
    private volatile List<SegmentTable> recent = List.of();
    private volatile Fingerprint tip;
    private volatile @Nullable IOException failedWrite;
    private volatile CompletableFuture<Void> offsetIndexWritten = CompletableFuture.completedFuture(null);
    private final Queue<Segment> unsyncedOffsetIndexes = new ConcurrentLinkedQueue<>();
    private final Queue<Segment> notWorthCaching = new ConcurrentLinkedQueue<>();
    private final AtomicLong truncations = new AtomicLong();

    public SegmentCatalog(
            Path directory, int openFiles, LogStart start, List<Segment> segments, SegmentTable tail, Fingerprint tip) {
        this.start = start;
        this.directory = directory;
        this.files = new OpenFiles(directory, openFiles);
        this.segments = List.copyOf(segments);
        this.segmentDigests = new SegmentDigests(directory, tail.segment());
        segmentDigests.dropThrough(start.entry().index());
        this.unlinked = new UnlinkedEntries(directory);
        this.tail = tail.proven();
        this.tip = tip;
    }

    /** Always begins with the segment after the log's start, so that if its file is gone that shows as a hole. */
    public static List<Segment> list(Path directory, ChainHead origin) throws IOException {
        return listAfter(new LogStart(directory, origin).entry(), directory);
    }

    public static List<Segment> listAfter(Fingerprint start, Path directory) throws IOException {
        List<Segment> found = filesIn(directory);
        found.removeIf(segment -> segment.firstIndex() <= start.index());
        if (found.isEmpty() || found.getFirst().firstIndex() > start.index() + 1) found.addFirst(Segment.after(start));
        return found;
    }

    /** In order, whether or not they are a part of the log. */
    public static List<Segment> filesIn(Path directory) throws IOException {
        List<Segment> found = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory)) {
            files.forEach(file -> Segment.named(file).ifPresent(found::add));
        }
        found.sort(Comparator.comparingLong(Segment::firstIndex));
        return found;
    }

    /** The entry before the first on this disk. */
    public Fingerprint start() {
        return start.entry();
    }

    public boolean isDropped(Segment segment) {
        return segment.firstIndex() <= start().index();
    }

    public Optional<String> mendStart() {
        return start.mend();
    }

    /** Returns the segments that have left the log, whose files stay. None have, unless one ends with that entry. */
    public List<Segment> dropThrough(Fingerprint end) throws IOException {
        check(rewriting.isHeldByCurrentThread(), "no repair adds or removes a segment meanwhile");
        int kept = segments.indexOf(Segment.after(end));
        if (kept <= 0) return List.of();
        start.moveTo(end);
        segmentDigests.dropThrough(end.index());
        synchronized (this) {
            List<Segment> dropped = segments.subList(0, kept);
            segments = List.copyOf(segments.subList(kept, segments.size()));
            return dropped;
        }
    }

    /** For a log that holds no entry, and has no file. */
    public synchronized void restartAfter(Fingerprint entry) throws IOException {
        start.moveTo(entry);
        retreatTo(entry);
        segmentDigests.dropThrough(entry.index());
        segments = List.of(Segment.after(entry));
        endWith(new SegmentTable(Segment.after(entry)));
    }

    /** The last synced entry. */
    public Fingerprint tip() {
        return tip;
    }

    public void advanceTo(Fingerprint newTip) {
        tip = newTip;
    }

    /** Changes whenever entries are dropped, so that slow work can tell that what it learnt is out of date. */
    public long truncations() {
        return truncations.get();
    }

    /** The same, but it waits for a truncation that is under way. */
    public long truncationsOnceSettled() {
        rewriting.lock();
        try {
            return truncations();
        } finally {
            rewriting.unlock();
        }
    }

    public void retreatTo(Fingerprint newTip) {
        truncations.incrementAndGet();
        tip = newTip;
        segmentDigests.dropAfter(newTip.index());
    }

    public List<Segment> segments() {
        return segments;
    }

    public SegmentTable tail() {
        return tail;
    }

    public Span ofIndex(long index) {
        return lastStartingBy(index, Segment::firstIndex);
    }

    public Span ofPosition(long position) {
        return lastStartingBy(position, Segment::firstPosition);
    }

    /** The last segment needs none. */
    public boolean isSegmentDigestKnown(Span span) {
        return !(span.next() instanceof Segment next) || segmentDigests.at(next.firstIndex() - 1) != null;
    }

    public long lastIndexOf(Span span) {
        Segment next = span.next();
        if (next != null) return next.firstIndex() - 1;
        long last = tip.index();
        Segment rolledSince = ofIndex(span.segment().firstIndex()).next();
        return rolledSince == null ? last : rolledSince.firstIndex() - 1;
    }

    public @Nullable SegmentTable tableInMemory(Segment segment) {
        SegmentTable last = tail;
        if (last.segment().equals(segment)) return last;
        for (SegmentTable table : recent) {
            if (table.segment().equals(segment)) return table;
        }
        return null;
    }

    public synchronized void remember(SegmentTable table) {
        var others = recent.stream().filter(other -> !other.segment().equals(table.segment()));
        recent = Stream.concat(Stream.of(table), others).limit(RECENT_TABLES).toList();
    }

    public synchronized void startTail(Segment segment) {
        if (recent.size() == RECENT_TABLES && tip.chain().timestampMillis() < System.currentTimeMillis() - NEWS_MILLIS)
            notWorthCaching.add(recent.getLast().segment());
        segmentDigests.add(tip.index(), SegmentDigests.of(tip));
        remember(tail);
        tail = new SegmentTable(segment).proven();
        insert(segment);
    }

    /** A node that catches up writes terabytes that nobody is about to read. They would push its index out of memory. */
    public void uncacheOldSegments() {
        while (notWorthCaching.poll() instanceof Segment segment) PageCache.forget(segment.file(directory));
    }

    public synchronized void insert(Segment segment) {
        List<Segment> more = new ArrayList<>(segments);
        int at = more.size();
        while (more.get(at - 1).firstIndex() > segment.firstIndex()) at--;
        more.add(at, segment);
        segments = List.copyOf(more);
    }

    /** The one before it then reaches further than its table in memory may. */
    public synchronized void remove(Segment finished) {
        segments =
                segments.stream().filter(segment -> !segment.equals(finished)).toList();
        recent = List.of();
    }

    public synchronized void endWith(SegmentTable table) {
        segments = List.copyOf(segments.subList(0, segments.lastIndexOf(table.segment()) + 1));
        tail = table.proven();
        recent = List.of();
    }

    /**
     * Gives the tail its offset index. The file exists when this returns, which tells recovery that the segment is finished. All
     * nodes finish a segment at the same entry, so no commit waits for a large file's content. Readers have the table meanwhile.
     */
    public void finishTail() throws IOException {
        awaitOffsetIndex();
        SegmentTable table = tail;
        Fingerprint end = tip;
        if (table.segment().offsetsThrough(end) <= FEW_EVENTS) {
            writeOffsetIndex(table, end);
            return;
        }
        Disk.unlessFull(() ->
                Disk.openForWriting(table.segment().offsetIndex(directory)).close());
        offsetIndexWritten = CompletableFuture.runAsync(
                () -> {
                    try {
                        writeOffsetIndex(table, end);
                    } catch (IOException e) {
                        failedWrite = e;
                    }
                },
                Thread.ofPlatform().name("kestrel-log-offsets").daemon()::start);
    }

    /** Comes before anything that compares, replaces or deletes the offset index of the newest finished segment. */
    public void awaitOffsetIndex() {
        offsetIndexWritten.join();
    }

    /** Returns false on a full disk: an offset index can always be made later. */
    public boolean writeOffsetIndex(SegmentTable table, Fingerprint end) throws IOException {
        byte[] bytes = table.toOffsetIndex(SegmentDigests.of(end));
        try {
            return Disk.unlessFull(() -> {
                try (var file = Disk.openForWriting(table.segment().offsetIndex(directory))) {
                    Disk.write(file, 0, bytes);
                    Disk.truncate(file, bytes.length);
                }
                unsyncedOffsetIndexes.add(table.segment());
            });
        } catch (WriteFailedException e) {
            failedWrite = e;
            throw e;
        }
    }

    /** A read may have to rebuild an offset index, and a reader who fails does not stop the node. The log's own thread does. */
    public void requireNoFailedWrite() throws IOException {
        if (failedWrite instanceof IOException failure) throw failure;
    }

    /** Nothing waits for this. It only spares the rebuilding, and the false alarm, after a power loss. */
    public void syncOffsetIndexes() throws IOException {
        while (unsyncedOffsetIndexes.poll() instanceof Segment segment) {
            try (var file = FileChannel.open(segment.offsetIndex(directory))) {
                Disk.syncOnce(() -> file.force(false));
            } catch (NoSuchFileException e) {
                // Its segment has been truncated since.
            }
        }
    }

    private Span lastStartingBy(long wanted, ToLongFunction<Segment> start) {
        List<Segment> all = segments;
        int low = 0;
        int high = all.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (start.applyAsLong(all.get(middle)) <= wanted) low = middle;
            else high = middle - 1;
        }
        return new Span(all.get(low), low + 1 < all.size() ? all.get(low + 1) : null);
    }
}
