package io.kestrel.model;

import org.jspecify.annotations.Nullable;

/** What became of an idempotency key as of {@code head}: its positions, or null if it was not committed by then. */
public record KeyLookup(Position head, AppendResult.@Nullable Committed committed) {}
