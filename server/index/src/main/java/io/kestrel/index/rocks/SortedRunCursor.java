package io.kestrel.index.rocks;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;

/** Walks the entries of tables that follow each other, with one open at a time. It begins before the first. */
final class SortedRunCursor implements Closeable {
    private final Path folder;
    private final Iterator<LiveFileMetaData> unread;
    private final byte[] from;
    private @Nullable TableFile table;
    private @Nullable TableEntries entries;

    SortedRunCursor(Path folder, List<LiveFileMetaData> run, byte[] from) {
        this.folder = folder;
        this.from = from;
        this.unread = run.stream()
                .filter(file -> Arrays.compareUnsigned(file.largestKey(), from) >= 0)
                .iterator();
    }

    /** Returns false at the end. */
    boolean next() throws IOException {
        if (entries != null) entries.next();
        while (entries == null || entries.isOver()) {
            close();
            if (!unread.hasNext()) return false;
            table = TableFile.open(Path.of(folder.toString(), unread.next().fileName()));
            entries = TableEntries.from(table, from);
        }
        return true;
    }

    TableEntries entry() {
        return Objects.requireNonNull(entries);
    }

    @Override
    public void close() throws IOException {
        if (table != null) table.close();
        table = null;
    }
}
