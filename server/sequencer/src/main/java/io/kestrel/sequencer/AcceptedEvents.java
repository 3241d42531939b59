package io.kestrel.sequencer;

import io.kestrel.sequencer.flat.FlatGroup;

/** Follows the log at the sequencer's tip, on the sequencer's thread. */
public interface AcceptedEvents {
    /** The member's events have just been given positions. */
    void onAccepted(FlatGroup group, int member);
}
