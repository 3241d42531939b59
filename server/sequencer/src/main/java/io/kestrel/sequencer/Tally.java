package io.kestrel.sequencer;

import io.kestrel.model.Clause;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import org.jspecify.annotations.Nullable;

/** One clause's matches so far. Counts only grow, so a clause that is broken stays broken. */
final class Tally extends RunningCount {
    private static final Tally[] NONE = {};

    private final FlatGroup group;
    private final int place;
    private @Nullable Clause decoded;

    private Tally(FlatGroup group, int place) {
        super(group.after(place));
        this.group = group;
        this.place = place;
    }

    /** One for each of the member's own clauses. */
    static Tally[] of(FlatGroup group, int member) {
        int count = 0;
        for (int at = group.firstClause(member); at < group.endOfClauses(member); at = group.end(at)) count++;

        Tally[] tallies = count == 0 ? NONE : new Tally[count];
        for (int i = 0, at = group.firstClause(member); i < count; i++, at = group.end(at))
            tallies[i] = new Tally(group, at);
        return tallies;
    }

    Clause clause() {
        if (decoded == null) decoded = Decoded.clause(group, place);
        return decoded;
    }

    long after() {
        return group.after(place);
    }

    /** A position that breaks the clause, in the committed log or in what the window holds beyond that. 0 if there is none. */
    long brokenAt(Window window) {
        if (decidedAt != 0 || !window.mayMatch(group, group.query(place), through())) return decidedAt;
        return window.exceeds(clause().query(), through(), group.tolerate(place) - value);
    }

    @Override
    void add(History history, long after) {
        long tolerate = group.tolerate(place);
        long counted = tolerate == 0 ? 0 : value + history.count(clause().query(), after);
        if (tolerate == 0 || counted > tolerate) {
            long newest = history.newestBySummaries(group, group.query(place), after);
            decidedAt = newest == History.UNSUMMARIZED ? history.newest(clause().query(), after) : newest;
        }
        value = counted;
    }

    @Override
    Object question() {
        return clause();
    }

    @Override
    long questionBytes() {
        return CheckProgress.bytesOf(clause().query());
    }
}
