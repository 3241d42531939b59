package io.kestrel.sequencer;

import static io.kestrel.sequencer.FindingsDigest.mix;

import io.kestrel.model.AppendResult;
import io.kestrel.model.RuleSet;
import io.kestrel.model.UnavailableException;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the committed log says about a group's keys, clauses and balances, as of one position. Gathering it may read the disk and
 * runs in parallel; the {@link Sequencer} then has only the events after that position left to check.
 */
public final class Findings {

    private final FlatGroup group;
    private final Consumer<AppendResult> beforeKeeping;
    private final @Nullable AppendResult[] earlier;
    private final MemoryGrant grant;
    private final Tally[] shared;
    private final Tally[][] own;
    private final long furthestAfter;
    private long asOf;
    private long closedKeys;
    /** Null until a leader has asked for them. They belong to {@link #rules}. */
    private Balances @Nullable [] balances;

    private @Nullable RuleSet rules;

    /** Findings as of the start of the log, where nothing is known yet. */
    public Findings(FlatGroup group) {
        this(group, _ -> {}, MemoryGrant.UNLIMITED);
    }

    /** @param beforeKeeping sees the earlier answer of each key that is used up, and throws if there is no room for it */
    public Findings(FlatGroup group, Consumer<AppendResult> beforeKeeping, MemoryGrant grant) {
        this.grant = grant;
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
        lookUpKeys(history);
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

    private void lookUpKeys(History history) {
        for (int member = 0; member < earlier.length; member++) {
            if (earlier[member] == null && history.lookUp(group, group.key(member)) instanceof AppendResult answer) {
                beforeKeeping.accept(answer);
                earlier[member] = answer;
            }
        }
    }

    /** Like {@link #advance}, but from a committed slice of the window. Findings that cannot take it in stay behind. */
    void takeIn(Slice slice) {
        if (asOf < slice.start() || closedKeys < slice.closedBefore()) return;
        if (asOf >= slice.last() && closedKeys >= slice.closedThrough()) return;
        var history = new SliceHistory(slice);
        try {
            lookUpKeys(history);
        } catch (UnavailableException _) {
            return;
        }
        for (RunningCount tally : tallies()) tally.takeIn(history);
        for (int member = 0; balances != null && member < balances.length; member++) balances[member].takeIn(history);
        asOf = Math.max(asOf, slice.last());
        closedKeys = Math.max(closedKeys, slice.closedThrough());
    }

    /** They must have been advanced with rules, and be as they were then. */
    public FindingsDigest digest() {
        return digest(false);
    }

    /** For findings that were counted in one go. It also covers which event breaks each clause, since a Conflict names that. */
    public FindingsDigest exactDigest() {
        return digest(true);
    }

    private FindingsDigest digest(boolean isExact) {
        long keys = 0;
        long latestKeys = 0;
        for (int member = 0; member < earlier.length; member++) {
            if (earlier[member] instanceof AppendResult.Committed done) {
                keys += mix(mix(member, done.first().value()), done.last().value());
            } else if (earlier[member] instanceof AppendResult.Declined closed) {
                long position = closed.position().value();
                if (position < asOf) keys += mix(member, position);
                else latestKeys += mix(member, position);
            }
        }
        if (isRepeat()) return new FindingsDigest(keys, latestKeys, 0, 0, 0);
        long clauses = 0;
        // Which event breaks a clause depends on the stretches in which it was counted.
        for (RunningCount tally : tallies()) {
            long ofBroken = isExact ? -tally.decidedAt : -1;
            clauses = mix(clauses, tally.decidedAt != 0 ? ofBroken : tally.value);
        }
        long ofRules = 0;
        long values = 0;
        for (int member = 0, end = isDoomed() ? 0 : earlier.length; member < end; member++) {
            FindingsDigest.OfBalances ofMember = balances(member).digest();
            ofRules = mix(ofRules, ofMember.rules);
            values = mix(values, ofMember.values);
        }
        return new FindingsDigest(keys, latestKeys, clauses, ofRules, values);
    }

    /**
     * Whether they can be judged as they are, and {@link #countsToBytes} says all of them. A key that is used up, or a clause that
     * starts beyond them, is for the leader to look into.
     */
    public boolean areComplete() {
        if (furthestAfter > asOf) return false;
        for (AppendResult answer : earlier) {
            if (answer != null) return false;
        }
        for (int member = 0; balances != null && member < balances.length; member++) {
            if (!balances[member].areAllObjects()) return false;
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

    /** What another node needs, beside the group and the head, to compare its findings. They must be advanced with rules. */
    public byte[] countsToBytes() {
        RunningCount[] counts = isDoomed() ? tallies() : counts();
        ByteBuffer out = ByteBuffer.allocate(RunningCount.BYTES * counts.length);
        for (RunningCount count : counts) out.putLong(count.value).putLong(count.second());
        return out.array();
    }

    /**
     * For new findings: takes what {@link #countsToBytes} gave on another node, in place of a look-up. Returns false if those cannot
     * be this group's counts under these rules, and then the findings are of no use.
     */
    public boolean tryToAdopt(ByteBuffer counts, long position, long closedKeysThere, RuleSet rulesThere) {
        ByteBuffer in = counts.duplicate();
        asOf = position;
        closedKeys = closedKeysThere;
        for (RunningCount tally : tallies()) {
            if (!tally.tryToAdopt(in, position)) return false;
        }
        if (!isDoomed()) {
            for (Balances member : balancesUnder(rulesThere)) {
                if (!member.tryToAdopt(in, position)) return false;
            }
        }
        return !in.hasRemaining() && areComplete();
    }

    /** False if they would be too many, whatever the log holds. */
    public static boolean mayBeHandedOn(FlatGroup group, RuleSet rules) {
        return rules.size() == 0 || group.tagCount() <= Balances.MOST_TAGS_WITH_OBJECTS;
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

    /** Also after {@link #advance} has thrown. */
    public CheckProgress progress() {
        Map<Integer, RuledTags.Progress> ruled = new HashMap<>();
        for (int member = 0; balances != null && member < balances.length; member++) {
            if (balances[member].progress() instanceof RuledTags.Progress progress) ruled.put(member, progress);
        }
        return CheckProgress.of(List.of(counts()), ruled);
    }

    /**
     * Takes over what an earlier attempt has counted. They are of no use until they have been advanced again, to a head no
     * earlier than any that the other attempt saw.
     */
    public void continueFrom(CheckProgress earlier, RuleSet expected) {
        if (earlier.hasBalances(tallies().length)) {
            Balances[] members = balancesUnder(expected);
            for (int member = 0; member < members.length; member++)
                members[member].continueFrom(earlier.ofRuledTags(member));
        }
        earlier.passTo(List.of(counts()));
    }

    /** The array must not be changed. */
    private Tally[] tallies() {
        if (shared.length == 0 && own.length == 1) return own[0];
        List<Tally> all = new ArrayList<>();
        Collections.addAll(all, shared);
        for (Tally[] tallies : own) Collections.addAll(all, tallies);
        return all.toArray(Tally[]::new);
    }

    private RunningCount[] counts() {
        Tally[] tallies = tallies();
        if (balances == null) return tallies;
        int size = tallies.length;
        for (Balances member : balances) size += member.size();

        RunningCount[] counts = new RunningCount[size];
        System.arraycopy(tallies, 0, counts, 0, tallies.length);
        int at = tallies.length;
        for (Balances member : balances) {
            for (int i = 0; i < member.size(); i++) counts[at++] = member.get(i);
        }
        return counts;
    }

    /** Whether they hold all that judging the group under these rules takes from the committed log. */
    boolean cover(RuleSet inForce) {
        if (isRepeat() || isDoomed()) return true;
        for (Balances member : balancesUnder(inForce)) {
            if (!member.areCountedThrough(asOf)) return false;
        }
        return true;
    }

    /** They must {@link #cover} the rules. */
    boolean canBeJudged(Window window) {
        return isRepeat() || isDoomed() || balances(0).canBeJudged(window);
    }

    private Balances[] balancesUnder(RuleSet wanted) {
        if (balances == null) {
            boolean isWide = group.tagCount() > Balances.MOST_TAGS_WITH_OBJECTS;
            Balances[] made = new Balances[earlier.length];
            for (int member = 0; member < made.length; member++)
                made[member] = new Balances(group, member, wanted, isWide, grant);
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

    /** The tags on which rivals could change more balances than the serial step can judge again. */
    IntStream hashesOfRuledTags() {
        return balances == null ? IntStream.empty() : Arrays.stream(balances).flatMapToInt(Balances::hashesOfRuledTags);
    }

    /** Those under which the balances were counted. */
    public @Nullable RuleSet rules() {
        return rules;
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
