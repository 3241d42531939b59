package io.kestrel.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.model.Amounts;
import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Int128;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Takes groups between the model and their bytes. */
public final class Groups {
    private Groups() {}

    public static FlatGroup flat(Append append) {
        return FlatGroup.of(Group.of(append));
    }

    static Findings findingsOf(Group group) {
        return new Findings(FlatGroup.of(group));
    }

    /** By the generated parser, so that it shares nothing with the layout. */
    public static Group decode(FlatGroup group) {
        try {
            ByteBuffer bytes = ByteBuffer.wrap(group.bytes(), group.offset(), group.length());
            return group.isLone()
                    ? Group.of(FromWire.append(Wire.Append.parseFrom(bytes)))
                    : FromWire.group(Wire.Group.parseFrom(bytes));
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    /**
     * What the leader has after a front with this log has sent the group: findings as of the front's head. The counts that the two
     * compare must be all that a verdict takes from that log, so they are held against those of the model.
     */
    static Findings throughAFront(Group group, History log, RuleSet rules) {
        Findings found = findingsOf(group).advance(log, rules);
        boolean hasUsedKey = group.members().stream().anyMatch(member -> log.lookUp(member.key()) != null);
        assertThat(found.areComplete()).isEqualTo(!hasUsedKey && found.furthestAfter() <= log.head());
        if (hasUsedKey) return found;

        ByteBuffer sent = ByteBuffer.wrap(found.countsToBytes());
        boolean isDoomed = requireClauses(group.shared(), log, sent);
        for (int member = 0; member < group.members().size(); member++)
            isDoomed |= requireClauses(group.members().get(member).condition(), log, sent) && member == 0;
        if (!isDoomed) group.members().forEach(member -> requireBalances(member, log, rules, sent));
        assertThat(sent.remaining()).isZero();
        if (!found.areComplete()) return found;

        Findings adopted = findingsOf(group);
        assertThat(adopted.tryToAdopt(sent.rewind(), log.head(), log.closedKeys(), rules))
                .isTrue();
        assertThat(adopted.digest()).isEqualTo(found.digest());
        return adopted;
    }

    /** Returns whether one is broken. */
    private static boolean requireClauses(Condition condition, History log, ByteBuffer sent) {
        boolean anyIsBroken = false;
        for (Clause clause : condition.clauses()) {
            long after = clause.after().value();
            long count = log.count(clause.query(), after);
            assertThat(sent.getLong()).isEqualTo(clause.tolerate() == 0 ? 0 : count);
            assertThat(sent.getLong()).isEqualTo(count > clause.tolerate() ? log.newest(clause.query(), after) : 0);
            anyIsBroken |= count > clause.tolerate();
        }
        return anyIsBroken;
    }

    private static void requireBalances(Append append, History log, RuleSet rules, ByteBuffer sent) {
        var own = new PlainLog();
        if (!append.events().isEmpty()) own.add(append);
        for (Limit limit : limitsAndRulesOf(append, rules)) {
            boolean lacksAnAmount = limit.sum()
                    && append.events().stream()
                            .anyMatch(event -> (limit.takes(event) || limit.returns(event))
                                    && !event.amounts().containsKey(limit.tag()));
            if (balance(limit, own.asOf(own.head())).signum() == 0 && !lacksAnAmount) continue;
            Int128 balance = balance(limit, log);
            assertThat(sent.getLong()).isEqualTo(balance.low());
            assertThat(sent.getLong()).isEqualTo(limit.sum() ? balance.high() : 0);
        }
    }

    /** In the order in which they are judged. */
    private static List<Limit> limitsAndRulesOf(Append append, RuleSet rules) {
        List<Limit> limits = new ArrayList<>(append.limits());
        Set<List<String>> seen = new HashSet<>();
        for (Event event : append.events()) {
            for (String tag : event.tags()) {
                for (Rule rule : rules.covering(tag)) {
                    if (rule.change(event.type()) == 0 || !seen.add(List.of(rule.name(), tag))) continue;
                    Limit limit = Limit.atMost(rule.atMost(), Query.of(new Query.Item(rule.taken(), List.of(tag))));
                    if (!rule.returned().isEmpty())
                        limit = limit.less(Query.of(new Query.Item(rule.returned(), List.of(tag))));
                    limits.add(rule.sum() ? limit.summing() : limit);
                }
            }
        }
        return limits;
    }

    private static Int128 balance(Limit limit, History log) {
        Function<Query, Int128> total =
                query -> limit.sum() ? log.sum(limit.tag(), Amounts.typesOf(query), 0) : Int128.of(log.count(query, 0));
        return total.apply(limit.taken())
                .minus(limit.returned().items().isEmpty() ? Int128.ZERO : total.apply(limit.returned()));
    }
}
