package io.kestrel.sequencer;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Group;
import io.kestrel.model.RuleSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the committed log says about a group's keys, clauses and balances, as of one position. Gathering it may read the disk and
 * runs in parallel; the {@link Sequencer} then has only the events after that position left to check.
 */
public final class Findings {
    /** With more, deriving the balances again after a change of the rules would hold up the serial step. */
    private static final int MOST_TAGS_DERIVED_SERIALLY = 256;

    private final Group group;
    private final Consumer<AppendResult> beforeKeeping;
    private final @Nullable AppendResult[] earlier;
    private final Tally[] shared;
    private final Tally[][] own;
    private final long furthestAfter;
    private long asOf;
    private long closedKeys;
    /** Null until a leader has asked for them. They belong to {@link #rules}. */
    private Balances @Nullable [] balances;

    private @Nullable RuleSet rules;
    private boolean mayCopyBalances = true;
    private boolean hasBrokenClause;
    private Footprint @Nullable [] footprints;

    /** One clause's matches so far. Counts only grow, so a clause that is broken stays broken. */
    static final class Tally extends RunningCount {
        final Clause clause;

        private Tally(Clause clause) {
            super(clause.after().value());
            this.clause = clause;
        }

        long matches() {
            return value;
        }

        /** A position that breaks the clause, or 0. */
        long brokenAt() {
            return decidedAt;
        }

        @Override
        void add(History history, long after) {
            long counted = clause.tolerate() == 0 ? 0 : value + history.count(clause.query(), after);
            if (clause.tolerate() == 0 || counted > clause.tolerate())
                decidedAt = history.newest(clause.query(), after);
            value = counted;
        }

        @Override
        Object question() {
            return clause;
        }

        @Override
        long questionBytes() {
            return CheckProgress.bytesOf(clause.query());
        }
    }

    /** Findings as of the start of the log, where nothing is known yet. */
    public Findings(Group group) {
        this(group, _ -> {});
    }

    /** @param beforeKeeping sees the earlier answer of each key that is used up, and throws if there is no room for it */
    public Findings(Group group, Consumer<AppendResult> beforeKeeping) {
        this.beforeKeeping = beforeKeeping;
        this.group = group;
        this.earlier = new AppendResult[group.members().size()];
        this.shared = tallies(group.shared());
        this.own = new Tally[earlier.length][];
        for (int member = 0; member < own.length; member++)
            own[member] = tallies(group.members().get(member).condition());
        long furthest = furthestAfter(shared);
        for (Tally[] tallies : own) furthest = Math.max(furthest, furthestAfter(tallies));
        this.furthestAfter = furthest;
    }

    /**
     * Brings the findings up to the head of {@code history}. It counts only what is new, so a slow look-up that the
     * window has outrun catches up in one cheap step. If it throws, they are of no use until a further call, with the
     * same head or a later one, has finished the work.
     */
    public Findings advance(History history) {
        if (history.head() <= asOf && history.closedKeys() <= closedKeys) return this;
        for (int member = 0; member < earlier.length; member++) {
            if (earlier[member] == null
                    && history.lookUp(group.members().get(member).key()) instanceof AppendResult answer) {
                beforeKeeping.accept(answer);
                earlier[member] = answer;
            }
        }
        // After a duplicate nothing more commits, so the conditions no longer matter.
        if (earlier[0] == null) {
            advance(shared, history);
            for (Tally[] tallies : own) advance(tallies, history);
        }
        asOf = history.head();
        closedKeys = history.closedKeys();
        return this;
    }

    /**
     * The same, and with the balances too, which only the leader needs.
     *
     * @param expected the rules that will probably be in force when the group is judged. A wrong guess costs only time.
     */
    public Findings advance(History history, RuleSet expected) {
        advance(history);
        if (isRepeat() || isDoomed()) return this;
        for (Balances member : balancesUnder(expected)) member.advance(history);
        return this;
    }

    /**
     * For a group whose balances fit in memory only once. They are then no part of its {@link #progress}, and are counted
     * anew if the rules on its tags change.
     */
    public void neverCopyBalances() {
        mayCopyBalances = false;
    }

    /** Also after {@link #advance} has thrown. */
    public CheckProgress progress() {
        return CheckProgress.of(mayCopyBalances ? counts() : tallies());
    }

    /**
     * Takes over what an earlier attempt has counted. They are of no use until they have been advanced again, to a head no
     * earlier than any that the other attempt saw.
     */
    public void continueFrom(CheckProgress earlier, RuleSet expected) {
        if (earlier.size() > counts().size()) balancesUnder(expected);
        earlier.passTo(counts());
    }

    private List<RunningCount> tallies() {
        List<RunningCount> counts = new ArrayList<>(List.of(shared));
        for (Tally[] tallies : own) Collections.addAll(counts, tallies);
        return counts;
    }

    private List<RunningCount> counts() {
        List<RunningCount> counts = tallies();
        if (balances == null) return counts;
        for (Balances member : balances) {
            for (int i = 0; i < member.size(); i++) counts.add(member.get(i));
        }
        return counts;
    }

    /** Whether they hold all that judging the group under these rules takes from the committed log. */
    boolean cover(RuleSet inForce) {
        if (isRepeat() || isDoomed()) return true;
        if (rules instanceof RuleSet before && !before.equals(inForce) && isWide()) {
            if (!areCoveredAlike(before, inForce)) return false;
            rules = inForce;
        }
        for (Balances member : balancesUnder(inForce)) {
            if (!member.areCountedThrough(asOf)) return false;
        }
        return true;
    }

    private boolean isWide() {
        return tags().limit(MOST_TAGS_DERIVED_SERIALLY + 1).count() > MOST_TAGS_DERIVED_SERIALLY;
    }

    /** Most changes concern other tags. They must not send an append back, or it might never get through. */
    private boolean areCoveredAlike(RuleSet one, RuleSet other) {
        return tags().distinct().allMatch(tag -> one.covering(tag).equals(other.covering(tag)));
    }

    private Stream<String> tags() {
        return group.members().stream()
                .flatMap(member -> member.events().stream())
                .flatMap(event -> event.tags().stream());
    }

    private Balances[] balancesUnder(RuleSet wanted) {
        if (!mayCopyBalances && rules instanceof RuleSet before && !before.equals(wanted)) {
            if (areCoveredAlike(before, wanted)) rules = wanted;
            else balances = null;
        }
        if (balances == null) {
            Balances[] made = new Balances[earlier.length];
            for (int member = 0; member < made.length; member++)
                made[member] = new Balances(group.members().get(member), wanted);
            balances = made;
        } else if (!wanted.equals(rules)) {
            for (Balances member : balances) member.switchTo(wanted);
        }
        rules = wanted;
        return balances;
    }

    private void advance(Tally[] tallies, History history) {
        for (Tally tally : tallies) {
            tally.advance(history);
            if (tally.brokenAt() != 0) hasBrokenClause = true;
        }
    }

    /** Does ahead of time what the serial step would otherwise have to. */
    public void prepare() {
        footprints();
    }

    public Group group() {
        return group;
    }

    public long asOf() {
        return asOf;
    }

    long closedKeys() {
        return closedKeys;
    }

    /** Whether the first member's key is committed or closed already. */
    public boolean isRepeat() {
        return earlier[0] != null;
    }

    /** Whether committed events alone break the first member's condition, so that nothing here can ever commit. */
    public boolean isDoomed() {
        return hasBrokenClause && !isRepeat() && (anyBroken(shared) || anyBroken(own[0]));
    }

    /** The furthest {@code after} of any clause. Beyond {@link #asOf()} it would switch that clause's check off. */
    public long furthestAfter() {
        return furthestAfter;
    }

    boolean hasBrokenClause() {
        return hasBrokenClause;
    }

    Footprint[] footprints() {
        if (footprints != null) return footprints;
        Footprint[] made = new Footprint[earlier.length];
        for (int member = 0; member < made.length; member++) {
            Append append = group.members().get(member);
            // The shared clauses are checked only before the first member.
            made[member] = new Footprint(
                    append, member == 0 ? group.clauses(0) : append.condition().clauses());
        }
        footprints = made;
        return made;
    }

    @Nullable
    AppendResult earlier(int member) {
        return earlier[member];
    }

    Balances balances(int member) {
        return Objects.requireNonNull(balances)[member];
    }

    Tally[] shared() {
        return shared;
    }

    Tally[] own(int member) {
        return own[member];
    }

    private static long furthestAfter(Tally[] tallies) {
        long furthest = 0;
        for (Tally tally : tallies)
            furthest = Math.max(furthest, tally.clause.after().value());
        return furthest;
    }

    private static boolean anyBroken(Tally[] tallies) {
        for (Tally tally : tallies) {
            if (tally.brokenAt() != 0) return true;
        }
        return false;
    }

    private static Tally[] tallies(Condition condition) {
        Tally[] tallies = new Tally[condition.clauses().size()];
        for (int i = 0; i < tallies.length; i++)
            tallies[i] = new Tally(condition.clauses().get(i));
        return tallies;
    }
}
