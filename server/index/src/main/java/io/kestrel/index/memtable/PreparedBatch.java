package io.kestrel.index.memtable;

import io.kestrel.log.batch.Batch;
import java.util.ArrayList;
import java.util.List;

/** A batch on its way into an index. Spelling its names takes no index, so any thread can spare the one writer that. */
public final class PreparedBatch {
    /** A batch of short tags takes many times its size once they are spelled. */
    private static final long MOST_SPELLED_BYTES = Runtime.getRuntime().maxMemory() >> 11;

    final Batch batch;
    /** Empty if that is left to the writer. */
    final List<NameGroup> names;

    private PreparedBatch(Batch batch, List<NameGroup> names) {
        this.batch = batch;
        this.names = names;
    }

    public static PreparedBatch asItIs(Batch batch) {
        return new PreparedBatch(batch, List.of());
    }

    public static PreparedBatch spelled(Batch batch) {
        if (batch.bytes().length > MOST_SPELLED_BYTES) return asItIs(batch);
        List<NameGroup> names = new ArrayList<>();
        NameGroup last = BatchNames.spell(batch, new NameGroup(), full -> {
            names.add(full);
            return new NameGroup();
        });
        names.add(last);
        return new PreparedBatch(batch, names);
    }

    public Batch batch() {
        return batch;
    }
}
