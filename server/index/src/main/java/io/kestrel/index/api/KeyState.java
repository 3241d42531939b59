package io.kestrel.index.api;

import io.kestrel.model.AppendResult.Declined;

/** What the log says about an idempotency key that it knows. That never changes afterwards. */
public sealed interface KeyState permits KeyRange, KeyState.Closed {
    record Closed(Declined answer) implements KeyState {}
}
