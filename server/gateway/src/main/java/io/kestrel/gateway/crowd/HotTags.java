package io.kestrel.gateway.crowd;

import io.kestrel.model.RuleSet;
import io.kestrel.sequencer.flat.FlatGroup;
import io.kestrel.sequencer.flat.FlatPick;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;

/**
 * Finds the tags whose balance many appends depend on just now, from a sample. A tag that they merely carry is not hot. Nor is one
 * that they race for under a plain condition: the leader gives those turns, and a line here would keep a rival from taking its own.
 *
 * <p>A tag is known by its hash. Two that were taken for one would only share a line. The first pool of a pick
 * counts as such a tag.
 */
final class HotTags {
    private static final int ONE_IN = 16;
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int HOT_SAMPLES = 8;
    private static final int SLOTS = 4096;

    /** Enough to tell what an append is about, however large it is. */
    private static final int MOST_EVENTS_SEEN = 4;

    private final int[] samples = new int[SLOTS];

    /** The append that last counted in each slot, so that each counts once. */
    private final int[] countedBy = new int[SLOTS];

    private int sampled;
    private long periodBeganNanos;

    HotTags(long nowNanos) {
        this.periodBeganNanos = nowNanos;
    }

    /** By its key, so that the appends that are left out touch nothing that threads share. */
    static boolean isSampled(FlatGroup group) {
        return Math.floorMod(group.hash(group.key(0)), ONE_IN) == 0;
    }

    static boolean carries(FlatGroup group, int tagHash) {
        if (group.pick() instanceof FlatPick pick && pick.hashOfFirstPool() == tagHash) return true;
        int event = group.firstEvent(0);
        for (int seen = 0; seen < eventsSeen(group); seen++, event = group.next(event)) {
            for (int number = 0; number < group.tags(event); number++) {
                if (group.hash(group.tag(event, number)) == tagHash) return true;
            }
        }
        return false;
    }

    /** Counts a sampled append. Returns the hash of a tag that has just become hot by it. */
    synchronized OptionalInt count(FlatGroup group, RuleSet rules, long nowNanos) {
        if (nowNanos - periodBeganNanos > PERIOD_NANOS) {
            Arrays.fill(samples, 0);
            periodBeganNanos = nowNanos;
        }
        sampled++;
        if (group.pick() instanceof FlatPick pick && isFrequent(pick.hashOfFirstPool()))
            return OptionalInt.of(pick.hashOfFirstPool());
        int event = group.firstEvent(0);
        for (int seen = 0; seen < eventsSeen(group); seen++, event = group.next(event)) {
            for (int number = 0; number < group.tags(event); number++) {
                int tag = group.tag(event, number);
                if (isFrequent(group.hash(tag)) && dependsOn(group, tag, rules)) return OptionalInt.of(group.hash(tag));
            }
        }
        return OptionalInt.empty();
    }

    /** True once in so many samples, so that a tag which is merely popular is seldom looked into. */
    private boolean isFrequent(int tagHash) {
        int slot = Math.floorMod(tagHash, SLOTS);
        if (countedBy[slot] == sampled) return false;
        countedBy[slot] = sampled;
        return ++samples[slot] % HOT_SAMPLES == 0;
    }

    private static boolean dependsOn(FlatGroup group, int tag, RuleSet rules) {
        for (int limit = group.firstLimit(0); limit < group.endOfLimits(0); limit = group.end(limit)) {
            if (isOn(group, group.taken(limit), tag)) return true;
        }
        for (int clause = group.firstClause(0); clause < group.endOfClauses(0); clause = group.end(clause)) {
            if (group.tolerate(clause) > 0 && isOn(group, group.query(clause), tag)) return true;
        }
        return rules.size() > 0 && !rules.visitCovering(group.text(tag), _ -> false);
    }

    /** With a second tag, as for a fan at a show, it is about a small part of this one. */
    private static boolean isOn(FlatGroup group, int query, int tag) {
        return group.hasOneTagAnItem(query) && group.isSame(group.tag(group.firstItem(query), 0), tag);
    }

    private static int eventsSeen(FlatGroup group) {
        return Math.min(group.eventCount(0), MOST_EVENTS_SEEN);
    }
}
