package io.kestrel.sequencer;

import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A balance that an append would change, under one of its limits or under a rule. The index and the window each give a part. */
abstract sealed class Balance extends RunningCount {
    /** What the append's own events add. Never zero. */
    int change;

    private long atTip;

    private Balance() {
        super(0);
    }

    @Override
    void add(History history, long after) {
        value += in(history, after);
    }

    /** Adds what the window holds beyond the index, which makes it the balance of every event that will precede the append. */
    final boolean allowsAtTip(Window window) {
        atTip = value + (mayHaveMoved(window) ? in(window, through()) : 0);
        return Limit.allows(atTip, change, atMost());
    }

    final long atTip() {
        return atTip;
    }

    abstract boolean mayHaveMoved(Window window);

    abstract long in(EventCounts events, long after);

    abstract long atMost();

    abstract Reason broken(long balance);

    static final class OfRule extends Balance {
        private record Question(String tag, List<String> taken, List<String> returned) {}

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
        Object question() {
            return new Question(tag, rule.taken(), rule.returned());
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
        Reason broken(long balance) {
            return new BrokenRule(rule.name(), tag, balance, rule.atMost());
        }
    }

    static final class OfLimit extends Balance {
        private final FlatGroup group;
        private final int number;
        private final int place;
        private @Nullable Limit decoded;

        OfLimit(FlatGroup group, int number, int place) {
            this.group = group;
            this.number = number;
            this.place = place;
            this.change = group.change(place);
        }

        Limit limit() {
            if (decoded == null) decoded = Decoded.limit(group, place);
            return decoded;
        }

        @Override
        void add(History history, long after) {
            long summarized = after == 0 ? history.balanceBySummary(group, place) : History.UNSUMMARIZED;
            value += summarized == History.UNSUMMARIZED ? in(history, after) : summarized;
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
        Reason broken(long balance) {
            return new BrokenLimit(number, limit().tag(), balance, atMost());
        }
    }
}
