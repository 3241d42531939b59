package io.kestrel.sequencer;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Query;
import org.jspecify.annotations.Nullable;

/** The committed log as of one head, as far as judging an append goes. */
public interface History extends EventCounts {
    long head();

    /** How many keys the log has closed. Closing one takes no position, so the head alone does not say how far this reaches. */
    long closedKeys();

    /** The same events, as far as an earlier position. It is asked about no keys. */
    History through(long position);

    /** The position of the newest match, or 0 if there is none. */
    long newest(Query query, long after);

    /** Committed or Declined, marked as a duplicate, if the key has been used up. */
    @Nullable
    AppendResult lookUp(String key);
}
