package io.kestrel.sequencer;

import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The balances that rules give one append, if they are too many for an object each. Tags times rules can be billions, so they are
 * counted and judged a tag at a time, and a tag need keep only its verdict. That stands for as long as no event has the tag.
 *
 * <p>If one does, the tag has <i>moved</i>. It is then judged again from its {@link KeptBalances}, or else counted anew in the index.
 */
final class RuledTags {
    /** Its standing, and its slots here and in a copy for a resend. */
    private static final int BYTES_A_TAG = 80;

    /** Of the tag that is being counted: two numbers, as they gather and in one array. */
    private static final int BYTES_A_COUNTED_BALANCE = 4 * Long.BYTES;

    /** Some tens of milliseconds. Whatever needs more is sent back to be advanced. */
    private static final int MOST_SERIAL_STEPS = 1 << 20;

    private static final int PASSES = Integer.MAX_VALUE;
    private static final Window NOTHING_NEWER = new Window(0, 0, WindowSize.SMALLEST, ~0);

    /** For a tag whose balances the append leaves as they were. */
    private static final Standing UNCHANGED = new Standing(null, 0, 0, 0, PASSES, 0, 0);

    /**
     * @param values two for each balance, or null if they are not kept
     * @param brokenPlace of the first balance that the append would break, or {@link #PASSES}
     */
    private record Standing(
            long @Nullable [] values,
            int steps,
            long rulesDigest,
            long valuesDigest,
            int brokenPlace,
            int brokenRank,
            long brokenBalance) {
        Standing keeping(long @Nullable [] kept) {
            return new Standing(kept, steps, rulesDigest, valuesDigest, brokenPlace, brokenRank, brokenBalance);
        }
    }

    /** How far an attempt had come, for one with the same events. Immutable. */
    static final class Progress {
        private final ByteBuffer events;
        private final RuleSet rules;
        private final long[] through;
        private final @Nullable Standing[] standings;
        final long bytes;

        private Progress(RuledTags of) {
            events = of.hashOfEvents();
            rules = of.rules;
            through = of.through.clone();
            standings = of.standings.clone();
            bytes = (long) BYTES_A_TAG * through.length + of.kept.heldBytes();
        }

        long reach() {
            return LongStream.of(through)
                    .filter(position -> position != Long.MAX_VALUE)
                    .max()
                    .orElse(0);
        }
    }

    private final FlatGroup group;
    private final int member;
    private final MemoryGrant grant;
    private final long layoutBytes;
    private final TagUses uses;
    private final KeptBalances kept;
    private final long[] through;

    /** Null for a tag that has not been counted. */
    private final @Nullable Standing[] standings;

    private RuleSet rules;
    private long countingBytes;

    RuledTags(FlatGroup group, int member, RuleSet rules, MemoryGrant grant, History time) {
        this.group = group;
        this.member = member;
        this.rules = rules;
        this.grant = grant;
        BitSet covered = TagUses.coveredIn(group, member, rules, time);
        layoutBytes = (long) (TagUses.BYTES_A_USE + BYTES_A_TAG) * covered.cardinality();
        grant.take(layoutBytes);
        uses = new TagUses(group, member, covered);
        kept = new KeptBalances(grant, member > 0, uses.tags());
        through = new long[uses.tags()];
        standings = new Standing[uses.tags()];
    }

    void discard() {
        grant.giveBack(layoutBytes + countingBytes + kept.heldBytes());
    }

    /** Most changes of the rules concern other tags. Returns whether this one does, and then all counts stand. */
    boolean trySwitchTo(RuleSet wanted, History time) {
        if (!areCoveredAlike(wanted, time)) return false;
        rules = wanted;
        return true;
    }

    /** The same in the serial step, which gives up if each tag has many rules. */
    boolean trySwitchQuicklyTo(RuleSet wanted) {
        long[] stepsLeft = {MOST_SERIAL_STEPS + (long) TagUses.STEPS_A_LOOK * uses.tags()};
        if (!areCoveredAlike(wanted, rule -> (stepsLeft[0] -= TagUses.stepsFor(rule, rules)) >= 0)) return false;
        rules = wanted;
        return true;
    }

    private boolean areCoveredAlike(RuleSet other, History time) {
        return areCoveredAlike(other, rule -> {
            time.spend(TagUses.stepsFor(rule, rules));
            return true;
        });
    }

    private boolean areCoveredAlike(RuleSet other, Predicate<Rule> goOn) {
        if (rules.equals(other)) return true;
        Predicate<String> mayHaveChanged = other.mayHaveChangedSince(rules);
        for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
            for (int number = 0; number < group.tags(event); number++) {
                String tag = group.text(group.tag(event, number));
                if (mayHaveChanged.test(tag) && !rules.coversAlike(tag, other, goOn)) return false;
            }
        }
        return true;
    }

    Progress progress() {
        return new Progress(this);
    }

    void continueFrom(Progress earlier, History time) {
        if (!earlier.events.equals(hashOfEvents()) || !areCoveredAlike(earlier.rules, time)) return;
        for (int tag = 0; tag < standings.length; tag++) {
            if (standings[tag] != null || !(earlier.standings[tag] instanceof Standing known)) continue;
            standings[tag] = known.values == null ? known : known.keeping(kept.keepFirst(known.values));
            through[tag] = earlier.through[tag];
        }
    }

    private ByteBuffer hashOfEvents() {
        try {
            var sha = MessageDigest.getInstance("SHA-256");
            sha.update(group.bytes(), group.eventsAt(member), group.eventsLength(member));
            return ByteBuffer.wrap(sha.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    /** If it throws, the tags that it has finished stay so. */
    void advance(History history) {
        for (int tag = 0; tag < standings.length; tag++) {
            if (standings[tag] != null && through[tag] >= history.head()) continue;
            history.spend(TagUses.STEPS_A_LOOK);
            boolean moved = history.mayHaveTag(group, uses.place(tag), through[tag]);
            if (moved || standings[tag] == null) count(tag, history, moved);
            else through[tag] = history.head();
        }
    }

    /** A tag that the slice cannot bring up to date stays behind, until it is advanced. */
    void takeIn(SliceHistory slice) {
        long steps = 0;
        for (int tag = 0; tag < standings.length; tag++) {
            if (through[tag] < slice.start() || through[tag] >= slice.head() || standings[tag] == null) continue;
            if (!slice.mayHaveTag(group, uses.place(tag), through[tag])) {
                through[tag] = slice.head();
            } else if (standing(tag).values != null && steps < MOST_SERIAL_STEPS) {
                steps += standing(tag).steps;
                count(tag, slice, true);
            }
        }
    }

    private void count(int tag, History history, boolean moved) {

        Standing before = standings[tag];
        long[] known = before == null ? null : before.values;
        var judge = new Judge(known, through[tag], NOTHING_NEWER);
        var digest = new FindingsDigest.OfBalances();
        LongStream.Builder values = LongStream.builder();
        long steps = uses.visitBalances(tag, rules, history, (balance, place) -> {
            judge.restore(balance);
            if (moved) balance.advance(history);
            judge.judge(balance, place);
            digest.add(balance);
            if (known == null) makeRoomToCount(judge.rank);
            values.add(balance.value).add(balance.second());
        });
        long[] found = values.build().toArray();
        standings[tag] = found.length == 0
                ? UNCHANGED
                : new Standing(
                        before == null ? kept.keepFirst(found) : kept.keepNext(known, found),
                        Math.toIntExact(steps),
                        digest.rules,
                        digest.values,
                        judge.brokenPlace,
                        judge.brokenRank,
                        judge.brokenBalance);
        through[tag] = found.length == 0 ? Long.MAX_VALUE : history.head();
    }

    private void makeRoomToCount(int balances) {
        long moreBytes = (long) BYTES_A_COUNTED_BALANCE * balances - countingBytes;
        if (moreBytes <= 0) return;
        grant.take(moreBytes);
        countingBytes += moreBytes;
    }

    /** Of the tags whose balances it may change. */
    IntStream tagHashes() {
        return IntStream.range(0, through.length)
                .filter(tag -> through[tag] != Long.MAX_VALUE)
                .map(tag -> group.hash(uses.place(tag)));
    }

    boolean areCountedThrough(long position) {
        for (int tag = 0; tag < standings.length; tag++) {
            if (standings[tag] == null || through[tag] < position) return false;
        }
        return true;
    }

    /** Whether the tags that have moved in the window can be judged again, and quickly. They must be counted. */
    boolean canBeJudged(Window window) {
        long steps = 0;
        for (int tag = 0; member == 0 && tag < standings.length; tag++) {
            if (!hasMoved(tag, window)) continue;
            if (standing(tag).values == null || steps >= MOST_SERIAL_STEPS) return false;
            steps += standing(tag).steps;
        }
        return true;
    }

    @Nullable
    Reason reasonToDecline(Window window, RuleActivity activity) {
        var first = new Judge(null, 0, window);
        int brokenTag = 0;
        for (int tag = 0; tag < standings.length && uses.place(tag) < first.brokenPlace; tag++) {
            Standing standing = standing(tag);
            if (hasMoved(tag, window)) {
                var again = new Judge(Objects.requireNonNull(standing.values), through[tag], window);
                uses.visitBalances(tag, rules, null, again);
                if (first.note(again.brokenPlace, again.brokenRank, again.brokenBalance)) brokenTag = tag;
            } else if (first.note(standing.brokenPlace, standing.brokenRank, standing.brokenBalance)) {
                brokenTag = tag;
            }
        }
        if (first.brokenPlace == PASSES) return null;
        List<Balance.OfRule> broken = new ArrayList<>(1);
        uses.visitBalances(brokenTag, rules, null, (balance, _) -> {
            if (first.rank++ == first.brokenRank) broken.add(balance);
        });
        activity.record(broken.getFirst(), first.brokenBalance, true);
        return broken.getFirst().broken(first.brokenBalance);
    }

    /** Only of the first tag that has moved, since that is what a hot one does. */
    void recordPassed(Window window, RuleActivity activity) {
        for (int tag = 0; tag < Math.min(standings.length, Balances.MOST_TAGS_WITH_OBJECTS); tag++) {
            if (!hasMoved(tag, window)) continue;
            var judge = new Judge(standing(tag).values, through[tag], window);
            uses.visitBalances(tag, rules, null, (balance, place) -> {
                judge.visit(balance, place);
                activity.record(balance, balance.afterAppend(), false);
            });
            return;
        }
    }

    void addTo(FindingsDigest.OfBalances digest) {
        for (int tag = 0; tag < standings.length; tag++) {
            digest.rules += standing(tag).rulesDigest;
            digest.values += standing(tag).valuesDigest;
        }
    }

    private boolean hasMoved(int tag, Window window) {
        return window.mayHaveTag(group.hash(uses.place(tag)), through[tag]);
    }

    private Standing standing(int tag) {
        return Objects.requireNonNull(standings[tag]);
    }

    /** Finds the first of a tag's balances that the append would break. */
    private static final class Judge implements TagUses.Visitor {
        private final long @Nullable [] known;
        private final long through;
        private final Window window;
        int rank;
        int brokenPlace = PASSES;
        int brokenRank;
        long brokenBalance;

        Judge(long @Nullable [] known, long through, Window window) {
            this.known = known;
            this.through = through;
            this.window = window;
        }

        @Override
        public void visit(Balance.OfRule balance, int place) {
            restore(balance);
            judge(balance, place);
        }

        void restore(Balance balance) {
            if (known != null) balance.adopt(through, known[2 * rank], known[2 * rank + 1]);
        }

        void judge(Balance balance, int place) {
            if (!balance.allowsAtTip(window)) note(place, rank, balance.atTip());
            rank++;
        }

        boolean note(int place, int itsRank, long balance) {
            if (place >= brokenPlace) return false;
            brokenPlace = place;
            brokenRank = itsRank;
            brokenBalance = balance;
            return true;
        }
    }
}
