package io.kestrel.archive;

import io.kestrel.log.compress.ByteSource;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where the histories that have written an archive came from. A vouch begins a new history on the same log, and that one carries the
 * archive on. There is one object for each, named {@code ANCESTORS.HISTORY}, which holds its lineage.
 */
record ArchivedHistories(ArchiveObjects objects) {
    private static final int MOST_LINEAGE_BYTES = 1 << 20;

    /** @param ancestors how many it has, which orders the histories of one line */
    record Entry(long ancestors, UUID history) {
        static @Nullable Entry parse(String name) {
            return CheckedName.fieldsOf(name, 2) instanceof String[] fields
                    ? new Entry(Long.parseLong(fields[0]), UUID.fromString(fields[1]))
                    : null;
        }

        String name() {
            return CheckedName.of(CheckedName.padded(ancestors) + "." + history);
        }
    }

    /** The latest last. */
    List<Entry> list() throws IOException {
        return objects.list(Entry::parse);
    }

    void put(Entry entry, byte[] lineage) throws IOException {
        objects.put(entry.name(), ByteSource.of(lineage), lineage.length);
    }

    byte[] lineageOf(Entry entry) throws IOException {
        return objects.open(entry.name()).read(0, MOST_LINEAGE_BYTES);
    }
}
