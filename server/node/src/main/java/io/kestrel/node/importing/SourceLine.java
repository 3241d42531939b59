package io.kestrel.node.importing;

import io.kestrel.log.batch.ControlRecord;

/** One line of the source. */
public sealed interface SourceLine permits SourceEvent, SourceLine.FollowUpEnd {
    /** @param position of the event whose line has the follow-up */
    record FollowUpEnd(long position, ControlRecord.FollowUpEnded.Outcome outcome, String reason)
            implements SourceLine {}
}
