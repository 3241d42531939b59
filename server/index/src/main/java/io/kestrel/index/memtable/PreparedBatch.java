package io.kestrel.index.memtable;

import io.kestrel.log.batch.Batch;

/** A batch on its way into an index. */
public record PreparedBatch(Batch batch) {
    public static PreparedBatch asItIs(Batch batch) {
        return new PreparedBatch(batch);
    }

    public static PreparedBatch spelled(Batch batch) {
        return asItIs(batch);
    }
}
