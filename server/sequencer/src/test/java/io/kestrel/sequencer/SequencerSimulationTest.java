package io.kestrel.sequencer;

import static io.kestrel.sequencer.Groups.findingsOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.FailedMember;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.RuleSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Resolving, sequencing, committing, indexing and losing batches, interleaved by a seed, with every verdict compared to
 * a plain scan. Replay one seed with {@code -Dseed=N}.
 */
class SequencerSimulationTest {
    private static final int SEEDS = 3000;
    private static final int STEPS = 400;
    private static final List<String> TYPES = List.of("A", "B", "C");
    private static final List<String> TAGS = List.of("a", "b", "c", "d", "e", "f");

    @Test
    void everyVerdictIsTheOneAPlainScanGives() {
        LongStream seeds = Long.getLong("seed") instanceof Long one ? LongStream.of(one) : LongStream.range(0, SEEDS);
        Set<String> seen = new TreeSet<>();
        seeds.forEach(seed -> {
            try {
                new Run(seed, ~0, seen).run();
                // Again with most hashes colliding, which no verdict may show.
                new Run(seed, seed % 2 == 0 ? 3 : 0, seen).run();
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("replay with -Dtest=SequencerSimulationTest -Dseed=" + seed, failure);
            }
        });
        if (Long.getLong("seed") == null)
            assertThat(seen)
                    .contains(
                            "committed",
                            "duplicate",
                            "broken",
                            "failed member",
                            "outrun",
                            "full",
                            "doomed",
                            "front ahead",
                            "front behind");
    }

    private static final class Run {
        private final Random random;
        private final Set<String> seen;
        private final WindowSize window;
        private final int hashMask;
        private final PlainLog log = new PlainLog();
        private final List<Findings> resolved = new ArrayList<>();
        private final List<Long> groupEnds = new ArrayList<>(List.of(0L));
        private Sequencer sequencer;
        private long committed;
        private long indexed;

        Run(long seed, int hashMask, Set<String> seen) {
            this.random = new Random(seed);
            this.seen = seen;
            this.window = new WindowSize(1 + random.nextInt(40), random.nextInt(20), 1 + random.nextInt(120));
            this.hashMask = hashMask;
            this.sequencer = new Sequencer(new Window(0, 0, window, hashMask), RuleSet.EMPTY, new RuleActivity());
        }

        void run() {
            for (int step = 0; step < STEPS; step++) {
                int choice = random.nextInt(100);
                if (choice < 35) resolve();
                else if (choice < 75) sequence();
                else if (choice < 86) committed = groupEndBetween(committed, log.head());
                else if (choice < 97) indexed = groupEndBetween(indexed, committed);
                else loseWhatIsInFlight();
            }
        }

        private void resolve() {
            // A front may lag by any amount, or be ahead of the leader's own index.
            Findings findings = random.nextBoolean()
                    ? findingsOf(group()).advance(log.asOf(indexed))
                    : Groups.throughAFront(group(), log.asOf(groupEndBetween(0, committed)), RuleSet.EMPTY);
            if (findings.asOf() > indexed) seen.add("front ahead");
            if (findings.asOf() < indexed && findings.furthestAfter() <= findings.asOf()) seen.add("front behind");
            if (findings.isDoomed()) seen.add("doomed");
            resolved.add(findings.furthestAfter() > findings.asOf() ? findings.advance(log.asOf(indexed)) : findings);
        }

        private void sequence() {
            sequencer.onIndexed(indexed, 0);
            if (!sequencer.hasRoom()) seen.add("full");
            if (resolved.isEmpty() || !sequencer.hasRoom()) return;

            Findings findings = resolved.remove(random.nextInt(resolved.size()));
            if (!sequencer.canAdmit(findings)) {
                seen.add("outrun");
                resolved.add(findings.advance(log.asOf(indexed)));
                return;
            }
            judge(findings, sequencer.admit(findings));
            assertThat(sequencer.tip()).isEqualTo(log.head());
            groupEnds.add(log.head());
        }

        private void loseWhatIsInFlight() {
            log.truncateAfter(committed);
            groupEnds.removeIf(end -> end > committed);
            sequencer = new Sequencer(new Window(committed, 0, window, hashMask), RuleSet.EMPTY, new RuleActivity());
        }

        private void judge(Findings findings, Verdict verdict) {
            Group group = Groups.decode(findings.group());
            long certainThrough = Math.max(findings.asOf(), verdict.restsOn());
            int accepted = 0;
            for (int member = 0; member < group.members().size(); member++) {
                Append append = group.members().get(member);
                AppendResult answer = verdict.answers().get(member);
                if (log.asOf(log.head()).lookUp(append.key()) instanceof Committed earlier) {
                    seen.add("duplicate");
                    assertThat(answer).isEqualTo(earlier);
                } else if (accepted < member) {
                    seen.add("failed member");
                    assertThat(answer).isEqualTo(new Conflict(new FailedMember(accepted)));
                } else if (holds(append.condition()) && (member > 0 || holds(group.shared()))) {
                    seen.add("committed");
                    assertThat(answer).isEqualTo(log.add(append));
                    accepted++;
                } else {
                    seen.add("broken");
                    assertThat(assertBreaks(group, member, answer)).isLessThanOrEqualTo(certainThrough);
                }
                if (answer instanceof Committed at)
                    assertThat(at.last().value()).isLessThanOrEqualTo(certainThrough);
            }
            assertThat(verdict.accepted()).isEqualTo(accepted);
        }

        private long assertBreaks(Group group, int member, AppendResult answer) {
            BrokenClause broken = (BrokenClause) ((Conflict) answer).cause();
            Clause clause = group.clauses(member).get(broken.clause());
            long position = broken.position().value();
            assertThat(clause.query().matches(log.event(position))).isTrue();
            assertThat(log.count(clause.query(), clause.after().value(), position))
                    .isGreaterThan(clause.tolerate());
            return position;
        }

        private boolean holds(Condition condition) {
            return condition.clauses().stream()
                    .allMatch(clause ->
                            log.count(clause.query(), clause.after().value(), log.head()) <= clause.tolerate());
        }

        private long groupEndBetween(long least, long most) {
            List<Long> ends = groupEnds.stream()
                    .filter(end -> end >= least && end <= most)
                    .toList();
            return ends.get(random.nextInt(ends.size()));
        }

        private Group group() {
            int firstKey = random.nextInt(400);
            if (random.nextInt(4) > 0) return Group.of(append(firstKey));
            return new Group(
                    condition(),
                    IntStream.range(0, 2 + random.nextInt(3))
                            .mapToObj(i -> append(firstKey + i))
                            .toList());
        }

        private Append append(int key) {
            List<Event> events = Stream.generate(
                            () -> Event.of(TYPES.get(random.nextInt(TYPES.size())), some(TAGS, 3), Data.EMPTY))
                    .limit(1 + random.nextInt(3))
                    .toList();
            return new Append(events, condition(), "key-" + key, false);
        }

        private Condition condition() {
            return new Condition(
                    Stream.generate(this::clause).limit(random.nextInt(3)).toList());
        }

        private Clause clause() {
            Query query = new Query(Stream.generate(() -> new Query.Item(some(TYPES, 2), some(TAGS, 2)))
                    .limit(random.nextInt(4))
                    .toList());
            long after = random.nextBoolean() ? indexed : random.nextLong(indexed + 1);
            // Near the true count, where an error of one changes the answer.
            long tolerate =
                    random.nextBoolean() ? 0 : Math.max(0, log.count(query, after, log.head()) + random.nextInt(-1, 4));
            return new Clause(query, Position.of(after), tolerate);
        }

        private List<String> some(List<String> names, int most) {
            return random.ints(random.nextInt(most + 1), 0, names.size())
                    .mapToObj(names::get)
                    .toList();
        }
    }
}
