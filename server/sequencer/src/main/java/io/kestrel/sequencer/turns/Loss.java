package io.kestrel.sequencer.turns;

import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.Clause;
import io.kestrel.model.Query;
import io.kestrel.sequencer.History;

/**
 * A lost contest.
 *
 * @param lostTo the newest event that the loser missed
 */
public record Loss(Contest contest, long lostTo, Sender sender) {
    /** Of a clause's items, the one that moved last is the one being fought over. The history must reach the break. */
    public static Loss of(Clause clause, BrokenClause broken, Sender sender, History history) {
        Contest contest = Contest.EVERYTHING;
        long lostTo = history.head();
        if (!clause.query().matchesEverything()) {
            lostTo = broken.position().value() - 1;
            for (Query.Item item : clause.query().items()) {
                long newest = history.newest(Query.of(item), lostTo);
                if (newest != 0) {
                    lostTo = newest;
                    contest = Contest.over(item);
                }
            }
        }
        return new Loss(contest, lostTo, sender);
    }
}
