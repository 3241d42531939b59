package io.kestrel.sequencer;

import io.kestrel.model.Query;
import java.util.List;

/** Counts in a stretch of the log. Each range excludes {@code after}, and ends where the stretch does. */
public interface EventCounts {
    long count(Query query, long after);

    /** The events with this tag and a type in {@code taken}, less those with one in {@code returned}. */
    long balance(String tag, List<String> taken, List<String> returned, long after);
}
