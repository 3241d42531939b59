package io.kestrel.views;

import io.kestrel.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * An event that a view has passed without applying it. The event itself stays in the log.
 *
 * @param tag its partitioning tag, if it has one
 * @param failure what the handler threw, or null if it only waits behind an earlier event with that tag
 */
public record ParkedEvent(
        Position position,
        int partition,
        @Nullable String tag,
        @Nullable String failure) {}
