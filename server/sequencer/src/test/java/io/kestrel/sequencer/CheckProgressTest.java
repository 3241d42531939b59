package io.kestrel.sequencer;

import static io.kestrel.sequencer.Groups.findingsOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Int128;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No attempt has time for a tenth of the log, which keeps growing. Their resends still count it exactly. */
class CheckProgressTest {
    private static final int SOLD = 500;
    private static final int POSITIONS_AN_ATTEMPT = 40;
    private static final Query SALES = Query.typeAndTags("Sold", "show:1");
    private static final Append SALE = Append.of(Event.of("Sold", "show:1"));

    private final PlainLog log = new PlainLog();
    private RuleSet rules = RuleSet.EMPTY;
    private @Nullable CheckProgress saved;

    @BeforeEach
    void sell() {
        for (int i = 0; i < SOLD; i++) log.add(Append.of(Event.of("Seen", "show:1"), Event.of("Sold", "show:1")));
    }

    @Test
    void aClauseThatJustHoldsCommits() {
        Clause holds = new Clause(SALES, Position.START, SOLD);

        assertThat(resend(SALE.onlyIf(holds, Clause.noneEver(Query.tagged("show:2")), holds)))
                .isInstanceOf(Committed.class);
    }

    @Test
    void aClauseThatJustBreaksNamesThePositionThatBreaksIt() {
        Append late = SALE.onlyIf(new Clause(SALES, Position.START, SOLD - 1), Clause.noneEver(Query.tagged("show:2")));

        assertThat(resend(late)).isEqualTo(new Conflict(new BrokenClause(0, Position.of(2 * SOLD))));
    }

    @ParameterizedTest
    @ValueSource(ints = {2 * POSITIONS_AN_ATTEMPT, 3 * POSITIONS_AN_ATTEMPT - 10})
    void itSettlesThoughNoAttemptHasTimeToAskTwice(int costOfAsking) {
        Append costly = SALE.onlyIf(new Clause(SALES, Position.START, SOLD));

        assertThat(resend(costly, whole -> new Hurried(whole, new AtomicLong(3 * POSITIONS_AN_ATTEMPT), costOfAsking)))
                .isInstanceOf(Committed.class);
    }

    @Test
    void aLimitsBalanceIsExact() {
        assertThat(((Declined) resend(SALE.within(Limit.atMost(SOLD, SALES)))).reason())
                .isEqualTo(new BrokenLimit(0, "show:1", SOLD, SOLD));
    }

    @Test
    void aRulesBalanceIsExact() {
        rules = RuleSet.EMPTY.with(Rule.onPrefix("full", "show:", SOLD, "Sold"));

        assertThat(((Declined) resend(SALE)).reason()).isEqualTo(new BrokenRule("full", "show:1", SOLD, SOLD));
    }

    @Test
    void theBalancesOfAWideAppendFollowTheRules() {
        History whole = log.asOf(log.head());
        Findings findings = findingsOf(Group.of(saleOfManySeats()));
        rules = RuleSet.EMPTY.with(Rule.onPrefix("roomy", "show:", 2 * SOLD, "Sold"));
        findings.advance(whole, rules);

        rules = rules.with(Rule.onPrefix("elsewhere", "fan:", 1, "Sold"));
        assertThat(findings.cover(rules)).isTrue();
        rules = rules.with(Rule.onPrefix("full", "show:", SOLD, "Sold"));
        assertThat(findings.cover(rules)).isFalse();

        assertThat(((Declined) judge(whole, findings.advance(whole, rules))).reason())
                .isEqualTo(new BrokenRule("full", "show:1", SOLD, SOLD));
    }

    @Test
    void aWideAppendGoesOnFromTheTagThatItHadReached() {
        rules = RuleSet.EMPTY.with(Rule.onPrefix("once", "seat:", 1, "Sold"));
        log.add(Append.of(Event.of("Sold", "seat:299")));

        AppendResult answer = resend(saleOfManySeats(), whole -> new Hurried(whole, new AtomicLong(20 * whole.head())));

        assertThat(((Declined) answer).reason()).isEqualTo(new BrokenRule("once", "seat:299", 1, 1));
    }

    private static Append saleOfManySeats() {
        List<Event> events = new ArrayList<>(SALE.events());
        for (int seat = 0; seat < 300; seat++) events.add(Event.of("Sold", "seat:" + seat));
        return Append.of(events);
    }

    @Test
    void anotherRequestWithTheSameKeyTakesOverNothing() {
        resend(SALE.onlyIf(Clause.noneEver(Query.tagged("show:2"))));

        assertThat(resend(SALE.onlyIf(Clause.noneEver(SALES)))).isInstanceOf(Conflict.class);
    }

    /** One key's progress passes between requests that share some questions, while the rules change and copies overtake. */
    @Test
    void whateverWasSavedTheAnswerIsThatOfACountFromNothing() {
        var random = new Random(1);
        List<CheckProgress> earlier =
                new ArrayList<>(List.of(findingsOf(Group.of(SALE)).progress()));
        int answered = 0;
        for (int attempt = 0; attempt < 3000; attempt++) {
            if (random.nextInt(20) == 0)
                log.add(Append.of(Event.of(random.nextBoolean() ? "Sold" : "Refunded", "show:1")));
            if (random.nextInt(20) == 0) rules = anyRules(random);
            Group request = Group.of(anyAppend(random));
            History whole = log.asOf(log.head());
            Findings findings = findingsOf(request);
            findings.continueFrom(earlier.get(Math.max(0, earlier.size() - 1 - random.nextInt(3))), rules);
            try {
                findings.advance(new Hurried(whole, new AtomicLong(random.nextInt(2000))), rules);
                AppendResult answer = judge(whole, findings);
                AppendResult fromNothing = judge(whole, findingsOf(request).advance(whole, rules));
                // Stretches may stop at an older event that breaks the clause.
                if (answer instanceof Conflict) assertThat(fromNothing).isInstanceOf(Conflict.class);
                else assertThat(answer).isEqualTo(fromNothing);
                answered++;
            } catch (TooLate _) {
                // What it had counted is saved all the same.
            }
            earlier.add(findings.progress().orFurther(earlier.getLast()));
        }
        assertThat(answered).isBetween(500, 2500);
    }

    private static RuleSet anyRules(Random random) {
        RuleSet rules = RuleSet.EMPTY;
        for (String type : List.of("Sold", "Seen")) {
            if (random.nextBoolean())
                rules = rules.with(Rule.onPrefix("r" + random.nextInt(2), "show:", SOLD + random.nextInt(60), type));
        }
        return rules;
    }

    private static Append anyAppend(Random random) {
        Append append = Append.of(Event.of("Sold", "show:1"), Event.of("Seen", "show:1"));
        Query query = random.nextInt(4) == 0 ? Query.typeAndTags("Seen", "show:1") : SALES;
        if (random.nextInt(4) > 0)
            append = append.onlyIf(new Clause(query, Position.of(random.nextInt(2) * 100L), SOLD + 20));
        return random.nextBoolean() ? append : append.within(Limit.atMost(SOLD + 40, query));
    }

    private AppendResult judge(History whole, Findings findings) {
        return new Sequencer(whole, rules, WindowSize.of(1024), new RuleActivity())
                .admit(findings)
                .answers()
                .getFirst();
    }

    private AppendResult resend(Append append) {
        return resend(append, whole -> new Hurried(whole, new AtomicLong(POSITIONS_AN_ATTEMPT)));
    }

    private AppendResult resend(Append append, UnaryOperator<History> forOneAttempt) {
        for (int attempt = 0; attempt < 1000; attempt++) {
            log.add(Append.of(Event.of("Seen", "show:1")));
            Findings findings = findingsOf(Group.of(append));
            if (saved != null) findings.continueFrom(saved, rules);
            History whole = log.asOf(log.head());
            try {
                findings.advance(forOneAttempt.apply(whole), rules);
                return judge(whole, findings);
            } catch (TooLate _) {
                // It is sent again.
            } finally {
                saved = saved == null
                        ? findings.progress()
                        : findings.progress().orFurther(saved);
            }
        }
        throw new AssertionError("it never settled");
    }

    private static final class TooLate extends RuntimeException {}

    /** @param costOfAsking in positions, however short the stretch */
    private record Hurried(History history, AtomicLong positionsLeft, long costOfAsking) implements History {
        Hurried(History history, AtomicLong positionsLeft) {
            this(history, positionsLeft, 0);
        }

        @Override
        public long head() {
            return history.head();
        }

        @Override
        public long closedKeys() {
            return history.closedKeys();
        }

        @Override
        public History through(long position) {
            return new Hurried(history.through(position), positionsLeft, costOfAsking);
        }

        @Override
        public Int128 sum(String tag, List<String> types, long after) {
            return walking(after).sum(tag, types, after);
        }

        @Override
        public long count(Query query, long after) {
            return walking(after).count(query, after);
        }

        @Override
        public long balance(String tag, List<String> taken, List<String> returned, long after) {
            return walking(after).balance(tag, taken, returned, after);
        }

        @Override
        public long newest(Query query, long after) {
            return walking(after).newest(query, after);
        }

        @Override
        public @Nullable AppendResult lookUp(String key) {
            return history.lookUp(key);
        }

        private History walking(long after) {
            if (positionsLeft.addAndGet(after - head() - costOfAsking) < 0) throw new TooLate();
            return history;
        }
    }
}
