package io.kestrel.client;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Turns the cursors and positions in a caller's request into positions of one history. Each method throws an {@link
 * InvalidRequestException} for one that the history has not kept. Nothing is copied unless a number changes.
 */
final class GivenPositions {
    private GivenPositions() {}

    static Position of(Lineage lineage, String field, Position given) {
        long value = lineage.valueOf(field, given, 0);
        return value == given.value() ? given : Position.of(value);
    }

    static Group in(Lineage lineage, Group group) {
        boolean any = changes(lineage, group.shared().clauses());
        for (int i = 0; !any && i < group.members().size(); i++)
            any = changes(lineage, group.members().get(i).condition().clauses());
        return any ? replaced(group, after -> of(lineage, "after", after)) : group;
    }

    static Group without(Group group) {
        return replaced(group, after -> Position.START);
    }

    private static Group replaced(Group group, UnaryOperator<Position> after) {
        return new Group(
                replaced(group.shared(), after),
                group.members().stream().map(member -> replaced(member, after)).toList());
    }

    private static boolean changes(Lineage lineage, List<Clause> clauses) {
        for (int i = 0; i < clauses.size(); i++) {
            Position after = clauses.get(i).after();
            if (lineage.valueOf("after", after, 0) != after.value()) return true;
        }
        return false;
    }

    private static Append replaced(Append append, UnaryOperator<Position> after) {
        return new Append(
                append.events(),
                replaced(append.condition(), after),
                append.limits(),
                append.key(),
                append.wantsMissed(),
                append.neverSent(),
                append.extras());
    }

    private static Condition replaced(Condition condition, UnaryOperator<Position> after) {
        return new Condition(condition.clauses().stream()
                .map(clause -> new Clause(clause.query(), after.apply(clause.after()), clause.tolerate()))
                .toList());
    }

    /** A {@code before} rests on the position below it, which is the last that the read takes in. */
    static Selection in(Lineage lineage, Selection selection) {
        Position after = of(lineage, "after", selection.after());
        Position before = selection.before();
        if (!before.equals(Position.END) && !before.equals(Position.START))
            before = of(lineage, "before", before.previous()).next();
        return after.equals(selection.after()) && before.equals(selection.before())
                ? selection
                : selection.after(after).before(before);
    }

    static Consistency in(Lineage lineage, Consistency consistency) {
        return consistency instanceof Consistency.AtLeast atLeast
                ? Consistency.atLeast(of(lineage, "atLeast", atLeast.position()))
                : consistency;
    }
}
