package io.kestrel.sequencer;

import io.kestrel.model.Int128;
import io.kestrel.model.Query;
import java.util.List;

/** Counts in a stretch of the log. Each range excludes {@code after}, and ends where the stretch does. */
public interface EventCounts {
    long count(Query query, long after);

    /** The events with this tag and a type in {@code taken}, less those with one in {@code returned}. */
    long balance(String tag, List<String> taken, List<String> returned, long after);

    /** The amounts that events of these types, or of any if none is listed, give the tag. */
    Int128 sum(String tag, List<String> types, long after);
}
