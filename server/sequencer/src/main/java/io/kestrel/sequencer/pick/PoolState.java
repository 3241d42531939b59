package io.kestrel.sequencer.pick;

import io.kestrel.model.Limit;
import io.kestrel.model.Rule;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The balances of a pool's tags at the sequencer's tip, and how often each tag has been chosen for an append that is still under
 * way. It counts events from the moment that it {@link #followFromHere follows}, and {@link #addEarlier gets} the rest later.
 */
public final class PoolState {
    /** An application has few kinds of pick. */
    static final int MOST_VIEWS = 8;

    /** In place of a change, under a rule that sums: the events would lack an amount. */
    private static final int NEVER_ALLOWED = Integer.MIN_VALUE;

    /** The pool as picks with the same types of events see it. */
    final class View {
        /** What such a pick adds to a tag's balance, by rule. */
        private final int[] changes;

        /** No rule would decline these. */
        final FreeRuns free;

        /** Nor would one once the rivals under way have committed. */
        final FreeRuns offered;

        private View(Map<String, Integer> types) {
            changes = layout.rules.stream()
                    .mapToInt(rule -> changeUnder(rule, types))
                    .toArray();
            free = new FreeRuns(layout.places, place -> fits(place, 0));
            offered = new FreeRuns(layout.places, place -> isOffered(place, free));
        }

        private void update(int place) {
            free.set(place, fits(place, 0));
            offered.set(place, isOffered(place, free));
        }

        private boolean isOffered(int place, FreeRuns freeNow) {
            return freeNow.isFree(place) && (chosen[place] == 0 || fits(place, chosen[place]));
        }

        private boolean fits(int place, int rivals) {
            for (int cell = layout.firstCell(place); cell < layout.firstCell(place + 1); cell++) {
                if (!allows(cell, changes[layout.ruleOf(cell)], rivals)) return false;
            }
            return !layout.isGap(place);
        }
    }

    final PoolLayout layout;

    /** Its number in the {@link TagTable}, and how many of its places have been put there, or taken out again. */
    int number;

    int placesDone;

    private final long[] balances;
    private final int[] chosen;
    private final SequencedMap<Map<String, Integer>, View> views = new LinkedHashMap<>(4, 0.75f, true);
    private boolean isFollowing;
    private boolean isDropped;

    public PoolState(PoolLayout layout) {
        this.layout = layout;
        balances = new long[layout.cells()];
        chosen = new int[layout.places];
    }

    public PoolLayout layout() {
        return layout;
    }

    /** Once the {@link Chooser} has all of its tags. */
    public void followFromHere() {
        isFollowing = true;
    }

    /** @param before the balances where it began to follow. It is of no use until it has them. */
    public void addEarlier(long[] before) {
        for (int cell = 0; cell < balances.length; cell++) balances[cell] += before[cell];
    }

    boolean isFollowing() {
        return isFollowing;
    }

    /** It may be wrong from now on. */
    public void drop() {
        isFollowing = false;
        isDropped = true;
    }

    boolean isDropped() {
        return isDropped;
    }

    void onEvent(int place, String type) {
        for (int cell = layout.firstCell(place); cell < layout.firstCell(place + 1); cell++)
            balances[cell] += layout.rules.get(layout.ruleOf(cell)).change(type);
        update(place);
    }

    void addChosen(int place, int more) {
        chosen[place] += more;
        update(place);
    }

    private void update(int place) {
        for (View view : views.values()) view.update(place);
    }

    /** Null if it has yet to be made, which takes a pass over the pool. */
    @Nullable
    View view(Map<String, Integer> types) {
        return views.get(layout.counted(types));
    }

    View makeView(Map<String, Integer> types) {
        if (views.size() == MOST_VIEWS) views.pollFirstEntry();
        // The view outlives the pick, whose other types nobody would be charged for.
        Map<String, Integer> counted = layout.counted(types);
        var view = new View(counted);
        views.put(counted, view);
        return view;
    }

    /** Whether every rule allows so many events of each type on the tag. */
    boolean fits(int place, Map<String, Integer> types) {
        for (int cell = layout.firstCell(place); cell < layout.firstCell(place + 1); cell++) {
            if (!allows(cell, changeUnder(layout.rules.get(layout.ruleOf(cell)), types), 0)) return false;
        }
        return true;
    }

    /** Whether the pool's rule could ever let these events take a tag. */
    boolean ownRuleCounts(Map<String, Integer> types) {
        Rule rule = Objects.requireNonNull(layout.ownRule);
        int change = changeUnder(rule, types);
        return change > 0 && change <= rule.atMost();
    }

    private boolean allows(int cell, int change, int rivals) {
        long atMost = layout.rules.get(layout.ruleOf(cell)).atMost();
        return change != NEVER_ALLOWED && Limit.allows(balances[cell] + (long) rivals * change, change, atMost);
    }

    private static int changeUnder(Rule rule, Map<String, Integer> types) {
        int change = 0;
        for (Map.Entry<String, Integer> events : types.entrySet()) {
            int each = rule.change(events.getKey());
            if (each != 0 && rule.sum()) return NEVER_ALLOWED;
            change += each * events.getValue();
        }
        return change;
    }
}
