package io.kestrel.disks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how to undo every change that has not been synced. Writes go straight to the real files, as they would to
 * a page cache, after their undo records have gone to a folder of their own. The records thus outlive the process, and
 * a power cut also takes what an earlier process wrote and nobody synced.
 *
 * <p>For each file with unsynced writes the folder holds a hard link, which follows the file through renames, and
 * one record for each write. For each unsynced change to a directory it holds a list of the names and what they were.
 */
final class Unsynced {
    static final String FILE = "file-";
    static final String LINK = "link-";
    static final String NAMES = "names-";
    /** An undo file begins with the offset of its first record that no sync has covered. */
    static final int HEADER_BYTES = Long.BYTES;

    private final Path folder;
    private final Map<String, Writes> writesByFile = new ConcurrentHashMap<>();
    private final NavigableMap<Long, NameChange> nameChanges = new TreeMap<>();
    private long lastNameChange;

    Unsynced(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        for (NameChange change : NameChange.allIn(folder)) {
            nameChanges.put(change.number(), change);
            lastNameChange = change.number();
        }
    }

    Writes writesTo(Path file) throws IOException {
        Object key = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        String id = String.valueOf(key).replaceAll("\\W", "");
        Writes writes = writesByFile.computeIfAbsent(id, Writes::new);
        writes.open(file);
        return writes;
    }

    /** To be called before these names are created, replaced or removed, in one atomic step. */
    synchronized void beforeChanging(Path... names) throws IOException {
        NameChange change = NameChange.save(folder, ++lastNameChange, List.of(names));
        nameChanges.put(change.number(), change);
    }

    synchronized long lastNameChange() {
        return lastNameChange;
    }

    synchronized void directorySynced(Path directory, long throughChange) throws IOException {
        for (NameChange change :
                List.copyOf(nameChanges.headMap(throughChange, true).values())) {
            if (!change.touches(directory)) continue;
            change.forget();
            nameChanges.remove(change.number());
        }
    }

    /** The unsynced writes to one file. Callers hold its monitor from the undo record until the write is done. */
    final class Writes {
        private final Path link;
        private final Path undoFile;
        private @Nullable FileChannel content;
        private @Nullable FileChannel undo;
        private int users;
        /** Counts undo bytes since the file was opened, so that a mark stays valid when the undo file is emptied. */
        private long discardedBytes;

        private long firstLiveRecord;

        private Writes(String id) {
            link = folder.resolve(LINK + id);
            undoFile = folder.resolve(FILE + id);
        }

        /** Saves what lies in the range about to be overwritten or cut off, and the file's length. */
        void beforeOverwriting(long offset, long length) throws IOException {
            FileChannel file = Objects.requireNonNull(content);
            FileChannel records = Objects.requireNonNull(undo);
            long size = file.size();
            int saved = Math.toIntExact(Math.clamp(size - offset, 0, length));
            var record = ByteBuffer.allocate(3 * Long.BYTES + Integer.BYTES + saved);
            record.putLong(offset).putLong(length).putLong(size).putInt(saved);
            for (long at = offset; record.hasRemaining(); ) {
                int read = file.read(record, at);
                if (read < 0) throw new IOException("the file shrank behind the disk's back");
                at += read;
            }
            record.flip();
            while (record.hasRemaining()) records.write(record, records.size());
        }

        /** A sync covers only the writes that came before it began. */
        synchronized long mark() throws IOException {
            return discardedBytes + Objects.requireNonNull(undo).size();
        }

        synchronized void syncedThrough(long mark) throws IOException {
            FileChannel records = Objects.requireNonNull(undo);
            long offset = mark - discardedBytes;
            if (offset <= firstLiveRecord) return;
            if (offset == records.size()) {
                records.truncate(HEADER_BYTES);
                discardedBytes += offset - HEADER_BYTES;
                offset = HEADER_BYTES;
            }
            setFirstLiveRecord(records, offset);
        }

        synchronized void close() throws IOException {
            if (--users > 0) return;
            boolean clean = Objects.requireNonNull(undo).size() <= HEADER_BYTES;
            undo.close();
            Objects.requireNonNull(content).close();
            if (clean) {
                Files.delete(undoFile);
                Files.delete(link);
            }
        }

        private synchronized void open(Path file) throws IOException {
            if (users++ > 0) return;
            if (!Files.exists(link)) Files.createLink(link, file);
            content = FileChannel.open(link);
            undo = FileChannel.open(
                    undoFile, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
            firstLiveRecord = HEADER_BYTES;
            if (undo.size() <= HEADER_BYTES) setFirstLiveRecord(undo, HEADER_BYTES);
        }

        private void setFirstLiveRecord(FileChannel records, long offset) throws IOException {
            records.write(ByteBuffer.allocate(HEADER_BYTES).putLong(0, offset), 0);
            firstLiveRecord = offset;
        }
    }
}
