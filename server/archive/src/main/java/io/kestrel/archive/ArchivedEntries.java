package io.kestrel.archive;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Entries of an archive for a log that has lost them. The archive is not believed: the hash chain is followed from them to the
 * <i>anchor</i>, a later entry that the log still has, and none is given unless it arrives there.
 *
 * @param onProgress runs after each entry that is read, and may throw to end the reading
 * @param ownEntry the log's own, if it is intact. It carries the chain across damage in the archive.
 */
public record ArchivedEntries(ArchivedLog log, Runnable onProgress, LongFunction<Optional<LogEntry>> ownEntry) {
    public static ArchivedEntries toRepair(SegmentLog own, ArchivedLog log, Runnable onProgress) {
        return new ArchivedEntries(log, onProgress, index -> {
            try {
                return Optional.of(own.provenEntry(index));
            } catch (DamagedLogException | NoSuchElementException _) {
                return Optional.empty();
            }
        });
    }

    ArchivedEntries(ArchivedLog log, Runnable onProgress) {
        this(log, onProgress, _ -> Optional.empty());
    }

    /**
     * The entries from {@code firstIndex} through {@code lastIndex}, or fewer once they reach {@code maxBytes}. Empty if the
     * archive does not reach the anchor.
     *
     * @throws ArchiveException if both copies of an entry between them and the anchor are damaged, or the archive has other entries
     */
    public List<LogEntry> leadingTo(Fingerprint anchor, long firstIndex, long lastIndex, long maxBytes)
            throws IOException {
        if (lastIndex > anchor.index() || log.after(anchor.index() - 1).chain().isEmpty()) return List.of();
        if (!(ArchiveReader.toRepair(log, firstIndex) instanceof ArchiveReader reader)) return List.of();

        var walk = new Walk(this, reader, firstIndex);
        Fingerprint reached = reader.reached();
        List<LogEntry> entries = new ArrayList<>();
        for (long bytes = 0; reached.index() < anchor.index(); onProgress.run()) {
            if (!(walk.next(reached) instanceof LogRecord record)) return List.of();
            LogEntry entry = record.entry();
            // Whether a batch chains is decided as the log will decide it, whatever the record's header says. Only the
            // first after damage is taken at its word, which the anchor then proves.
            LogRecord linked = entry.index() == reached.index() + 1 ? LogRecord.following(reached, entry, 0) : record;
            reached = linked.header().fingerprint();
            if (entry.index() < firstIndex || entry.index() > lastIndex || bytes >= maxBytes) continue;
            entries.add(entry);
            bytes += record.header().recordBytes();
        }
        if (reached.equals(anchor)) return entries;
        throw new ArchiveException("Its entry %d is not the one that this node has.".formatted(anchor.index()));
    }

    private static final class Walk {
        private final ArchivedEntries sources;
        private final long firstIndex;

        /** Null from damage on, until the log itself lacks an entry. */
        private @Nullable ArchiveReader reader;

        Walk(ArchivedEntries sources, ArchiveReader reader, long firstIndex) {
            this.sources = sources;
            this.reader = reader;
            this.firstIndex = firstIndex;
        }

        @Nullable
        LogRecord next(Fingerprint reached) throws IOException {
            if (reader == null) {
                if (ownAfter(reached) instanceof LogRecord own) return own;
                reader = ArchiveReader.toRepair(sources.log, reached.index() + 1);
            }
            try {
                while (reader != null && reader.nextRecord() instanceof LogRecord record) {
                    if (record.header().index() > reached.index()) return record;
                }
                return null;
            } catch (ArchiveException damage) {
                if (reached.index() + 1 < firstIndex || !(ownAfter(reached) instanceof LogRecord own)) throw damage;
                reader = null;
                return own;
            }
        }

        private @Nullable LogRecord ownAfter(Fingerprint reached) {
            return sources.ownEntry
                    .apply(reached.index() + 1)
                    .filter(entry -> entry.term() >= reached.term())
                    .map(entry -> LogRecord.following(reached, entry, 0))
                    .orElse(null);
        }
    }
}
