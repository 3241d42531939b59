package io.kestrel.client.decision;

import io.kestrel.client.flow.Task;
import io.kestrel.model.Append;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Selection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The limits that the store has lately found used up. A decision within one of them will probably be declined too. So it reads that
 * balance with its facts, in one fresh read, and can then say no without an append, as its own logic could. This is only a hint.
 */
final class SpentLimits {
    private static final int MOST_KEPT = 64;

    /** One of a decision's limits, and the reads that give its balance. */
    record Suspect(int index, Limit limit, List<Selection> selections) {
        List<Selection> addedTo(List<Selection> ofFacts) {
            List<Selection> all = new ArrayList<>(ofFacts);
            all.addAll(selections);
            return all;
        }
    }

    private final Map<String, Limit> byTag = new LinkedHashMap<>();

    void note(Decision<?> decision, int index) {
        Limit limit = decision.knownLimit(index);
        if (limit == null || limit.sum()) return;
        String tag = Task.tagOf(limit);
        if (tag == null) return;
        byTag.put(tag, limit);
        if (byTag.size() > MOST_KEPT) byTag.remove(byTag.keySet().iterator().next());
    }

    /** Not for one with a key, whose "no" takes an append anyway, nor for one with no facts, which keeps its order among appends. */
    @Nullable
    Suspect suspectOf(Decision<?> decision) {
        if (byTag.isEmpty() || decision.key != null || decision.facts.isEmpty()) return null;
        int index = decision.indexOfKnownLimit(limit -> limit.equals(byTag.get(Task.tagOf(limit))));
        if (index < 0) return null;
        Limit limit = Objects.requireNonNull(decision.knownLimit(index));
        Selection taken = Selection.count(limit.taken());
        boolean nothingReturns = limit.returned().items().isEmpty();
        return new Suspect(
                index, limit, nothingReturns ? List.of(taken) : List.of(taken, Selection.count(limit.returned())));
    }

    /**
     * Whether the store would have declined the append for that limit at the head of these readings.
     *
     * @param fresh of one read, with all the facts that led to the append
     */
    boolean declines(Append append, Suspect suspect, Readings fresh) {
        long balance = fresh.get(suspect.selections.get(0)).count();
        if (suspect.selections.size() > 1)
            balance -= fresh.get(suspect.selections.get(1)).count();
        Limit limit = suspect.limit;
        if (Limit.allows(balance, limit.change(append.events()), limit.atMost())) {
            byTag.remove(Task.tagOf(limit));
            return false;
        }
        return isJudgedByItsLimitsNext(append);
    }

    private static boolean isJudgedByItsLimitsNext(Append append) {
        try {
            Limits.validate(append);
        } catch (InvalidRequestException forTheUsualPathToReport) {
            return false;
        }
        return append.extras().ack() == null && append.extras().notAfter() == null;
    }
}
