package io.kestrel.model;

import org.jspecify.annotations.Nullable;

/** What became of an idempotency key as of {@code head}. It has committed, or been closed, or neither; never both. */
public record KeyLookup(
        Position head, AppendResult.@Nullable Committed committed, AppendResult.@Nullable Declined declined) {
    public KeyLookup(Position head, AppendResult.@Nullable Committed committed) {
        this(head, committed, null);
    }
}
