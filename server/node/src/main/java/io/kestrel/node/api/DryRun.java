package io.kestrel.node.api;

import io.kestrel.model.AppendResult;
import io.kestrel.model.KeyLookup;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What the sequencer would answer to an append as of {@code key.head()}.
 *
 * @param timestamp the one that its deadline was held against
 * @param answer null if a clause starts beyond that head, so that the append would never reach the sequencer
 */
public record DryRun(
        KeyLookup key, Instant timestamp, @Nullable AppendResult answer) {}
