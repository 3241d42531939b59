package io.kestrel.node.importing;

import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Rule;
import java.util.List;

/** One line of the source. */
public sealed interface SourceLine
        permits SourceEvent, SourceRecord, SourceLine.NothingNew, SourceLine.FollowUpEnd, SourceLine.Rules {
    /** The whole of an export that found nothing after this position. */
    record NothingNew(long after) implements SourceLine {}

    /** All that are in force from here on. It does not say where in the log that is. */
    record Rules(List<Rule> all) implements SourceLine {}

    /**
     * An end that does not say where in the log it lies.
     *
     * @param position of the event whose line has the follow-up
     */
    record FollowUpEnd(long position, ControlRecord.FollowUpEnded.Outcome outcome, String reason)
            implements SourceLine {}
}
