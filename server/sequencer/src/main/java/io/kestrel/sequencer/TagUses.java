package io.kestrel.sequencer;

import io.kestrel.model.Int128;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The distinct tags of one append that rules cover, each with the events that carry it. They are numbered from 0. Immutable. */
final class TagUses {
    /** Its arrays, and the table that they are made with. */
    static final int BYTES_A_USE = 8 * Integer.BYTES;

    /** What it costs to look at a tag, or at a small rule, in steps of a walk. */
    static final int STEPS_A_LOOK = 4;

    private static final int RULE_BYTES_A_STEP = 128;

    interface Visitor {
        /**
         * @param balance with the append's own change, and nothing counted yet
         * @param place of the first use that changes it, which is the order in which balances are judged
         */
        void visit(Balance.OfRule balance, int place);
    }

    /** The events of one type that carry a tag. */
    private static final class OfType {
        final int firstPlace;
        int events;
        Int128 amounts = Int128.ZERO;
        boolean lacksAnAmount;

        OfType(int firstPlace) {
            this.firstPlace = firstPlace;
        }
    }

    private final FlatGroup group;
    private final int[] places;
    private final int[] events;

    /** The next use of the same tag, or 0. */
    private final int[] nextUses;

    private final int[] firstUses;

    /** @param covered what {@link #coveredIn} has found */
    TagUses(FlatGroup group, int member, BitSet covered) {
        this.group = group;
        places = covered.stream().map(at -> group.firstEvent(member) + at).toArray();
        events = new int[places.length];
        nextUses = new int[places.length];
        int[] firsts = new int[places.length];
        int[] lastUses = new int[2 * places.length];
        Arrays.fill(lastUses, -1);
        int tags = 0;
        for (int use = 0, event = group.firstEvent(member); use < places.length; use++) {
            while (group.next(event) <= places[use]) event = group.next(event);
            events[use] = event;
            int slot = Math.floorMod(group.hash(places[use]), lastUses.length);
            while (lastUses[slot] >= 0 && !group.isSame(places[lastUses[slot]], places[use]))
                slot = (slot + 1) % lastUses.length;
            if (lastUses[slot] < 0) firsts[tags++] = use;
            else nextUses[lastUses[slot]] = use;
            lastUses[slot] = use;
        }
        firstUses = Arrays.copyOf(firsts, tags);
    }

    /** The places of the tags that some rule covers, counted from the member's first event. */
    static BitSet coveredIn(FlatGroup group, int member, RuleSet rules, History time) {
        var covered = new BitSet();
        for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
            for (int number = 0; number < group.tags(event); number++) {
                int tag = group.tag(event, number);
                time.spend(STEPS_A_LOOK);
                if (!rules.visitCovering(group.text(tag), _ -> false)) covered.set(tag - group.firstEvent(member));
            }
        }
        return covered;
    }

    static int stepsFor(Rule rule, RuleSet rules) {
        return STEPS_A_LOOK + (int) (rules.bytesToKeep(rule) / RULE_BYTES_A_STEP);
    }

    int tags() {
        return firstUses.length;
    }

    int place(int tag) {
        return places[firstUses[tag]];
    }

    /** Makes the tag's balances one at a time, in the order of their rules. Returns the steps that it took. */
    long visitBalances(int tag, RuleSet rules, @Nullable History time, Visitor visitor) {
        String text = group.text(place(tag));
        Map<String, OfType> own = byType(tag);
        long[] steps = {0};
        rules.visitCovering(text, rule -> {
            int more = stepsFor(rule, rules);
            steps[0] += more;
            if (time != null) time.spend(more);
            Balance.OfRule balance = Balance.of(rule, text, group.hash(place(tag)));
            int place = Math.min(addOwn(balance, 1, rule.taken(), own), addOwn(balance, -1, rule.returned(), own));
            if (!balance.isLeftAsItWas()) visitor.visit(balance, place);
            return true;
        });
        return steps[0];
    }

    private Map<String, OfType> byType(int tag) {
        Map<String, OfType> byType = HashMap.newHashMap(1);
        int use = firstUses[tag];
        do {
            int place = places[use];
            OfType own = byType.computeIfAbsent(group.text(group.type(events[use], 0)), _ -> new OfType(place));
            own.events++;
            if (group.amount(place) == FlatGroup.NO_AMOUNT) own.lacksAnAmount = true;
            else own.amounts = own.amounts.plus(Int128.of(group.amount(place)));
            use = nextUses[use];
        } while (use != 0);
        return byType;
    }

    /** Returns the place of the first use among those types. */
    private static int addOwn(Balance balance, int sign, List<String> types, Map<String, OfType> byType) {
        int place = Integer.MAX_VALUE;
        for (String type : types) {
            if (!(byType.get(type) instanceof OfType own)) continue;
            place = Math.min(place, own.firstPlace);
            if (balance.summed() instanceof SummedTag sum) {
                sum.change = sign > 0 ? sum.change.plus(own.amounts) : sum.change.minus(own.amounts);
                sum.lacksAnAmount |= own.lacksAnAmount;
            } else {
                balance.change += sign * own.events;
            }
        }
        return place;
    }
}
