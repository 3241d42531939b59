package io.kestrel.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends with too many balances for an object each, and findings that wait while the window moves on. */
class RuledTagsTest {
    private static final List<String> TYPES = List.of("Held", "Sold", "Released");

    private final PlainLog log = new PlainLog();
    private final Waitlist waitlist = new Waitlist(System::nanoTime);
    private final CountingGrant grant = new CountingGrant();
    private RuleSet rules = RuleSet.EMPTY;

    @Test
    void theirMemoryGoesByTheirTagsAndNotByTagsTimesRules() {
        for (int rule = 0; rule < 600; rule++) rules = rules.with(Rule.onPrefix("r" + rule, "s", 5, "Released"));
        Append release = Append.of(IntStream.range(0, 2000)
                .mapToObj(seat -> Event.of("Released", "s" + seat))
                .toList());

        Findings findings = find(Group.of(release), 0);

        assertThat(grant.heldBytes).isLessThan(200 * 2000);
        Sequencer sequencer = sequencer();
        sequencer.changeRules(rules.with(Rule.onPrefix("elsewhere", "fan:", 1, "Released")));
        assertThat(sequencer.admit(findings).accepted()).isOne();
    }

    @Test
    void aHotTagKeepsNoneFromBeingJudgedHoweverLongItWaits() {
        for (int rule = 0; rule < 50; rule++) rules = rules.with(Rule.onTag("r" + rule, "show", 100, "Sold"));
        Sequencer sequencer = sequencer();
        Findings waiting = find(Group.of(Append.of(Event.of("Sold", "show"))), 0);
        assertThat(waitlist.add(waiting)).isTrue();

        for (int rival = 0; rival < 100; rival++) {
            Append sale = Append.of(Event.of("Sold", "show"));
            sequencer.admit(find(Group.of(sale), log.head()));
            log.add(sale);
            sequencer.onIndexed(log.head(), 0, waitlist);
        }

        assertThat(waitlist.add(find(Group.of(Append.of(Event.of("Sold"))), 0))).isFalse();
        assertThat(((Declined) sequencer.admit(waiting).answers().getFirst()).reason())
                .isEqualTo(new BrokenRule("r0", "show", 100, 100));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyAnswerIsThatOfAPlainScan(long seed) {
        var random = new Random(seed);
        grant.keepsAny = seed % 3 != 0;
        for (int rule = 0; rule < (seed % 2 == 0 ? 3 : 30); rule++) rules = rules.with(anyRule(random));
        Sequencer sequencer = sequencer();
        List<Map.Entry<Group, Findings>> waiting = new ArrayList<>();
        long indexed = 0;
        int judged = 0;
        for (int step = 0; step < 300; step++) {
            if (random.nextInt(30) == 0) rules = rules.with(anyRule(random));
            sequencer.changeRules(rules);
            if (random.nextInt(3) == 0) {
                indexed = log.head();
                sequencer.onIndexed(indexed, log.closedKeys(), waitlist);
            }
            Group made = anyGroup(random);
            waiting.add(Map.entry(made, find(made, indexed)));
            waitlist.add(waiting.getLast().getValue());
            if (waiting.size() < 5) continue;

            var next = waiting.remove(random.nextInt(waiting.size()));
            Findings findings = next.getValue();
            waitlist.remove(findings);
            if (!sequencer.canAdmit(findings)) findings.advance(log.asOf(log.head()), rules);
            assertThat(findings.digest()
                            .compareWith(find(next.getKey(), findings.asOf()).digest()))
                    .isEqualTo(FindingsDigest.Match.SAME);
            judged += check(next.getKey(), sequencer.admit(findings));
        }
        assertThat(judged).as("commits").isGreaterThan(20);
    }

    private int check(Group group, Verdict verdict) {
        for (int member = 0; member < group.members().size(); member++) {
            Append append = group.members().get(member);
            AppendResult answer = verdict.answers().get(member);
            Clause clause = append.condition().clauses().getFirst();
            if (log.count(clause.query(), 0, log.head()) > clause.tolerate()) {
                assertThat(answer).isInstanceOf(Conflict.class);
                break;
            }
            if (firstBroken(append) instanceof BrokenRule broken) {
                assertThat(answer).isEqualTo(new Declined(broken, Position.of(log.head()), false));
                if (verdict.closesKey()) log.close(append.key(), (Declined) answer);
                break;
            }
            assertThat(answer).isInstanceOf(Committed.class).isEqualTo(log.add(append));
        }
        return verdict.accepted();
    }

    private @Nullable BrokenRule firstBroken(Append append) {
        for (Event event : append.events()) {
            for (String tag : event.tags()) {
                for (Rule rule : rules.covering(tag)) {
                    long balance = balance(rule, tag, log.events());
                    if (rule.change(event.type()) != 0
                            && !Limit.allows(balance, balance(rule, tag, append.events()), rule.atMost()))
                        return new BrokenRule(rule.name(), tag, balance, rule.atMost());
                }
            }
        }
        return null;
    }

    private static int balance(Rule rule, String tag, List<Event> events) {
        return events.stream()
                .filter(event -> event.tags().contains(tag))
                .mapToInt(event -> rule.change(event.type())
                        * (rule.sum() ? event.amounts().getOrDefault(tag, 0L).intValue() : 1))
                .sum();
    }

    private static Rule anyRule(Random random) {
        Rule rule = Rule.onPrefix(
                "r" + random.nextInt(60),
                random.nextInt(5) == 0 ? "s1" : "s",
                8 + random.nextInt(30),
                TYPES.get(random.nextInt(2)));
        if (random.nextBoolean()) rule = rule.less("Released");
        return random.nextInt(3) == 0 ? rule.summing() : rule;
    }

    private static Group anyGroup(Random random) {
        List<Append> members = new ArrayList<>();
        for (int member = random.nextInt(3); member >= 0; member--) {
            List<Event> events = new ArrayList<>();
            for (int event = random.nextInt(3); event >= 0; event--) {
                String tag = "s" + random.nextInt(20);
                events.add(Event.of(TYPES.get(random.nextInt(3)), tag).withAmount(tag, random.nextInt(3)));
            }
            for (int unruled = random.nextInt(20) == 0 ? 5 : 0; unruled > 0; unruled--)
                events.add(Event.of(
                        "Seen",
                        IntStream.range(0, 60).mapToObj(tag -> "x" + tag).toArray(String[]::new)));
            members.add(Append.of(events)
                    .onlyIf(new Clause(Query.tagged("s" + random.nextInt(20)), Position.START, random.nextInt(60))));
        }
        return new Group(Condition.NONE, members);
    }

    private Findings find(Group group, long head) {
        return new Findings(FlatGroup.of(group), _ -> {}, grant).advance(log.asOf(head), rules);
    }

    private Sequencer sequencer() {
        return new Sequencer(log.asOf(0), rules, WindowSize.of(32), new RuleActivity());
    }

    private static final class CountingGrant implements MemoryGrant {
        long heldBytes;
        boolean keepsAny = true;

        @Override
        public boolean tryTake(long bytes) {
            if (keepsAny) take(bytes);
            return keepsAny;
        }

        @Override
        public void take(long bytes) {
            heldBytes += bytes;
        }

        @Override
        public void giveBack(long bytes) {
            heldBytes -= bytes;
        }
    }
}
