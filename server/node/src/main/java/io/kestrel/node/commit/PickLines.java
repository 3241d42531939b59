package io.kestrel.node.commit;

import io.kestrel.model.UnavailableException;
import io.kestrel.sequencer.flat.FlatPick.Want;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The picks that wait for a pool to load, or for rivals under way. Those that want the same stand in one line, in order of arrival. */
final class PickLines {
    /** The memory account bounds them. */
    private final Map<Want, Deque<PendingAppend>> lines = new LinkedHashMap<>();

    /** A line is served until its first has to wait again. */
    private final SequencedSet<Want> awake = new LinkedHashSet<>();

    private @Nullable PendingAppend served;

    boolean isEmpty() {
        return lines.isEmpty();
    }

    boolean haveOneToServe() {
        return !awake.isEmpty();
    }

    void wakeAll() {
        awake.addAll(lines.keySet());
    }

    /** Whether it would pass others by trying now. */
    boolean haveEarlierThan(PendingAppend pick) {
        return !pick.equals(served) && !lines.isEmpty() && lines.containsKey(wantOf(pick));
    }

    /** It keeps its place if it has just been served. */
    void add(PendingAppend pick) {
        Deque<PendingAppend> line = lineOf(pick);
        if (pick.equals(served)) {
            line.addFirst(pick);
            awake.remove(wantOf(pick));
        } else {
            while (line.peek() instanceof PendingAppend first && first.isAnswered()) line.remove();
            line.addLast(pick);
        }
        served = null;
    }

    /** For one whose attempt has lost, or that has waited for its first copy's. It goes before all that wait. */
    void serveNext(PendingAppend pick) {
        lineOf(pick).addFirst(pick);
        awake.add(wantOf(pick));
    }

    /** The lines are served in rotation. */
    @Nullable
    PendingAppend next() {
        served = null;
        if (awake.isEmpty()) return null;
        Want want = awake.removeFirst();
        Deque<PendingAppend> line = Objects.requireNonNull(lines.get(want));
        served = line.remove();
        if (line.isEmpty()) lines.remove(want);
        else awake.addLast(want);
        return served;
    }

    void refuseAll(UnavailableException why) {
        lines.values().forEach(line -> line.forEach(pick -> pick.giveUp(why)));
        lines.clear();
        awake.clear();
        served = null;
    }

    private Deque<PendingAppend> lineOf(PendingAppend pick) {
        return lines.computeIfAbsent(wantOf(pick), _ -> new ArrayDeque<>());
    }

    private static Want wantOf(PendingAppend pick) {
        return Objects.requireNonNull(pick.group.pick()).want();
    }
}
