package io.kestrel.node.pool;

import io.kestrel.index.query.TimeLimit;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.PickedPart;
import io.kestrel.model.Picked;
import io.kestrel.node.state.AppliedLog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds what a committed append has picked. It reads a batch once for all the appends that are in it. */
public final class LoggedPicks {
    /** Reading counts as a walk does. */
    private static final int BYTES_A_STEP = 64;

    private final AppliedLog applied;
    private final boolean logHasAny;
    private final Map<Long, Supplier<Picked>> ofBatch = new HashMap<>();
    private long first = 1;
    private long last;

    public LoggedPicks(AppliedLog applied, boolean logHasAny) {
        this.applied = applied;
        this.logHasAny = logHasAny;
    }

    /** Null if the append that ends at this position had no pick. */
    public @Nullable Picked at(long position) {
        if (logHasAny && (position < first || position > last)) read(applied.batchAt(position));
        return ofBatch.get(position) instanceof Supplier<Picked> logged ? logged.get() : null;
    }

    private void read(Batch batch) {
        TimeLimit.spend(batch.heapBytes() / BYTES_A_STEP);
        first = batch.firstPosition();
        last = batch.lastPosition();
        ofBatch.clear();
        batch.forEachPart(
                AppendPart.PICKED,
                (_, position, bytes, at, length) -> ofBatch.put(position, () -> PickedPart.decode(bytes, at, length)));
    }
}
