package io.kestrel.lab.torture.load;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import java.util.function.UnaryOperator;

/** Replaces every position in a request. */
record PositionMap(UnaryOperator<Position> each) {
    /** Drops the history that a client's position keeps, which a node that has yet to hear of a vouch would not know. */
    static final PositionMap PLAIN = new PositionMap(position -> Position.of(position.value()));

    Group in(Group group) {
        return new Group(
                in(group.shared()), group.members().stream().map(this::in).toList());
    }

    private Append in(Append member) {
        Condition condition = in(member.condition());
        return new Append(
                member.events(),
                condition,
                member.limits(),
                member.key(),
                member.wantsMissed(),
                member.neverSent(),
                member.extras());
    }

    private Condition in(Condition condition) {
        return new Condition(condition.clauses().stream()
                .map(clause -> new Clause(clause.query(), each.apply(clause.after()), clause.tolerate()))
                .toList());
    }

    Read in(Read read) {
        return new Read(
                read.selections().stream()
                        .map(one -> one.after(each.apply(one.after())).before(each.apply(one.before())))
                        .toList(),
                in(read.consistency()));
    }

    Consistency in(Consistency consistency) {
        return consistency instanceof Consistency.AtLeast(Position position)
                ? Consistency.atLeast(each.apply(position))
                : consistency;
    }
}
