package io.kestrel.sequencer;

import io.kestrel.model.Amounts;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.MissingAmount;
import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.Int128;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A balance that an append would change, under one of its limits or under a rule. The index and the window each give a part. */
abstract sealed class Balance extends RunningCount {
    /** What the append's own events add, if it counts them. */
    int change;

    private long atTip;

    private Balance() {
        super(0);
    }

    static OfRule of(Rule rule, String tag, int tagHash) {
        return rule.sum() ? new OfSummingRule(rule, tag, tagHash) : new OfRule(rule, tag, tagHash);
    }

    @Override
    void add(History history, long after) {
        if (summed() instanceof SummedTag summed) {
            Int128 sum = new Int128(summed.high, value).plus(summed.in(history, after));
            summed.high = sum.high();
            value = sum.low();
        } else {
            value += in(history, after);
        }
    }

    /** No position decides a balance, so this is the upper half of a sum. */
    @Override
    final long second() {
        return summed() instanceof SummedTag summed ? summed.high : 0;
    }

    @Override
    final void setSecond(long second) {
        if (summed() instanceof SummedTag summed) summed.high = second;
    }

    /** As in a swap. What an append leaves as it was passes, and needs no look-up. */
    final boolean isLeftAsItWas() {
        return summed() instanceof SummedTag summed
                ? summed.change.signum() == 0 && !summed.lacksAnAmount
                : change == 0;
    }

    /** Adds what the window holds beyond the index, which makes it the balance of every event that will precede the append. */
    final boolean allowsAtTip(Window window) {
        if (summed() instanceof SummedTag summed) return allowsSum(summed, window);
        atTip = value + (mayHaveMoved(window) ? in(window, through()) : 0);
        return Limit.allows(atTip, change, atMost());
    }

    private boolean allowsSum(SummedTag sum, Window window) {
        Int128 before = new Int128(sum.high, value).plus(sum.in(window, through()));
        atTip = before.saturated();
        sum.afterAppend = before.plus(sum.change).saturated();
        return !sum.lacksAnAmount && (sum.change.signum() > 0 ? sum.afterAppend <= atMost() : sum.afterAppend >= 0);
    }

    /** With the append's own events. Like {@link #atTip}, it is the nearest long. */
    final long afterAppend() {
        return summed() instanceof SummedTag summed ? summed.afterAppend : atTip + change;
    }

    final long atTip() {
        return atTip;
    }

    /** Null if it counts events. */
    abstract @Nullable SummedTag summed();

    abstract boolean mayHaveMoved(Window window);

    abstract long in(EventCounts events, long after);

    abstract long atMost();

    /** Tells it from the append's other balances, and is the same on every node. */
    abstract long identity();

    abstract Reason broken(long balance);

    static sealed class OfRule extends Balance {
        private record Question(String tag, List<String> taken, List<String> returned, boolean sums) {}

        final Rule rule;
        final String tag;
        private final int tagHash;

        /** The balance of the same tag under another rule. */
        @Nullable
        OfRule sameTag;

        OfRule(Rule rule, String tag, int tagHash) {
            this.rule = rule;
            this.tag = tag;
            this.tagHash = tagHash;
        }

        @Override
        @Nullable
        SummedTag summed() {
            return null;
        }

        @Override
        Object question() {
            return new Question(tag, rule.taken(), rule.returned(), rule.sum());
        }

        /** The types are the rule's own. */
        @Override
        long questionBytes() {
            return CheckProgress.bytesOf(List.of(tag));
        }

        @Override
        boolean mayHaveMoved(Window window) {
            return window.mayHaveTag(tagHash, through());
        }

        @Override
        long in(EventCounts events, long after) {
            return events.balance(tag, rule.taken(), rule.returned(), after);
        }

        @Override
        long atMost() {
            return rule.atMost();
        }

        @Override
        long identity() {
            long types =
                    FindingsDigest.mix(rule.taken().hashCode(), rule.returned().hashCode());
            return FindingsDigest.mix(FindingsDigest.mix(types, tag.hashCode()), rule.sum() ? ~atMost() : atMost());
        }

        @Override
        Reason broken(long balance) {
            return new BrokenRule(rule.name(), tag, balance, rule.atMost());
        }
    }

    static final class OfSummingRule extends OfRule {
        private final SummedTag summed;

        OfSummingRule(Rule rule, String tag, int tagHash) {
            super(rule, tag, tagHash);
            summed = new SummedTag(tag, rule.taken(), rule.returned().isEmpty() ? null : rule.returned());
        }

        @Override
        SummedTag summed() {
            return summed;
        }

        @Override
        Reason broken(long balance) {
            return summed.lacksAnAmount ? new MissingAmount(rule.name(), tag) : super.broken(balance);
        }
    }

    static final class OfLimit extends Balance {
        private final FlatGroup group;
        private final int number;
        private final int place;
        private final @Nullable SummedTag summed;
        private @Nullable Limit decoded;

        OfLimit(FlatGroup group, int member, int number, int place) {
            this.group = group;
            this.number = number;
            this.place = place;
            this.change = group.change(place);
            this.summed = group.sums(place) ? summedTag(member) : null;
        }

        @Override
        @Nullable
        SummedTag summed() {
            return summed;
        }

        private SummedTag summedTag(int member) {
            int tag = group.tag(group.firstItem(group.taken(place)), 0);
            int returned = group.returned(place);
            var sum = new SummedTag(
                    group.text(tag),
                    Amounts.typesOf(limit().taken()),
                    group.hasItems(returned) ? Amounts.typesOf(limit().returned()) : null);
            for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
                if (group.anyItemMatches(group.taken(place), event)) sum.addOwn(1, group.amount(event, tag));
                if (group.anyItemMatches(returned, event)) sum.addOwn(-1, group.amount(event, tag));
            }
            return sum;
        }

        Limit limit() {
            if (decoded == null) decoded = Decoded.limit(group, place);
            return decoded;
        }

        @Override
        void add(History history, long after) {
            long summarized =
                    after == 0 && summed == null ? history.balanceBySummary(group, place) : History.UNSUMMARIZED;
            if (summarized == History.UNSUMMARIZED) super.add(history, after);
            else value += summarized;
        }

        @Override
        boolean mayHaveMoved(Window window) {
            int returned = group.returned(place);
            return window.mayMatch(group, group.taken(place), through())
                    || (group.hasItems(returned) && window.mayMatch(group, returned, through()));
        }

        @Override
        long in(EventCounts events, long after) {
            Limit limit = limit();
            List<Query.Item> taken = limit.taken().items();
            List<Query.Item> returned = limit.returned().items();
            List<String> tags = taken.getFirst().tags();
            if (tags.size() == 1 && isTypesOn(tags, taken) && (returned.isEmpty() || isTypesOn(tags, returned))) {
                List<String> returnedTypes =
                        returned.isEmpty() ? List.of() : returned.getFirst().types();
                return events.balance(tags.getFirst(), taken.getFirst().types(), returnedTypes, after);
            }
            return events.count(limit.taken(), after)
                    - (returned.isEmpty() ? 0 : events.count(limit.returned(), after));
        }

        @Override
        Object question() {
            return limit();
        }

        @Override
        long questionBytes() {
            return CheckProgress.bytesOf(limit().taken()) + CheckProgress.bytesOf(limit().returned());
        }

        private static boolean isTypesOn(List<String> tags, List<Query.Item> items) {
            return items.size() == 1
                    && !items.getFirst().types().isEmpty()
                    && items.getFirst().tags().equals(tags);
        }

        @Override
        long atMost() {
            return group.atMost(place);
        }

        @Override
        long identity() {
            return FindingsDigest.mix(0, number);
        }

        @Override
        Reason broken(long balance) {
            int taken = group.taken(place);
            String tag = group.isOnOneTag(taken) ? group.text(group.tag(group.firstItem(taken), 0)) : limit().tag();
            return new BrokenLimit(number, tag, balance, atMost());
        }
    }
}
