package io.kestrel.node.importing;

import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Rule;
import java.util.List;

/** One line of the source. */
public sealed interface SourceLine permits SourceEvent, SourceLine.FollowUpEnd, SourceLine.Rules {
    /** All that are in force from here on. */
    record Rules(List<Rule> all) implements SourceLine {}

    /** @param position of the event whose line has the follow-up */
    record FollowUpEnd(long position, ControlRecord.FollowUpEnded.Outcome outcome, String reason)
            implements SourceLine {}
}
