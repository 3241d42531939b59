package io.kestrel.node.oldlog;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.node.config.KeepLocal;
import java.io.IOException;
import java.util.function.Predicate;

/** What {@link KeepLocal} comes to at one moment. */
record Cut(long olderThanMillis, long keptBytes) {
    /** In an earlier format the cluster may have voters that give no old entries, and may go back to their release. */
    static final int LEAST_FORMAT = EntryFormat.CHAINED_ENTRIES;

    static Cut of(KeepLocal keep, long nowMillis) {
        return new Cut(nowMillis - keep.ageMillis(), keep.bytes());
    }

    /** The end of the last segment that need not be kept and ends by that entry, or else the log's start. */
    Fingerprint lastToGo(SegmentLog log, long throughIndex) throws IOException {
        return lastToGo(log, end -> end.index() <= throughIndex);
    }

    /** @param mayGo true up to some entry, and false from there on */
    Fingerprint lastToGo(SegmentLog log, Predicate<Fingerprint> mayGo) throws IOException {
        long surplus = keptBytes == Long.MAX_VALUE ? 0 : log.prefix().lastIndexBeyond(keptBytes);
        return log.prefix()
                .lastSegmentEndThat(end -> mayGo.test(end)
                        && (end.index() <= surplus || end.chain().timestampMillis() < olderThanMillis));
    }
}
