package io.kestrel.client;

import io.kestrel.model.PackedEvents;
import io.kestrel.model.Position;

/**
 * Is shown each event's parts as they lie in the network's buffer, so that following a busy log makes no garbage. The arrays
 * are only lent: copy what must outlive the call. It runs on the client's event loop, and must not block.
 */
public interface EventVisitor extends PackedEvents.Fields {
    /** Every match up to here has now been shown. Store its cursor to resume after it. */
    void through(Position position);
}
