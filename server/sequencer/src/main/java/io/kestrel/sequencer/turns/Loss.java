package io.kestrel.sequencer.turns;

import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.sequencer.History;

/**
 * A lost contest.
 *
 * @param lostTo the newest event that the loser missed
 * @param loser recognises the same buyer's next attempt. It only orders a queue, so a collision does no harm.
 */
public record Loss(Contest contest, long lostTo, long loser) {
    /** Of a clause's items, the one that moved last is the one being fought over. The history must reach the break. */
    public static Loss of(Group group, int member, BrokenClause broken, History history) {
        Clause clause = group.clauses(member).get(broken.clause());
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
        // A retry may come with a new key, new data and on a new connection, but it is about the same things.
        Event first = group.members().get(member).events().getFirst();
        return new Loss(
                contest,
                lostTo,
                ((long) first.tags().hashCode() << 32)
                        ^ (31 * contest.hashCode() + first.type().hashCode()));
    }
}
