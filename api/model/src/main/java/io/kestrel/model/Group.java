package io.kestrel.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * Appends decided in sequence from one read. The shared condition is checked once, before the first member. Members
 * commit in order with nothing between them, and none commits after one has failed or proved a duplicate.
 *
 * <p>Inside the store a lone append travels as a group of one, so there is a single commit path.
 */
public record Group(Condition shared, List<Append> members) {
    public Group {
        Objects.requireNonNull(shared, "shared");
        members = List.copyOf(members);
    }

    public static Group of(Append append) {
        return new Group(Condition.NONE, List.of(append));
    }

    /** Inside the store a request to close a key travels as an append of no events, which is always Declined. */
    public static Group abandoning(String key) {
        return of(new Append(List.of(), Condition.NONE, key, false));
    }

    /** A member's clauses as its answers number them: the shared ones first, then its own. */
    public List<Clause> clauses(int member) {
        List<Clause> own = members.get(member).condition().clauses();
        if (shared.clauses().isEmpty()) return own;
        List<Clause> all = new ArrayList<>(shared.clauses());
        all.addAll(own);
        return all;
    }

    /** The same answer for every member. */
    public List<AppendResult> answerAll(AppendResult answer) {
        return Collections.nCopies(members.size(), answer);
    }
}
