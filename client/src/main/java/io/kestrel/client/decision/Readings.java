package io.kestrel.client.decision;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What a lane knows. Readings may be as of different positions: each clause starts where its own reading ends, so all
 * of them are true together at the commit.
 */
final class Readings {
    private final Map<Selection, Reading> known = new HashMap<>();

    void replace(List<Selection> selections, ReadResult result) {
        known.clear();
        for (int i = 0; i < selections.size(); i++) {
            known.put(selections.get(i), Reading.of(result.matches().get(i), result.head()));
        }
    }

    boolean cover(List<Selection> selections) {
        return known.keySet().containsAll(selections);
    }

    Reading get(Selection selection) {
        return Objects.requireNonNull(known.get(selection), "a selection was not read");
    }

    /** Brings the readings behind these clauses up to the head of a conflict's complete list of missed events. */
    void catchUp(List<Clause> clauses, AppendResult.Missed missed) {
        known.replaceAll((selection, reading) -> {
            if (!missed.head().isAfter(reading.asOf()) || !guards(clauses, selection, reading)) return reading;
            List<Event> later = new ArrayList<>();
            for (StoredEvent stored : missed.events()) {
                if (stored.position().isAfter(reading.asOf())
                        && selection.query().matches(stored.event())) {
                    later.add(stored.event());
                }
            }
            return reading.followedBy(later, selection, missed.head());
        });
    }

    void clear() {
        known.clear();
    }

    private static boolean guards(List<Clause> clauses, Selection selection, Reading reading) {
        for (Clause clause : clauses) {
            if (clause.query().equals(selection.query()) && !clause.after().isAfter(reading.asOf())) return true;
        }
        return false;
    }
}
