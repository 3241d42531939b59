package io.kestrel.archive;

import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.DamagedBlockException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the histories that have written an archive came from. A vouch begins a new history on the same log, and that one carries the
 * archive on. There is one object for each, named {@code ANCESTORS.HISTORY}, which holds its lineage.
 *
 * @param marks an empty object of the same name for each, by which a copy that lacks one is noticed
 */
record ArchivedHistories(ArchiveObjects objects, ArchiveObjects marks) {
    private static final int MOST_LINEAGE_BYTES = 1 << 20;

    /** Among the marks, even if there are no others, so that a copy which lacks them all is noticed too. */
    private static final String WITNESS = CheckedName.of("-listed");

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
        return Stream.concat(marked().stream(), objects.list(Entry::parse).stream())
                .distinct()
                .sorted(Comparator.comparing(Entry::name))
                .toList();
    }

    void put(Entry entry, byte[] lineage) throws IOException {
        objects.put(entry.name(), ByteSource.of(lineage), lineage.length);
        mark(entry);
    }

    void mark(Entry entry) throws IOException {
        if (!marked().contains(entry)) marks.put(entry.name(), ByteSource.of(new byte[0]), 0);
    }

    boolean hasItsWitness() throws IOException {
        return namesOfMarks().contains(WITNESS);
    }

    void putItsWitness() throws IOException {
        if (!hasItsWitness()) marks.put(WITNESS, ByteSource.of(new byte[0]), 0);
    }

    private List<Entry> marked() throws IOException {
        return namesOfMarks().stream()
                .map(Entry::parse)
                .filter(Objects::nonNull)
                .toList();
    }

    private List<String> namesOfMarks() throws IOException {
        return marks.list(name -> name.equals(WITNESS) || Entry.parse(name) != null ? name : null);
    }

    byte[] lineageOf(Entry entry) throws IOException {
        try {
            return objects.open(entry.name()).read(0, MOST_LINEAGE_BYTES);
        } catch (NoSuchFileException missing) {
            throw new DamagedBlockException(missing);
        }
    }
}
