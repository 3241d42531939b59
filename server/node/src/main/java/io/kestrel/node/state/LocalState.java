package io.kestrel.node.state;

import io.kestrel.index.EventIndex;
import io.kestrel.log.SegmentLog;

/** This node's copy of the store, from the bytes on its disk up to whether it may answer from them. */
public record LocalState(
        SegmentLog log,
        AppliedLog applied,
        Indexer indexer,
        IndexedLog indexed,
        Readiness readiness,
        IndexAudits audits) {
    public LocalState(SegmentLog log, AppliedLog applied, Indexer indexer, IndexedLog indexed, Readiness readiness) {
        this(log, applied, indexer, indexed, readiness, indexer);
    }

    /** See {@link EventIndex#isCold}. */
    public boolean isIndexCold() {
        return indexer.index() instanceof EventIndex index && index.isCold();
    }
}
