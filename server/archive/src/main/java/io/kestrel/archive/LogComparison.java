package io.kestrel.archive;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds what an archive's names say against a voter's log. An entry is the log's own, or cannot be compared yet, or is a {@link
 * ForkedArchiveException}.
 */
public record LogComparison(CommittedEntries log) {
    /** False if the log has not come so far, or is too damaged there to tell. */
    public boolean isOwn(Fingerprint archived) {
        long lastIndex = log.lastIndex();
        if (archived.index() > lastIndex) {
            if (hasOvertaken(archived, lastIndex)) throw new ForkedArchiveException(archived);
            return false;
        }
        if (archived.index() == 0) return true;
        try {
            if (log.fingerprintAt(archived.index()).equals(archived)) return true;
            // A stray file on this disk must not pass for a loss, and this reads only what is proven to be the log's.
            log.entry(archived.index());
        } catch (DamagedLogException _) {
            return isVouchedForByTheNext(archived);
        }
        throw new ForkedArchiveException(archived);
    }

    /**
     * Those of them that are known to be the log's own. A segment vouches for the entry that it follows, so a run of them costs
     * one read.
     *
     * @param listed sorted by their last entry
     */
    Set<ArchivedSegment> ownAmong(List<ArchivedSegment> listed) {
        Set<ArchivedSegment> own = new HashSet<>();
        Set<Fingerprint> followed = new HashSet<>();
        for (ArchivedSegment segment : listed.reversed()) {
            if (!followed.contains(segment.last()) && !isOwn(segment.last())) continue;
            own.add(segment);
            followed.add(segment.before());
        }
        return own;
    }

    /** A log that only lags cannot have later events in fewer entries. One that has gone on in larger batches can. */
    private boolean hasOvertaken(Fingerprint archived, long lastIndex) {
        try {
            if (!archived.chain().isBefore(log.fingerprintAt(lastIndex).chain())) return false;
            log.entry(lastIndex);
            return true;
        } catch (DamagedLogException _) {
            return false;
        }
    }

    /**
     * The repair of the archive's last entry needs a later one in the archive, so the upload of that must not wait for the repair.
     * The next entry proves the chain before it. Without a link, it proves of the term only that it was no higher.
     */
    private boolean isVouchedForByTheNext(Fingerprint archived) {
        long index = archived.index() + 1;
        if (index > log.lastIndex()) return false;
        try {
            Fingerprint next =
                    LogRecord.following(archived, log.entry(index), 0).header().fingerprint();
            if (next.equals(log.fingerprintAt(index)) && archived.term() <= next.term()) return true;
        } catch (DamagedLogException _) {
            return false;
        }
        throw new ForkedArchiveException(archived);
    }
}
