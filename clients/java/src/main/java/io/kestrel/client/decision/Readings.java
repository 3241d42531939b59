package io.kestrel.client.decision;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a lane knows. Readings may be as of different positions: each clause starts where its own reading ends, so all
 * of them are true together at the commit.
 */
final class Readings {
    /** A lone decision has no more, and asks with the very objects that it read, so nothing need be hashed. */
    private static final int FEW = 16;

    static final Readings NONE = new Readings(List.of(), new Reading[0]);

    private final List<Selection> selections;
    private final Reading[] readings;
    private @Nullable Map<Selection, Integer> indexes;

    private Readings(List<Selection> selections, Reading[] readings) {
        this.selections = selections;
        this.readings = readings;
    }

    static Readings of(List<Selection> selections, ReadResult result) {
        Reading[] readings = new Reading[selections.size()];
        for (int i = 0; i < readings.length; i++)
            readings[i] = Reading.of(result.matches().get(i), result.head());
        return new Readings(selections, readings);
    }

    boolean cover(List<Selection> wanted) {
        if (selections.isEmpty()) return wanted.isEmpty();
        for (Selection selection : wanted) {
            if (indexOf(selection) < 0) return false;
        }
        return true;
    }

    boolean holdEvents() {
        for (int i = 0; i < selections.size(); i++) {
            if (selections.get(i).mode().returnsEvents()) return true;
        }
        return false;
    }

    Reading get(Selection selection) {
        int index = indexOf(selection);
        if (index < 0) throw new IllegalStateException("a selection was not read");
        return readings[index];
    }

    /** Brings the readings behind these clauses up to the head of a conflict's complete list of missed events. */
    void catchUp(List<Clause> clauses, AppendResult.Missed missed) {
        for (int i = 0; i < selections.size(); i++) {
            Selection selection = selections.get(i);
            Reading reading = readings[i];
            if (!missed.head().isAfter(reading.asOf()) || !guards(clauses, selection, reading)) continue;
            List<StoredEvent> later = new ArrayList<>();
            for (StoredEvent stored : missed.events()) {
                if (stored.position().isAfter(reading.asOf())
                        && selection.query().matches(stored.event())) {
                    later.add(stored);
                }
            }
            readings[i] = reading.followedBy(later, selection, missed.head());
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private int indexOf(Selection selection) {
        for (int i = 0; selections.size() <= FEW && i < selections.size(); i++) {
            if (selections.get(i) == selection) return i;
        }
        if (indexes == null) {
            indexes = new HashMap<>();
            for (int i = 0; i < selections.size(); i++) indexes.put(selections.get(i), i);
        }
        return indexes.getOrDefault(selection, -1);
    }

    private static boolean guards(List<Clause> clauses, Selection selection, Reading reading) {
        for (Clause clause : clauses) {
            if (clause.query().equals(selection.query()) && !clause.after().isAfter(reading.asOf())) return true;
        }
        return false;
    }
}
