package io.kestrel.log.segment;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code waypoints}. Entries that lead from one {@link Waypoint} to the next, by the hash chains, are this log's,
 * whoever supplies them. Any whole log can give the rows again, so a damaged one is cut off with all that follow it.
 *
 * <pre>
 * checksum:4 bytesThrough:8 fingerprint:64    for each
 * </pre>
 *
 * Nothing but the last row is in memory. Reads take no lock.
 */
public final class Waypoints {
    static final String FILE = "waypoints";
    private static final int ROW_BYTES = Integer.BYTES + Long.BYTES + Fingerprint.MOST_BYTES;
    private static final int ROWS_PER_READ = 1024;
    private static final long NO_DAMAGE = Long.MAX_VALUE;

    /** The entries after one waypoint, through the next. */
    public record Interval(Waypoint before, Waypoint last) {
        public long bytes() {
            return last.bytesThrough() - before.bytesThrough();
        }
    }

    private record End(long rows, Waypoint last) {}

    private final Path directory;
    private final Path path;
    private final Waypoint origin;
    private final AtomicLong firstDamagedRow = new AtomicLong(NO_DAMAGE);
    private volatile End end;

    /** Only reads. */
    public Waypoints(Path directory, ChainHead origin) throws IOException {
        this.directory = directory;
        this.path = directory.resolve(FILE);
        this.origin = new Waypoint(new Fingerprint(0, 0, origin), 0);
        end = lastIntactAmong(storedRows(), _ -> true);
    }

    public Waypoint last() {
        return end.last;
    }

    /**
     * The interval that ends with the first waypoint that passes the test. Null if there is none, or damage is in the way.
     *
     * @param reaches false up to some entry, and true from there on
     */
    public @Nullable Interval firstThat(Predicate<Fingerprint> reaches) throws IOException {
        End known = end;
        if (!reaches.test(known.last.entry())) return null;
        Waypoint before = origin;
        Waypoint last = known.last;
        try (var file = FileChannel.open(path)) {
            for (long low = -1, high = known.rows - 1; high - low > 1; ) {
                long middle = (low + high) / 2;
                if (!(decode(read(file, middle, 1), 0, middle) instanceof Waypoint found)) {
                    noteDamage(middle);
                    return null;
                }
                if (reaches.test(found.entry())) {
                    high = middle;
                    last = found;
                } else {
                    low = middle;
                    before = found;
                }
            }
            return new Interval(before, last);
        } catch (NoSuchFileException _) {
            noteDamage(0);
            return null;
        }
    }

    /** Returns once they are on the disk. */
    public synchronized void append(List<Waypoint> more) throws IOException {
        End known = end;
        check(more.getFirst().index() > known.last.index(), "waypoints are in order");
        var out = ByteBuffer.allocate(more.size() * ROW_BYTES);
        for (int i = 0; i < more.size(); i++) {
            int at = i * ROW_BYTES;
            more.get(i)
                    .entry()
                    .writeTo(
                            out.position(at + Integer.BYTES).putLong(more.get(i).bytesThrough()));
            out.putInt(at, checksum(out.array(), at, known.rows + i));
        }
        try (var file = Disk.openForWriting(path)) {
            Disk.truncate(file, known.rows * ROW_BYTES);
            Disk.write(file, known.rows * ROW_BYTES, out.array());
            Disk.syncOnce(() -> file.force(true));
        }
        if (known.rows == 0) Disk.syncDirectory(directory);
        end = new End(known.rows + more.size(), more.getLast());
    }

    /** Forgets the rows beyond the log's start, and all if they are another log's. The next append cuts the file. */
    public synchronized void fitTo(Fingerprint start) throws IOException {
        end = lastIntactAmong(end.rows, row -> row.index() <= start.index());
        if (end.last.index() == start.index() && !end.last.entry().equals(start)) end = new End(0, origin);
    }

    public synchronized void clear() throws IOException {
        end = new End(0, origin);
        if (Files.deleteIfExists(path)) Disk.syncDirectory(directory);
    }

    /** Forgets the rows from the first that was found damaged, and returns whether there was one. */
    public synchronized boolean cutOffDamage() throws IOException {
        long damaged = firstDamagedRow.getAndSet(NO_DAMAGE);
        if (damaged >= end.rows) return false;
        // The next row must not go into a sector that is bad.
        end = lastIntactAmong(Math.max(0, damaged - Math.ceilDiv(BadSectors.BYTES, ROW_BYTES)), _ -> true);
        return true;
    }

    /** Reads every row, and notes damage for {@link #cutOffDamage}. {@code onBytesRead} may block to slow it. */
    public boolean isIntact(LongConsumer onBytesRead) throws IOException {
        End known = end;
        if (known.rows == 0) return true;
        try (var file = FileChannel.open(path)) {
            Waypoint reached = origin;
            for (long first = 0; first < known.rows; first += ROWS_PER_READ) {
                int count = (int) Math.min(ROWS_PER_READ, known.rows - first);
                byte[] rows = read(file, first, count);
                for (int i = 0; i < count && reached != null; i++) reached = decode(rows, i * ROW_BYTES, first + i);
                if (reached == null) {
                    noteDamage(first);
                    return false;
                }
                onBytesRead.accept(rows.length);
            }
            if (known.last.equals(reached)) return true;
        } catch (NoSuchFileException _) {
            // As bad as another log's file.
        }
        noteDamage(0);
        return false;
    }

    private long storedRows() throws IOException {
        try (var file = FileChannel.open(path)) {
            return file.size() / ROW_BYTES;
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    private void noteDamage(long row) {
        firstDamagedRow.accumulateAndGet(row, Math::min);
    }

    private End lastIntactAmong(long rows, Predicate<Waypoint> fits) throws IOException {
        if (rows == 0) return new End(0, origin);
        try (var file = FileChannel.open(path)) {
            for (long row = rows - 1; row >= 0; row--) {
                if (decode(read(file, row, 1), 0, row) instanceof Waypoint found && fits.test(found))
                    return new End(row + 1, found);
            }
        } catch (NoSuchFileException _) {
            // It has no rows, then.
        }
        return new End(0, origin);
    }

    /** What cannot be read stays zero, which fails its checksum. */
    private byte[] read(FileChannel file, long firstRow, int count) throws IOException {
        byte[] rows = new byte[count * ROW_BYTES];
        BadSectors.readAround(path, file, firstRow * ROW_BYTES, rows);
        return rows;
    }

    private static @Nullable Waypoint decode(byte[] rows, int at, long row) {
        var in = ByteBuffer.wrap(rows, at, ROW_BYTES);
        if (in.getInt() != checksum(rows, at, row)) return null;
        long bytesThrough = in.getLong();
        return new Waypoint(Fingerprint.readFrom(in), bytesThrough);
    }

    /** The number is mixed in so that a row which was written to the wrong place is not believed. */
    private static int checksum(byte[] rows, int at, long row) {
        return Bytes.checksum(rows, at + Integer.BYTES, at + ROW_BYTES) ^ Long.hashCode(row);
    }
}
