package io.kestrel.index.api;

import io.kestrel.log.batch.ChainHead;
import java.util.function.Supplier;

/** How far the local log is committed and synced. The index's files never go beyond that. */
public interface SyncedLog {
    /** Its last position. */
    long through();

    /** Whether it has the batch that ends at this head. A position says so only if every batch is synced before it is added. */
    default boolean has(ChainHead head) {
        return head.position() <= through();
    }

    /** For a log that may lag behind the index, also by batches that have no events. */
    static SyncedLog endingAt(Supplier<ChainHead> end) {
        return new SyncedLog() {
            @Override
            public long through() {
                return end.get().position();
            }

            @Override
            public boolean has(ChainHead head) {
                return !end.get().isBefore(head);
            }
        };
    }
}
