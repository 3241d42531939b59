package io.kestrel.log;

import org.jspecify.annotations.Nullable;

/** Walks the chained batches in order. One thread uses it; it holds no resources. */
@SuppressWarnings("DoNotCallSuggester")
public final class BatchCursor {
    BatchCursor() {}

    /** The next chained batch, or null if the log has none yet. The caller knows how far the log is committed. */
    public @Nullable Batch next() {
        throw new UnsupportedOperationException();
    }
}
