package io.kestrel.archive;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;

/** A log to archive. Nothing beyond {@link #lastIndex} is asked for. */
public interface CommittedEntries {
    /** The last entry that is known to be committed, and can be read. */
    long lastIndex();

    Fingerprint fingerprintAt(long index);

    LogEntry entry(long index);
}
