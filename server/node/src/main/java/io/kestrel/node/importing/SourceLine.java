package io.kestrel.node.importing;

import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Rule;
import java.util.List;

/** One line of the source. */
public sealed interface SourceLine
        permits SourceEvent, SourceRecord, SourceLine.NothingNew, SourceLine.FollowUpEnd, SourceLine.Rules {
    /** What a line says of the one after it. Every line of an export says, so one that broke off shows it, wherever that was. */
    enum Next {
        UNSAID,
        RECORD,
        EVENT,
        NOTHING
    }

    default Next next() {
        return Next.UNSAID;
    }

    /** The whole of an export that found nothing after this position, or what a filter has left of a record there. */
    record NothingNew(long after, Next next) implements SourceLine {}

    /** All that are in force from here on. It does not say where in the log that is. */
    record Rules(List<Rule> all) implements SourceLine {}

    /**
     * An end that does not say where in the log it lies.
     *
     * @param position of the event whose line has the follow-up
     */
    record FollowUpEnd(long position, ControlRecord.FollowUpEnded.Outcome outcome, String reason, Next next)
            implements SourceLine {}
}
