package io.kestrel.archive;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Entries of an archive for a log that has lost them. The archive is not believed: the hash chain is followed from them to the
 * <i>anchor</i>, a later entry that the log still has, and none is given unless it arrives there.
 *
 * @param onProgress runs after each entry that is read, and may throw to end the reading
 */
public record ArchivedEntries(ArchivedLog log, Runnable onProgress) {
    /**
     * The entries from {@code firstIndex} through {@code lastIndex}, or fewer once they reach {@code maxBytes}. Empty if the
     * archive does not reach the anchor.
     *
     * @throws ArchiveException if the archive is damaged between them and the anchor, or has other entries
     */
    public List<LogEntry> leadingTo(Fingerprint anchor, long firstIndex, long lastIndex, long maxBytes)
            throws IOException {
        if (lastIndex > anchor.index() || log.after(anchor.index() - 1).chain().isEmpty()) return List.of();
        if (!(ArchiveReader.toRepair(log, firstIndex) instanceof ArchiveReader reader)) return List.of();

        Fingerprint reached = reader.reached();
        List<LogEntry> entries = new ArrayList<>();
        for (long bytes = 0; reached.index() < anchor.index(); onProgress.run()) {
            if (!(reader.nextRecord() instanceof LogRecord record)) return List.of();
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
}
