package io.kestrel.sequencer;

import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Query;
import org.jspecify.annotations.Nullable;

/** The committed log as of one head, as far as conditions care. Ranges exclude {@code after} and end at the head. */
public interface History {
    long head();

    long count(Query query, long after);

    /** The position of the newest match, or 0 if there is none. */
    long newest(Query query, long after);

    /** The positions that {@code key} was committed at, marked as a duplicate. */
    @Nullable
    Committed lookUp(String key);
}
