package io.kestrel.node.declined;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.model.Int128;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleViolations.AtRisk;
import io.kestrel.node.declined.StoredFollowUps.Stored;
import io.kestrel.node.followup.DueRange;
import io.kestrel.node.followup.RuledChanges;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.sequencer.Findings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Works out which pending follow-ups a rule would decline, if they fell due in their order and nothing else were appended.
 *
 * <p>Each changes the balances that the next one meets, and they may have more tags than memory holds. So a first pass counts the
 * changes, and each further pass follows as many tags as fit. Each pass takes a new view, since one that has fired before it has no
 * row, and counts only in the balances. For one thread.
 */
final class PendingScan {
    private static final int RANGES_AT_ONCE = 256;
    private static final String TOO_LARGE = "it is too large for this node to check";

    private final Rule rule;
    private final Supplier<IndexView> views;
    private final long tableBytes;
    private final List<AtRisk> found = new ArrayList<>();
    private IndexView view;
    private TagTotals earlier;
    private long pass;
    private long count;
    private FollowUpTurn passed;

    /** Those of this pass up to here have been reported before. They are judged only for their effect on the others. */
    private FollowUpTurn reported;

    private boolean isDone;

    PendingScan(Rule rule, Supplier<IndexView> views, ScanPlace from, long tableBytes) {
        this.rule = rule;
        this.views = views;
        view = views.get();
        this.tableBytes = tableBytes;
        earlier = new TagTotals(tableBytes);
        pass = from.pass();
        count = from.count();
        passed = pass == 0 ? from.passed() : FollowUpTurn.BEFORE_ALL;
        reported = from.passed();
    }

    long head() {
        return view.head();
    }

    boolean isDone() {
        return isDone;
    }

    ScanPlace place() {
        return new ScanPlace(pass, count, passed.isAfter(reported) ? passed : reported);
    }

    /** For a place that its own {@linkplain ScanPlace#leadsTo leads to}. */
    void reportAfter(ScanPlace later) {
        reported = later.passed();
    }

    /** Judges ranges until it has found so many, or time is up. If it throws, it is of no further use. */
    List<AtRisk> advance(StoredFollowUps log, int enough, BooleanSupplier hasTime) {
        found.clear();
        while (!isDone) {
            if (passed.equals(FollowUpTurn.BEFORE_ALL)) view = views.get();
            List<DueRange> ranges = DueRange.between(passed, Long.MAX_VALUE, view, RANGES_AT_ONCE);
            if (ranges.isEmpty()) endPass();
            for (DueRange range : ranges) {
                // The table of rows is not as of the view.
                if (range.last() <= view.head()) judge(range, log);
                passed = range.turn();
                if (found.size() >= enough || !hasTime.getAsBoolean()) return List.copyOf(found);
            }
            if (found.size() >= enough || !hasTime.getAsBoolean()) break;
        }
        return List.copyOf(found);
    }

    private void endPass() {
        if (pass == 0)
            count = rule.isPrefix() ? Math.ceilDiv(count, TagTotals.capacityOf(tableBytes)) : Math.min(1, count);
        isDone = pass == count;
        if (isDone) return;
        pass++;
        earlier = new TagTotals(tableBytes);
        passed = FollowUpTurn.BEFORE_ALL;
        reported = FollowUpTurn.BEFORE_ALL;
    }

    private void judge(DueRange range, StoredFollowUps log) {
        int before = found.size();
        boolean wasRead = log.visit(range.first(), range.last(), stored -> {
            if (pass == 0) count += judgeAmounts(stored, view).size();
            else if (stored.fits()) judgeBalances(stored, ofThisPass(stored), view);
        });
        if (!wasRead && pass == 0) found.add(new AtRisk(Position.of(range.last()), TOO_LARGE));
        if (!range.turn().isAfter(reported)) found.subList(before, found.size()).clear();
    }

    /**
     * Once it is done: judges the follow-ups of the next batch after a position, each by itself, as of a newer view. Returns the
     * position that it has reached.
     */
    long judgeNewer(long after, IndexView newer, StoredFollowUps log, Collection<AtRisk> into) {
        found.clear();
        long reached = log.visitRestOfBatch(after + 1, stored -> {
            if (stored.position > newer.head()) return;
            earlier = new TagTotals(0);
            judgeBalances(stored, judgeAmounts(stored, newer), newer);
        });
        if (reached == 0) found.add(new AtRisk(Position.of(after + 1), TOO_LARGE));
        into.addAll(found);
        return Math.max(reached, after + 1);
    }

    /** Returns its changes, which are none if it cannot commit. */
    private Map<String, Int128> judgeAmounts(Stored stored, IndexView asOf) {
        if (!stored.fits()) {
            found.add(new AtRisk(Position.of(stored.position), TOO_LARGE));
            return Map.of();
        }
        RuledChanges changes = RuledChanges.of(rule, stored.events());
        if (changes.lackOfAmount(stored.position) instanceof AtRisk lacking && wouldFire(stored, asOf))
            found.add(lacking);
        return changes.byTag();
    }

    private Map<String, Int128> ofThisPass(Stored stored) {
        var changes = new LinkedHashMap<>(RuledChanges.of(rule, stored.events()).byTag());
        changes.keySet().removeIf(tag -> (TagTotals.hashOf(tag) >>> Integer.SIZE) % count != pass - 1);
        return changes;
    }

    private void judgeBalances(Stored stored, Map<String, Int128> changes, IndexView asOf) {
        if (changes.isEmpty() || !wouldFire(stored, asOf)) return;
        for (var change : changes.entrySet()) {
            String tag = change.getKey();
            long balance = balanceOf(tag, asOf)
                    .plus(earlier.of(TagTotals.hashOf(tag)))
                    .plus(change.getValue())
                    .saturated();
            if (change.getValue().signum() > 0 ? balance <= rule.atMost() : balance >= 0) continue;
            found.add(
                    new AtRisk(Position.of(stored.position), "it would take the balance of " + tag + " to " + balance));
            return;
        }
        // Only a scan that a larger node has begun can fill the table. The tags beyond that are judged by their
        // balances alone.
        changes.forEach((tag, change) -> earlier.tryAdd(TagTotals.hashOf(tag), change));
    }

    /** False if its {@code unless} matches already, or it has committed. */
    private static boolean wouldFire(Stored stored, IndexView asOf) {
        Findings findings = new Findings(stored.asAppend(stored.turn(), null)).advance(new IndexHistory(asOf));
        return !findings.isRepeat() && !findings.isDoomed();
    }

    private Int128 balanceOf(String tag, IndexView asOf) {
        if (!rule.sum()) return Int128.of(asOf.balance(tag, rule.taken(), rule.returned(), 0));
        Int128 taken = asOf.sum(tag, rule.taken(), 0, asOf.head()).total();
        return rule.returned().isEmpty()
                ? taken
                : taken.minus(asOf.sum(tag, rule.returned(), 0, asOf.head()).total());
    }
}
