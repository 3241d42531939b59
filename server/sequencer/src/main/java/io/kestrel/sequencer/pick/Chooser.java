package io.kestrel.sequencer.pick;

import static io.kestrel.model.Invariants.check;

import io.kestrel.model.AppendResult.NoneFits;
import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.AppendResult.UnusablePool;
import io.kestrel.model.AppendResult.UnusablePool.Problem;
import io.kestrel.sequencer.AcceptedEvents;
import io.kestrel.sequencer.flat.FlatGroup;
import io.kestrel.sequencer.flat.FlatPick;
import io.kestrel.sequencer.pick.Choice.Spot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses tags for picks, on the sequencer's thread. It sees every event that is accepted, so it knows the pools in use exactly as
 * they are at the tip. A choice is only a hint: the append that is made of it is judged like any other. "None fits" is an answer.
 */
public final class Chooser implements AcceptedEvents {
    public static final int MOST_POOLS = TagTable.MOST_POOLS;

    /** Passes over whole pools go on for about this many places in a round, which is a fraction of a millisecond. */
    private static final int PLACES_A_ROUND = 8192;

    public sealed interface Outcome permits Choice, Declined, Later {}

    public record Declined(Reason reason) implements Outcome {}

    public enum Later implements Outcome {
        /** All that fits has been chosen for appends that may yet fail. */
        AFTER_RIVALS,
        NEXT_ROUND
    }

    private static final Declined NONE_FITS = new Declined(new NoneFits());

    private final TagTable table = new TagTable();
    private final Map<Integer, PoolState> byNumber = new HashMap<>();
    private final BitSet numbers = new BitSet();
    private int placesLeft = PLACES_A_ROUND;

    public void beginRound() {
        placesLeft = PLACES_A_ROUND;
    }

    /** Takes in as many of its tags as this round has time for. Returns whether it has them all. */
    public boolean tryToAdd(PoolState pool) {
        if (pool.number == 0) {
            pool.number = numbers.nextClearBit(1);
            check(pool.number <= MOST_POOLS, "more pools are in use than can be numbered");
            numbers.set(pool.number);
            byNumber.put(pool.number, pool);
        }
        for (; pool.placesDone < pool.layout.places && placesLeft > 0; placesLeft--) {
            int place = pool.placesDone++;
            if (!pool.layout.isGap(place)) table.add(pool.layout.hash(place), pool.number, place);
        }
        return pool.placesDone == pool.layout.places;
    }

    /** The reverse, for one that has been dropped. */
    public boolean tryToRemove(PoolState pool) {
        for (; pool.placesDone > 0 && placesLeft > 0; placesLeft--) {
            int place = --pool.placesDone;
            if (!pool.layout.isGap(place)) table.remove(pool.layout.hash(place), pool.number, place);
        }
        if (pool.placesDone > 0) return false;
        numbers.clear(pool.number);
        byNumber.remove(pool.number);
        return true;
    }

    @Override
    public void onAccepted(FlatGroup group, int member) {
        if (!byNumber.isEmpty())
            visitTags(group, member, (event, spot) -> spot.pool().onEvent(spot.place(), typeOf(group, event)));
    }

    /** @param pools those that the group's pick names, each with all of its balances */
    public Outcome choose(FlatGroup request, List<PoolState> pools) {
        FlatPick pick = Objects.requireNonNull(request.pick());
        Map<String, Integer> types = pick.want().types();
        if (problemOf(pools, pick) instanceof UnusablePool problem) return new Declined(problem);

        List<Spot> barred = barredBy(request, pools);
        boolean someAreFree = false;
        for (PoolState pool : pools) {
            PoolState.View view = pool.view(types);
            if (view == null) {
                if (placesLeft <= 0) return Later.NEXT_ROUND;
                placesLeft -= pool.layout.places;
                view = pool.makeView(types);
            }
            int first = firstRun(view.offered, pick.count(), pool, barred);
            if (first >= 0) return take(pools, pool, first, pick.count());
            someAreFree |= firstRun(view.free, pick.count(), pool, barred) >= 0;
        }
        return someAreFree ? Later.AFTER_RIVALS : NONE_FITS;
    }

    /** Whether the rules on its tags would let the append pass now. If not, the store has to choose again. */
    public boolean stillFits(FlatGroup request, Choice choice) {
        FlatPick pick = Objects.requireNonNull(request.pick());
        return choice.stillFits(pick.want().types(), barredBy(request, choice.named()));
    }

    private static @Nullable UnusablePool problemOf(List<PoolState> pools, FlatPick pick) {
        int longestRow = 0;
        for (PoolState pool : pools) {
            if (pool.layout.ownRule == null) return new UnusablePool(pool.layout.name, Problem.RULE_NOT_IN_FORCE);
            if (!pool.ownRuleCounts(pick.want().types()))
                return new UnusablePool(pool.layout.name, Problem.EVENTS_NOT_COUNTED);
            longestRow = Math.max(longestRow, pool.layout.longestRow);
        }
        return longestRow < pick.count() ? new UnusablePool(pick.pools().getFirst(), Problem.ROWS_TOO_SHORT) : null;
    }

    /** -1 if there is none. */
    private static int firstRun(FreeRuns runs, int count, PoolState pool, List<Spot> barred) {
        if (!runs.has(count)) return -1;
        if (barred.isEmpty()) return runs.first(count);

        List<Spot> hidden = barred.stream()
                .filter(spot -> spot.pool().equals(pool) && runs.isFree(spot.place()))
                .toList();
        for (Spot spot : hidden) runs.set(spot.place(), false);
        int first = runs.has(count) ? runs.first(count) : -1;
        for (Spot spot : hidden) runs.set(spot.place(), true);
        return first;
    }

    private Outcome take(List<PoolState> named, PoolState pool, int first, int count) {
        List<Spot> spots = new ArrayList<>(count);
        for (int each = first; each < first + count; each++) {
            if (!pool.layout.isCoveredByOwnRule(each))
                return new Declined(new UnusablePool(pool.layout.name, Problem.TAG_NOT_COVERED));
            int chosen = each;
            table.visit(pool.layout.hash(chosen), (number, place) -> {
                PoolState other = Objects.requireNonNull(byNumber.get(number));
                if (other.layout.isAt(place, pool.layout, chosen)) spots.add(new Spot(other, place));
            });
        }
        return new Choice(named, pool, first, count, spots);
    }

    /** The tags that the request's own events carry already, and that could not be picked on top of that. */
    private List<Spot> barredBy(FlatGroup request, List<PoolState> pools) {
        FlatPick pick = Objects.requireNonNull(request.pick());
        Map<Spot, Map<String, Integer>> ifPicked = new LinkedHashMap<>();
        visitTags(request, 0, (event, spot) -> {
            // Of the copies of a repeated event, the one for this tag has been counted already.
            int more = pick.repeats(event) ? pick.count() - 1 : 1;
            if (pools.contains(spot.pool()))
                ifPicked.computeIfAbsent(spot, _ -> new HashMap<>(pick.want().types()))
                        .merge(typeOf(request, event), more, Integer::sum);
        });
        if (ifPicked.isEmpty()) return List.of();

        ifPicked.entrySet()
                .removeIf(tag -> tag.getKey().pool().fits(tag.getKey().place(), tag.getValue()));
        return List.copyOf(ifPicked.keySet());
    }

    private interface TagVisitor {
        void visit(int event, Spot spot);
    }

    /** Shows the tags of the member's events that are in a pool which follows the log. */
    private void visitTags(FlatGroup group, int member, TagVisitor visitor) {
        for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
            for (int number = 0; number < group.tags(event); number++) {
                int tag = group.tag(event, number);
                if (table.has(group.hash(tag))) visitTag(group, event, tag, visitor);
            }
        }
    }

    private void visitTag(FlatGroup group, int event, int tag, TagVisitor visitor) {
        table.visit(group.hash(tag), (number, place) -> {
            PoolState pool = Objects.requireNonNull(byNumber.get(number));
            if (pool.isFollowing() && pool.layout.isAt(place, group.bytes(), group.offset(tag), group.length(tag)))
                visitor.visit(event, new Spot(pool, place));
        });
    }

    private static String typeOf(FlatGroup group, int event) {
        return group.text(group.type(event, 0));
    }
}
