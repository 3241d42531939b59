package io.kestrel.node.api;

import io.kestrel.model.AppendResult;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.RuleSet;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What the sequencer would answer to an append as of {@code key.head()}.
 *
 * @param timestamp the one that its deadline was held against
 * @param rules those that judged it. A change of rule takes no position, so the head does not tell which they were.
 * @param answer null if a clause starts beyond that head, so that the append would never reach the sequencer
 */
public record DryRun(
        KeyLookup key,
        Instant timestamp,
        RuleSet rules,
        @Nullable AppendResult answer) {}
