package io.kestrel.index;

import io.kestrel.index.api.IndexHead;
import io.kestrel.log.batch.ChainHead;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The log's digest at some recent heads, so that the one at any head between them is a few batches away. One thread adds. */
final class DigestMarks {
    /** A tenth of a second of a full on-sale. */
    static final long EVENTS_APART = 20_000;

    /** Many memtables' worth. */
    private static final int MOST = 512;

    record Mark(ChainHead chain, OptionalLong digest) {
        static Mark of(IndexHead head) {
            return new Mark(head.chain(), head.digest());
        }
    }

    private final ConcurrentNavigableMap<Long, Mark> byPosition = new ConcurrentSkipListMap<>();
    private long nextPosition;

    void onBatch(IndexHead end) {
        long position = end.chain().position();
        if (position < nextPosition) return;
        nextPosition = position + EVENTS_APART;
        byPosition.put(position, Mark.of(end));
        if (byPosition.size() > MOST) byPosition.pollFirstEntry();
    }

    /** The first beyond that head, or else the index's end. */
    Mark after(ChainHead earlier, IndexHead end) {
        Map.Entry<Long, Mark> next = byPosition.higherEntry(earlier.position());
        return next == null ? Mark.of(end) : next.getValue();
    }
}
