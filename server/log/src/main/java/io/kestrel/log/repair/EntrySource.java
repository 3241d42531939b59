package io.kestrel.log.repair;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import java.util.List;

/** Where a repair gets its entries: other replicas. */
public interface EntrySource {
    /**
     * Entries from {@code firstIndex} on, through {@code lastIndex} at most, from a replica whose log holds {@code
     * anchor}. Empty if none can give them now.
     */
    List<LogEntry> fetch(long firstIndex, long lastIndex, Fingerprint anchor);
}
