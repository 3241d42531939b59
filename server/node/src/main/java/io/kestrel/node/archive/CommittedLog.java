package io.kestrel.node.archive;

import io.kestrel.archive.CommittedEntries;
import io.kestrel.consensus.Consensus;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;

/**
 * The part of a voter's log that is committed and on its disk.
 *
 * @param beforeEachRead may throw, to end work that is no longer wanted
 */
record CommittedLog(SegmentLog log, Consensus consensus, Runnable beforeEachRead) implements CommittedEntries {
    @Override
    public long lastIndex() {
        return consensus.durableIndex();
    }

    @Override
    public Fingerprint fingerprintAt(long index) {
        beforeEachRead.run();
        return log.fingerprintAt(index);
    }

    @Override
    public LogEntry entry(long index) {
        beforeEachRead.run();
        return log.provenEntry(index);
    }
}
