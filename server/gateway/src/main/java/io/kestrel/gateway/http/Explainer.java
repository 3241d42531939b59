package io.kestrel.gateway.http;

import io.kestrel.gateway.call.Call;
import io.kestrel.gateway.http.Explanation.BalanceCheck;
import io.kestrel.gateway.http.Explanation.Change;
import io.kestrel.gateway.http.Explanation.ClauseCheck;
import io.kestrel.gateway.http.Explanation.DeadlineCheck;
import io.kestrel.gateway.http.Explanation.ReceiptCheck;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Receipt;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.model.Selection;
import io.kestrel.node.api.DryRun;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Has the store judge an append in a dry run, and adds the figures of every check, also of those after the first that fails. Each
 * count is an ordinary read, which waits its turn and ends at the call's deadline.
 */
final class Explainer {
    /** How often rules may cover the tags of one append. It bounds the work and memory that the request's size does not. */
    static final int MOST_COVERINGS = 1000;

    private record RuleOnTag(Rule rule, String tag) {}

    private final Append append;
    private final Call call;
    private final Position head;

    private Explainer(Append append, Call call, Position head) {
        this.append = append;
        this.call = call;
        this.head = head;
    }

    static Explanation explain(Append sent, Call call) {
        Append append = call.withPositions(sent);
        ReceiptCheck receipt =
                append.extras().ack() instanceof Receipt ack ? new ReceiptCheck(call.isCurrent(ack)) : null;
        DryRun run = call.dryRun(append, receipt != null && receipt.holds());
        var explainer = new Explainer(append, call, run.key().head());
        if (!(run.answer() instanceof AppendResult answer)) throw explainer.beyondHead();
        List<BalanceCheck> balances = new ArrayList<>(explainer.limits());
        balances.addAll(explainer.rules(run.rules()));
        DeadlineCheck deadline = append.extras().notAfter() instanceof Instant notAfter
                ? new DeadlineCheck(notAfter, run.timestamp())
                : null;
        return new Explanation(
                run.key(), answer, receipt, explainer.clauses(sent.condition().clauses()), deadline, balances);
    }

    private InvalidRequestException beyondHead() {
        List<Clause> clauses = append.condition().clauses();
        int first = 0;
        while (!clauses.get(first).after().isAfter(head)) first++;
        return new InvalidRequestException(new Invalid(
                Invalid.Kind.BEYOND_HEAD,
                "condition[" + first + "].after",
                "is %s, but the log ends at %s. Use the head that your read returned."
                        .formatted(clauses.get(first).after(), head)));
    }

    private List<ClauseCheck> clauses(List<Clause> asSent) {
        List<ClauseCheck> checks = new ArrayList<>();
        for (Clause clause : append.condition().clauses())
            checks.add(new ClauseCheck(asSent.get(checks.size()), count(clause.query(), clause.after())));
        return checks;
    }

    private List<BalanceCheck> limits() {
        List<BalanceCheck> checks = new ArrayList<>();
        for (int number = 0; number < append.limits().size(); number++) {
            Limit limit = append.limits().get(number);
            BigInteger balance = total(limit.taken(), limit.sum());
            if (!limit.returned().items().isEmpty()) balance = balance.subtract(total(limit.returned(), limit.sum()));
            String tag = limit.tag();
            Change change = Change.NONE;
            for (Event event : append.events()) {
                int sign = limit.change(List.of(event));
                if (sign != 0) change = change.plus(Change.of(event, sign, limit.sum(), tag));
            }
            checks.add(new BalanceCheck(null, number, tag, balance, change, limit.atMost()));
        }
        return checks;
    }

    private List<BalanceCheck> rules(RuleSet inForce) {
        List<BalanceCheck> checks = new ArrayList<>();
        changesUnder(inForce).forEach((each, change) -> {
            Rule rule = each.rule();
            BigInteger balance = total(rule.taken(), each).subtract(total(rule.returned(), each));
            checks.add(new BalanceCheck(rule, -1, each.tag(), balance, change, rule.atMost()));
        });
        return checks;
    }

    /** In the sequencer's order, so the first that fails is the one that a Declined would name. */
    private Map<RuleOnTag, Change> changesUnder(RuleSet rules) {
        Map<RuleOnTag, Change> changes = new LinkedHashMap<>();
        int coverings = 0;
        for (Event event : append.events()) {
            for (String tag : event.tags()) {
                for (Rule rule : rules.covering(tag)) {
                    if (++coverings > MOST_COVERINGS) throw tooManyCoverings();
                    int sign = rule.change(event.type());
                    if (sign != 0)
                        changes.merge(new RuleOnTag(rule, tag), Change.of(event, sign, rule.sum(), tag), Change::plus);
                }
            }
        }
        return changes;
    }

    private static InvalidRequestException tooManyCoverings() {
        return InvalidRequestException.tooLarge(
                "events",
                "have tags that rules cover more than %d times, which is too many to explain; try fewer events"
                        .formatted(MOST_COVERINGS));
    }

    private BigInteger total(List<String> types, RuleOnTag each) {
        return types.isEmpty()
                ? BigInteger.ZERO
                : total(
                        Query.of(new Query.Item(types, List.of(each.tag()))),
                        each.rule().sum());
    }

    private BigInteger total(Query query, boolean sums) {
        return sums ? throughHead(Selection.sum(query)).sum() : BigInteger.valueOf(count(query, Position.START));
    }

    private long count(Query query, Position after) {
        return head.isAfter(after)
                ? throughHead(Selection.count(query).after(after)).count()
                : 0;
    }

    private Matches throughHead(Selection selection) {
        return call.read(new Read(List.of(selection.before(Position.of(head.value() + 1))), Consistency.atLeast(head)))
                .first();
    }
}
