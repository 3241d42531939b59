package io.kestrel.sequencer;

import io.kestrel.model.AppendResult;
import io.kestrel.model.RuleSet;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the committed log says about a group's keys, clauses and balances, as of one position. Gathering it may read the disk and
 * runs in parallel; the {@link Sequencer} then has only the events after that position left to check.
 */
public final class Findings {
    /** With more, deriving the balances again after a change of the rules would hold up the serial step. */
    private static final int MOST_TAGS_DERIVED_SERIALLY = 256;

    /** A value, and the position that decided it or the upper half of a sum. */
    private static final int COUNT_BYTES = 2 * Long.BYTES;

    private final FlatGroup group;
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
    /** Findings as of the start of the log, where nothing is known yet. */
    public Findings(FlatGroup group) {
        this(group, _ -> {});
    }

    /** @param beforeKeeping sees the earlier answer of each key that is used up, and throws if there is no room for it */
    public Findings(FlatGroup group, Consumer<AppendResult> beforeKeeping) {
        this.beforeKeeping = beforeKeeping;
        this.group = group;
        this.earlier = new AppendResult[group.members()];
        this.shared = Tally.of(group, FlatGroup.SHARED);
        this.own = new Tally[earlier.length][];
        for (int member = 0; member < own.length; member++) own[member] = Tally.of(group, member);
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
            if (earlier[member] == null && history.lookUp(group, group.key(member)) instanceof AppendResult answer) {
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
     * The same, and with the balances too.
     *
     * @param expected the rules that will probably be in force when the group is judged. A wrong guess costs only time.
     */
    public Findings advance(History history, RuleSet expected) {
        advance(history);
        if (isRepeat() || isDoomed()) return this;
        for (Balances member : balancesUnder(expected)) member.advance(history);
        return this;
    }

    /** Whether another node can {@link #adopt} them. A key that is used up is for the leader to find. */
    public boolean canBeHandedOn() {
        for (AppendResult answer : earlier) {
            if (answer != null) return false;
        }
        return true;
    }

    /** Whether one of the keys was certainly used up by the time that the log reached this position. */
    public boolean hadKeyUsedBy(long position) {
        for (AppendResult answer : earlier) {
            if (answer instanceof AppendResult.Committed done && done.last().value() <= position) return true;
            if (answer instanceof AppendResult.Declined closed
                    && closed.position().value() < position) return true;
        }
        return false;
    }

    /** What another node needs, beside the group and the head, to have the same findings. They must be advanced with rules. */
    public byte[] countsToBytes() {
        List<RunningCount> counts = isDoomed() ? tallies() : counts();
        ByteBuffer out = ByteBuffer.allocate(COUNT_BYTES * counts.size());
        for (int i = 0; i < counts.size(); i++)
            out.putLong(counts.get(i).value).putLong(counts.get(i).second());
        return out.array();
    }

    /**
     * Takes what another node found, in place of a first {@link #advance}. The caller has proved that its log was this one, and so
     * knows the closed keys and the rules at its head.
     *
     * @throws RuntimeException if the counts are not those of this group under those rules. The findings are then of no use.
     */
    public void adopt(ByteBuffer counts, long itsHead, long itsClosedKeys, RuleSet itsRules) {
        for (Tally tally : shared) tally.adopt(itsHead, counts.getLong(), counts.getLong());
        for (Tally[] tallies : own) {
            for (Tally tally : tallies) tally.adopt(itsHead, counts.getLong(), counts.getLong());
        }
        if (!isDoomed()) {
            for (Balances member : balancesUnder(itsRules)) {
                for (int i = 0; i < member.size(); i++)
                    member.get(i).adopt(itsHead, counts.getLong(), counts.getLong());
            }
        }
        if (counts.hasRemaining()) throw new IllegalArgumentException("more counts than the group has questions");
        asOf = itsHead;
        closedKeys = itsClosedKeys;
    }

    /** Whether each question takes one look-up for each tag in it, however long the log is. */
    public static boolean areQuickToGather(FlatGroup group) {
        for (int member = FlatGroup.SHARED; member < group.members(); member++) {
            for (int at = group.firstClause(member); at < group.endOfClauses(member); at = group.end(at)) {
                int query = group.query(at);
                if (!(group.tolerate(at) == 0 ? group.hasOneTagAnItem(query) : group.isOnOneTag(query))) return false;
            }
        }
        for (int member = 0; member < group.members(); member++) {
            for (int at = group.firstLimit(member); at < group.endOfLimits(member); at = group.end(at)) {
                if (!group.isLimitOnOneTag(at)) return false;
            }
        }
        return true;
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
        List<RunningCount> counts = new ArrayList<>();
        Collections.addAll(counts, shared);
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
        return IntStream.range(0, group.members())
                .flatMap(member ->
                        IntStream.iterate(group.firstEvent(member), at -> at < group.endOfEvents(member), group::next))
                .flatMap(event -> IntStream.range(0, group.tags(event)).map(number -> group.tag(event, number)))
                .mapToObj(group::text);
    }

    private Balances[] balancesUnder(RuleSet wanted) {
        if (!mayCopyBalances && rules instanceof RuleSet before && !before.equals(wanted)) {
            if (areCoveredAlike(before, wanted)) rules = wanted;
            else balances = null;
        }
        if (balances == null) {
            Balances[] made = new Balances[earlier.length];
            for (int member = 0; member < made.length; member++) made[member] = new Balances(group, member, wanted);
            balances = made;
        } else if (!wanted.equals(rules)) {
            for (Balances member : balances) member.switchTo(wanted);
        }
        rules = wanted;
        return balances;
    }

    private static void advance(Tally[] tallies, History history) {
        for (Tally tally : tallies) tally.advance(history);
    }

    /** For a large group. It decodes the queries that the serial step would otherwise have to, if they had rivals in the window. */
    public void prepare() {
        for (RunningCount count : counts()) {
            if (count instanceof Tally tally) tally.clause();
            else if (count instanceof Balance.OfLimit balance) balance.limit();
        }
    }

    long touch() {
        long sum = 0;
        for (Tally tally : own[0]) sum += tally.decidedAt;
        for (int i = 0; balances != null && i < balances[0].size(); i++) sum += balances[0].get(i).value;
        return sum;
    }

    public FlatGroup group() {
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
        return !isRepeat() && (anyBroken(shared) || anyBroken(own[0]));
    }

    /** The furthest {@code after} of any clause. Beyond {@link #asOf()} it would switch that clause's check off. */
    public long furthestAfter() {
        return furthestAfter;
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
        for (Tally tally : tallies) furthest = Math.max(furthest, tally.after());
        return furthest;
    }

    private static boolean anyBroken(Tally[] tallies) {
        for (Tally tally : tallies) {
            if (tally.decidedAt != 0) return true;
        }
        return false;
    }
}
