package io.kestrel.sequencer;

import static io.kestrel.sequencer.Groups.findingsOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Abandoned;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.FailedMember;
import io.kestrel.model.AppendResult.MissingAmount;
import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Limits, rules that change, abandoned keys and copies of requests, while the index lags and batches are lost. Every verdict
 * is compared to a plain scan. Replay one seed with {@code -Dseed=N}.
 */
class BalanceSimulationTest {
    private static final int SEEDS = 1500;
    private static final int STEPS = 400;
    private static final List<String> TYPES = List.of("A", "B", "C", "D");
    private static final List<String> TAGS = List.of("a", "ab", "abc", "b", "ba", "c");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyVerdictIsTheOneAPlainScanGives(boolean withAmounts) {
        LongStream seeds = Long.getLong("seed") instanceof Long one ? LongStream.of(one) : LongStream.range(0, SEEDS);
        Set<String> seen = new TreeSet<>();
        seeds.forEach(seed -> {
            try {
                new Run(seed, seen, withAmounts).run();
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("replay with -Dtest=BalanceSimulationTest -Dseed=" + seed, failure);
            }
        });
        if (Long.getLong("seed") == null && withAmounts) assertThat(seen).contains("MissingAmount", "a sum declines");
        if (Long.getLong("seed") == null)
            assertThat(seen)
                    .contains(
                            "Committed",
                            "Conflict",
                            "BrokenLimit",
                            "BrokenRule",
                            "Abandoned",
                            "below zero",
                            "not recorded",
                            "closed in the index",
                            "closed in the window",
                            "resolved again",
                            "full");
    }

    /** The log after one verdict or rule change, where a batch may end. */
    private record Step(long head, int closedKeys, List<Rule> rules, RuleSet ruleSet) {}

    private static final class Run {
        private final Random random;
        private final boolean withAmounts;
        private final Set<String> seen;
        private final WindowSize window;
        private final PlainLog log = new PlainLog();
        private final List<Step> steps = new ArrayList<>(List.of(new Step(0, 0, List.of(), RuleSet.EMPTY)));
        private final List<Group> sent = new ArrayList<>();
        private final List<Findings> resolved = new ArrayList<>();
        private Sequencer sequencer;
        private int committed;
        private int indexed;

        Run(long seed, Set<String> seen, boolean withAmounts) {
            this.withAmounts = withAmounts;
            this.random = new Random(seed);
            this.seen = seen;
            this.window = new WindowSize(1 + random.nextInt(40), random.nextInt(20), 1 + random.nextInt(120));
            this.sequencer = newSequencer();
        }

        void run() {
            for (int step = 0; step < STEPS; step++) {
                int choice = random.nextInt(100);
                if (choice < 15) resolveOnAFront();
                else if (choice < 30) resolved.add(resolve(findingsOf(request())));
                else if (choice < 72) sequence();
                else if (choice < 77) changeARule();
                else if (choice < 88) committed = random.nextInt(committed, steps.size());
                else if (choice < 98) indexed = random.nextInt(indexed, committed + 1);
                else loseWhatIsInFlight();
            }
        }

        /** It may lag by any amount, or be ahead of the leader's own index, and knows only the rules at its own head. */
        private void resolveOnAFront() {
            Step front = steps.get(random.nextInt(committed + 1));
            Findings findings =
                    Groups.throughAFront(request(), log.asOf(front.head(), front.closedKeys()), front.ruleSet());
            resolved.add(findings.furthestAfter() > findings.asOf() ? resolve(findings) : findings);
        }

        private Findings resolve(Findings findings) {
            Step index = steps.get(indexed);
            return findings.advance(
                    log.asOf(index.head(), index.closedKeys()),
                    random.nextInt(4) == 0 ? index.ruleSet() : sequencer.rules());
        }

        private void sequence() {
            sequencer.onIndexed(steps.get(indexed).head(), steps.get(indexed).closedKeys());
            if (!sequencer.hasRoom()) seen.add("full");
            if (resolved.isEmpty() || !sequencer.hasRoom()) return;
            Findings findings = resolved.remove(random.nextInt(resolved.size()));
            if (sequencer.canAdmit(findings)) {
                judge(findings, sequencer.admit(findings));
                addStep(steps.getLast().rules());
            } else {
                seen.add("resolved again");
                resolved.add(resolve(findings));
            }
        }

        private void changeARule() {
            String name = "rule" + random.nextInt(5);
            List<Rule> rules = new ArrayList<>(steps.getLast().rules());
            rules.removeIf(rule -> rule.name().equals(name));
            RuleSet changed = sequencer.rules().without(name);
            if (random.nextInt(4) > 0) {
                List<String> taken = Stream.concat(Stream.of(one(TYPES)), some(TYPES, 1).stream())
                        .toList();
                List<String> returned = some(TYPES, 2).stream()
                        .filter(type -> !taken.contains(type))
                        .toList();
                rules.add(new Rule(
                        name,
                        one(TAGS),
                        random.nextBoolean(),
                        taken,
                        returned,
                        random.nextInt(6),
                        withAmounts && random.nextBoolean()));
                changed = sequencer.rules().with(rules.getLast());
            }
            sequencer.changeRules(changed);
            addStep(rules);
        }

        private void addStep(List<Rule> rules) {
            assertThat(sequencer.tip()).isEqualTo(log.head());
            steps.add(new Step(log.head(), log.closedKeys(), rules, sequencer.rules()));
        }

        private void loseWhatIsInFlight() {
            steps.subList(committed + 1, steps.size()).clear();
            log.truncateAfter(steps.getLast().head(), steps.getLast().closedKeys());
            sequencer = newSequencer();
        }

        private Sequencer newSequencer() {
            Step last = steps.getLast();
            var empty = new Window(last.head(), last.closedKeys(), window, random.nextBoolean() ? ~0 : 1);
            return new Sequencer(empty, last.ruleSet(), new RuleActivity());
        }

        private void judge(Findings findings, Verdict verdict) {
            int accepted = 0;
            boolean closes = false;
            for (int member = 0; member < verdict.answers().size(); member++) {
                Append append = Groups.decode(findings.group()).members().get(member);
                AppendResult answer = verdict.answers().get(member);
                if (log.asOf(log.head()).lookUp(append.key()) instanceof AppendResult earlier) {
                    assertThat(answer).isEqualTo(earlier);
                    if (earlier instanceof Committed) continue;
                    boolean isIndexed = log.asOf(findings.asOf(), (int) findings.closedKeys())
                                    .lookUp(append.key())
                            != null;
                    seen.add(isIndexed ? "closed in the index" : "closed in the window");
                    if (!isIndexed) assertThat(verdict.restsOn()).isEqualTo(Verdict.EVERYTHING);
                } else if (accepted < member) {
                    assertThat(answer).isEqualTo(new Conflict(new FailedMember(accepted)));
                } else if (append.condition().clauses().stream()
                        .anyMatch(clause ->
                                log.count(clause.query(), clause.after().value(), log.head()) > 0)) {
                    seen.add("Conflict");
                    assertThat(answer).isInstanceOf(Conflict.class);
                } else if (reasonsToDecline(append) instanceof List<Reason> reasons && !reasons.isEmpty()) {
                    Declined declined = assertDeclined(answer, reasons);
                    assertThat(verdict.restsOn()).isEqualTo(Verdict.EVERYTHING);
                    closes = !append.neverSent();
                    if (closes) log.close(append.key(), declined);
                    else seen.add("not recorded");
                } else {
                    seen.add("Committed");
                    assertThat(answer).isEqualTo(log.add(append));
                    accepted++;
                }
            }
            assertThat(verdict.accepted()).isEqualTo(accepted);
            assertThat(verdict.closesKey()).isEqualTo(closes);
        }

        private Declined assertDeclined(AppendResult answer, List<Reason> reasons) {
            Declined declined = (Declined) answer;
            assertThat(declined).isEqualTo(new Declined(declined.reason(), Position.of(log.head()), false));
            // Limits come first, in their order. Of several rules any may be named.
            if (reasons.getFirst() instanceof BrokenRule || reasons.getFirst() instanceof MissingAmount)
                assertThat(declined.reason()).isIn(reasons);
            else assertThat(declined.reason()).isEqualTo(reasons.getFirst());
            seen.add(declined.reason().getClass().getSimpleName());
            return declined;
        }

        private List<Reason> reasonsToDecline(Append append) {
            if (append.events().isEmpty()) return List.of(new Abandoned());
            List<Reason> reasons = new ArrayList<>();
            for (int number = 0; number < append.limits().size(); number++) {
                Limit limit = append.limits().get(number);
                if (breaks(limit, append))
                    reasons.add(new BrokenLimit(number, limit.tag(), balance(limit, log.events()), limit.atMost()));
            }
            for (Rule rule : steps.getLast().rules()) {
                for (String tag : TAGS) {
                    Limit limit = new Limit(on(tag, rule.taken()), on(tag, rule.returned()), rule.atMost(), rule.sum());
                    if (!(rule.isPrefix() ? tag.startsWith(rule.tag()) : tag.equals(rule.tag()))) continue;
                    if (rule.sum() && lacksAnAmount(limit, append.events()))
                        reasons.add(new MissingAmount(rule.name(), tag));
                    else if (breaks(limit, append))
                        reasons.add(new BrokenRule(rule.name(), tag, balance(limit, log.events()), rule.atMost()));
                }
            }
            return reasons;
        }

        private boolean breaks(Limit limit, Append append) {
            long before = balance(limit, log.events());
            long after = before + balance(limit, append.events());
            if (after < before && after < 0) seen.add("below zero");
            if (limit.sum() && after > before && after > limit.atMost()) seen.add("a sum declines");
            return (after > before && after > limit.atMost()) || (after < before && after < 0);
        }

        private static boolean lacksAnAmount(Limit limit, List<Event> events) {
            return events.stream()
                    .anyMatch(event -> (limit.takes(event) || limit.returns(event))
                            && !event.amounts().containsKey(limit.tag()));
        }

        private static long balance(Limit limit, List<Event> events) {
            ToLongFunction<Event> units = event -> limit.sum() ? event.amounts().getOrDefault(limit.tag(), 0L) : 1;
            long returned = limit.returned().items().isEmpty()
                    ? 0
                    : events.stream()
                            .filter(limit.returned()::matches)
                            .mapToLong(units)
                            .sum();
            return events.stream()
                            .filter(limit.taken()::matches)
                            .mapToLong(units)
                            .sum()
                    - returned;
        }

        private static Query on(String tag, List<String> types) {
            return types.isEmpty() ? Query.of() : Query.of(new Query.Item(types, List.of(tag)));
        }

        private Group request() {
            int choice = random.nextInt(10);
            if (choice < 2 && !sent.isEmpty()) return one(sent);
            int key = random.nextInt(300);
            Group group = choice == 2
                    ? Group.abandoning("key-" + key)
                    : choice < 8
                            ? Group.of(append(key).withNeverSent(choice == 3))
                            : new Group(
                                    Condition.NONE,
                                    IntStream.range(key, key + 3)
                                            .mapToObj(this::append)
                                            .toList());
            sent.add(group);
            return group;
        }

        private Event event() {
            Event event = Event.of(one(TYPES), some(TAGS, 3), Data.EMPTY);
            for (String tag : event.tags()) {
                if (withAmounts && random.nextInt(12) > 0) event = event.withAmount(tag, random.nextInt(4));
            }
            return event;
        }

        private Append append(int key) {
            List<Event> events = Stream.generate(this::event)
                    .limit(1 + random.nextInt(random.nextInt(10) == 0 ? 12 : 3))
                    .toList();
            Append append = Append.of(events)
                    .withKey("key-" + key)
                    .within(Stream.generate(this::limit)
                            .limit(random.nextInt(3))
                            .filter(limit -> !(limit.sum() && lacksAnAmount(limit, events)))
                            .toList());
            if (random.nextInt(5) > 0) return append;
            return append.onlyIf(Clause.noneAfter(
                    Query.tagged(one(TAGS)), Position.of(steps.get(indexed).head())));
        }

        private Limit limit() {
            String tag = one(TAGS);
            Limit limit = random.nextBoolean()
                    ? new Limit(
                            on(tag, List.of(one(TYPES))),
                            on(tag, some(TYPES, 2)),
                            0,
                            withAmounts && random.nextBoolean())
                    : new Limit(query(1), query(0), 0);
            if (withAmounts && random.nextInt(8) == 0)
                limit = Limit.atMost(0, Query.tagged(tag)).summing();
            // Near the true balance, where an error of one changes the answer.
            return new Limit(
                    limit.taken(),
                    limit.returned(),
                    Math.max(0, balance(limit, log.events()) + random.nextInt(-1, 4)),
                    limit.sum());
        }

        private Query query(int leastItems) {
            return new Query(Stream.generate(() -> new Query.Item(some(TYPES, 2), some(TAGS, 2)))
                    .limit(random.nextInt(leastItems, 3))
                    .toList());
        }

        private <T> T one(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }

        private List<String> some(List<String> names, int most) {
            return Stream.generate(() -> one(names))
                    .limit(random.nextInt(most + 1))
                    .toList();
        }
    }
}
