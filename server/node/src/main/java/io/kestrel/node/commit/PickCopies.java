package io.kestrel.node.commit;

import static io.kestrel.model.Invariants.check;

import io.kestrel.model.UnavailableException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The keys whose pick has an attempt under way, and the resends that wait for it. A resend that chose meanwhile would pass over the
 * best tags, as if a rival had them. It stands in no line, so a slow attempt holds up only its own key.
 */
final class PickCopies {
    /** The memory account bounds them. */
    private final Map<String, Deque<PendingAppend>> byKey = new HashMap<>();

    boolean isUnderWay(String key) {
        return !byKey.isEmpty() && byKey.containsKey(key);
    }

    void onChosen(String key) {
        check(byKey.put(key, new ArrayDeque<>(1)) == null, "two attempts at one key are under way");
    }

    /** Its key must be under way. */
    void add(PendingAppend copy) {
        Deque<PendingAppend> waiting = Objects.requireNonNull(byKey.get(copy.key()));
        while (waiting.peek() instanceof PendingAppend first && first.isAnswered()) waiting.remove();
        waiting.add(copy);
    }

    /** Hands on those that have waited, the last first. */
    void onReleased(String key, Consumer<PendingAppend> next) {
        if (byKey.remove(key) instanceof Deque<PendingAppend> waiting)
            waiting.reversed().forEach(next);
    }

    void refuseAll(UnavailableException why) {
        byKey.values().forEach(waiting -> waiting.forEach(copy -> copy.giveUp(why)));
        byKey.clear();
    }
}
