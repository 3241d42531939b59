package io.kestrel.sequencer.turns;

import io.kestrel.model.Clause;
import io.kestrel.model.Query;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import io.kestrel.sequencer.flat.NameHash;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The contests that have a line, at one moment. Every append is held against them, so most are ruled out without being decoded. */
public final class HotContests {
    public static final HotContests NONE = new HotContests(Map.of());

    private final Map<Contest, Integer> waiting;
    private final int[] nameHashes;

    /** @param waiting how many wait in each line */
    public HotContests(Map<Contest, Integer> waiting) {
        this.waiting = waiting;
        this.nameHashes = waiting.keySet().stream()
                .mapToInt(contest -> NameHash.of(contest.name()))
                .sorted()
                .toArray();
    }

    public Map<Contest, Integer> waiting() {
        return waiting;
    }

    /** The first that a plain clause of the group's first member is about. */
    public @Nullable Contest enteredBy(FlatGroup group) {
        if (waiting.isEmpty() || !(mayEnter(group, FlatGroup.SHARED) || mayEnter(group, 0))) return null;
        for (Clause clause : Decoded.clauses(group, 0)) {
            if (clause.tolerate() > 0) continue;
            if (clause.query().matchesEverything() && waiting.containsKey(Contest.EVERYTHING))
                return Contest.EVERYTHING;
            for (Query.Item item : clause.query().items()) {
                Contest contest = Contest.over(item);
                if (waiting.containsKey(contest)) return contest;
            }
        }
        return null;
    }

    /** A contest over one short tag has that tag as its name. */
    private boolean mayEnter(FlatGroup group, int member) {
        for (int clause = group.firstClause(member); clause < group.endOfClauses(member); clause = group.end(clause)) {
            int query = group.query(clause);
            if (!group.hasOneTagAnItem(query)) return true;
            for (int item = group.firstItem(query); item < group.end(query); item = group.next(item)) {
                int tag = group.tag(item, 0);
                if (group.length(tag) > Contest.LONGEST_NAME || Arrays.binarySearch(nameHashes, group.hash(tag)) >= 0)
                    return true;
            }
        }
        return false;
    }
}
