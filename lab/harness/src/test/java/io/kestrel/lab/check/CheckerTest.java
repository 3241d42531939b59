package io.kestrel.lab.check;

import static io.kestrel.lab.check.Script.ANY;
import static io.kestrel.lab.check.Script.FRESH;
import static io.kestrel.lab.check.Script.SEAT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each check must fail on a history that is sound but for one lie, and no other check may. */
class CheckerTest {
    /** These rest on what the harness sees of processes and files, which it reports as {@link Fact.Observed}. */
    private static final Set<Promise> OBSERVED = EnumSet.of(
            Promise.OLD_HISTORY_IS_FENCED,
            Promise.HEALS_BY_ITSELF,
            Promise.DAMAGE_IS_REPAIRED,
            Promise.MAJORITY_CARRIES_ON,
            Promise.FAILED_SYNC_STOPS_THE_NODE,
            Promise.NO_CRASHES,
            Promise.SLOW_VOTER_IS_LEFT,
            Promise.WIPED_MAJORITY_STOPS,
            Promise.ARCHIVE_CATCHES_UP,
            Promise.ARCHIVE_IS_THE_LOG,
            Promise.ARCHIVED_INDEX_RESTORES,
            Promise.SUBSCRIBERS_KEEP_UP);

    record Lie(Promise breaks, String name, Consumer<Script> told) {
        @Override
        public String toString() {
            return name;
        }
    }

    @TempDir
    Path folder;

    @Test
    void aSoundHistoryPasses() throws IOException {
        assertThat(Script.sound().judge(folder).broken()).isEmpty();
    }

    @Test
    void aSoundCheckoutAndConsumerPass() throws IOException {
        Script script = Script.sound();
        ConsumerLies.tellTheTruth(script);
        CheckoutLies.tellTheTruth(script);

        assertThat(script.judge(folder).broken()).isEmpty();
    }

    @Test
    void aQuarterOfTheLoadIsEnough() throws IOException {
        Script script = Script.sound();
        script.add(new Fact.Offered(1_000, 250, 0));

        assertThat(script.judge(folder).broken()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("lies")
    void aLieBreaksItsPromise(Lie lie) throws IOException {
        Script script = Script.sound();
        lie.told().accept(script);
        assertThat(script.judge(folder).broken()).containsExactly(lie.breaks());
    }

    @Test
    void whatTheContractLeavesOpenPasses() throws IOException {
        Script s = Script.sound();
        // The answer that closed the key was lost.
        s.request(s.capped("lost", 2), new Answer.Unknown(""), again(byLimit(2, 2, 2)));
        s.add(new Fact.Abandon(s.call(), "lost", again(byLimit(2, 2, 2))));
        // A key that was never sent before need not be closed.
        s.add(new Fact.Request(
                List.of(),
                List.of(s.capped("new", 2)),
                List.of(new Fact.Attempt(s.call(), 1_000, List.of(byLimit(2, 2, 2)), true))));
        s.add(new Fact.LookUp(s.call(), FRESH, "new", 2, 0, 0, null));
        // A change with no answer may take effect at any time, or never.
        CapRule rule = new CapRule("few", "seat", false, Set.of("Sold"), Set.of(), 1);
        s.add(new Fact.RuleChange(s.call(), "few", rule, false, null));
        s.add(new Fact.RuleChange(s.call(), "few", null, true, null));
        commit(s, s.member("before", 1));
        s.request(s.member("after", 1), byRule(3, 1, 3));
        s.request(s.member("", 1), new Answer.RuleError("the rule few says no"));
        s.request(s.member("", 1), new Answer.Unknown(""));

        assertThat(s.judge(folder).broken()).isEmpty();
    }

    @Test
    void aPauseIsExcusedAsFarAsOtherProcessesHeldUpEveryMajority() throws IOException {
        Script script = Script.sound();
        pauseWhileStarved(script, List.of("n1", "n2"), 500_000);

        assertThat(script.judge(folder).broken()).isEmpty();
    }

    @Test
    void readsMayFailDuringAFault() throws IOException {
        Script script = Script.sound();
        script.add(new Fact.Whole(0, script.now()));
        failFreshLookUpsAmongMoreReads(script);

        assertThat(script.judge(folder).broken()).isEmpty();
    }

    @Test
    void everyPromiseHasALie() {
        assertThat(lies().map(Lie::breaks).distinct()).containsExactlyInAnyOrder(Promise.values());
    }

    @Test
    void aRunWithoutConflictsFails() throws IOException {
        var script = new Script();
        Fact.Member only = script.member("only", 1);
        script.request(only, script.commit(only));
        assertThat(script.judge(folder).report()).contains("the run saw no answers: Conflict");
    }

    static Stream<Lie> lies() {
        Stream<Lie> observed = OBSERVED.stream()
                .map(promise ->
                        new Lie(promise, "seen: " + promise, s -> s.add(new Fact.Observed(promise, false, 0, ""))));
        return Stream.of(
                        aboutTheLog(),
                        aboutAnswers(),
                        aboutLimits(),
                        aboutRules(),
                        aboutClosedKeys(),
                        aboutReads(),
                        CheckoutLies.all(),
                        ConsumerLies.all(),
                        observed)
                .flatMap(lies -> lies);
    }

    private static Stream<Lie> aboutTheLog() {
        return Stream.of(
                new Lie(Promise.GAPLESS, "a gap", s -> replaceThird(s, 4, 1_000)),
                new Lie(Promise.TIMESTAMPS_NEVER_DECREASE, "time runs back", s -> replaceThird(s, 3, 999)),
                new Lie(Promise.NOTHING_INVENTED, "an event nobody sent", s -> s.put(-1)),
                new Lie(Promise.ATOMIC, "half an append", s -> {
                    Fact.Member pair = s.member("pair", 2);
                    s.put(pair.events()[0]);
                    s.request(pair, new Answer.Committed(3, 4, false));
                }),
                new Lie(Promise.GROUPS_IN_ORDER, "a member commits after one failed", s -> {
                    List<Fact.Member> members = List.of(s.member("a", 1, new Guard(SEAT, 0, 0)), s.member("b", 1));
                    s.add(new Fact.Request(
                            List.of(),
                            members,
                            List.of(s.attempt(new Answer.BrokenGuard(0, 1, null), s.commit(members.get(1))))));
                }),
                new Lie(
                        Promise.CONDITIONAL,
                        "one more than tolerated",
                        s -> commit(s, s.member("late", 1, new Guard(SEAT, 0, 1)))),
                new Lie(
                        Promise.CONDITIONAL,
                        "an after beyond the head",
                        s -> commit(s, s.member("far", 1, new Guard(SEAT, 9, 0)))),
                new Lie(Promise.ONCE, "a key applied twice", s -> commit(s, s.member("first", 1))),
                new Lie(Promise.REAL_TIME_ORDER, "a later append lands earlier", s -> {
                    Fact.Member later = s.member("later", 1);
                    Answer.Committed atThree = s.commit(later);
                    commit(s, s.member("earlier", 1));
                    s.request(later, atThree);
                }),
                new Lie(Promise.LOGS_ARE_IDENTICAL, "a node with another log", s -> s.add(new Fact.Copy("n2", 2, 42))),
                new Lie(
                        Promise.FOUNDED_ONCE,
                        "two histories",
                        s -> Stream.of("a", "b").forEach(id -> s.add(new Fact.Ready(s.call(), 2, id)))),
                new Lie(
                        Promise.FOUNDED_ONCE,
                        "a new history with no vouch",
                        s -> Stream.of("a", "a/b").forEach(id -> s.add(new Fact.Ready(s.call(), 2, id)))),
                new Lie(Promise.FOUNDED_ONCE, "two histories from one vouch", s -> {
                    s.add(new Fact.Injected(Fact.Injected.VOUCHED_RESTART, "", 0, 0, true));
                    Stream.of("a/b", "a/c").forEach(id -> s.add(new Fact.Ready(s.call(), 2, id)));
                }),
                new Lie(
                        Promise.THE_RUN_HAD_TEETH,
                        "faults that missed",
                        s -> s.add(new Fact.Injected("freeze", "", 0, 0, false))),
                new Lie(
                        Promise.THE_RUN_HAD_TEETH,
                        "clients that held most errands back",
                        s -> s.add(new Fact.Offered(1_000, 249, 751))),
                new Lie(
                        Promise.THE_RUN_HAD_TEETH,
                        "clients that skipped most errands",
                        s -> s.add(new Fact.Offered(1_000, 249, 0))));
    }

    private static Stream<Lie> aboutAnswers() {
        return Stream.of(
                new Lie(
                        Promise.DURABLE,
                        "a lost append",
                        s -> s.request(s.member("lost", 1), new Answer.Committed(2, 2, false))),
                new Lie(
                        Promise.CONFLICT_IS_TRUE,
                        "a tolerated event conflicts",
                        s -> s.request(s.member("k", 1, new Guard(SEAT, 0, 2)), new Answer.BrokenGuard(0, 2, null))),
                new Lie(
                        Promise.CONFLICT_IS_TRUE,
                        "a rival that never committed",
                        s -> s.request(s.member("k", 1, new Guard(SEAT, 2, 0)), new Answer.BrokenGuard(0, 3, null))),
                new Lie(Promise.CONFLICT_IS_TRUE, "a member that committed is blamed", s -> {
                    List<Fact.Member> members = List.of(s.member("a", 1), s.member("b", 1));
                    s.add(new Fact.Request(
                            List.of(),
                            members,
                            List.of(s.attempt(s.commit(members.get(0)), new Answer.FailedMember(0)))));
                }),
                new Lie(Promise.CONFLICT_IS_FINAL, "a conflict with its own commit", s -> {
                    Fact.Member first = s.member("a", 1);
                    Fact.Member second = s.member("b", 1);
                    Answer.Committed atThree = s.commit(first);
                    s.commit(second);
                    var resent = s.attempt(
                            new Answer.Committed(atThree.first(), atThree.last(), true), new Answer.FailedMember(0));
                    s.add(new Fact.Request(List.of(), List.of(first, second), List.of(resent)));
                }),
                new Lie(
                        Promise.MISSED_EVENTS_ARE_RIGHT,
                        "a missed event is left out",
                        s -> s.request(
                                s.member("k", 1, new Guard(SEAT, 0, 0)),
                                new Answer.BrokenGuard(0, 1, new Answer.Missed(s.seen(1), 2, false)))),
                new Lie(
                        Promise.ONCE,
                        "the condition before the key",
                        s -> s.request(
                                s.member("first", 1, new Guard(SEAT, 0, 0)), new Answer.BrokenGuard(0, 2, null))),
                new Lie(
                        Promise.ONCE,
                        "a deposed leader that has not seen the key",
                        s -> s.request(
                                s.member("second", 1, new Guard(SEAT, 0, 0)), new Answer.BrokenGuard(0, 1, null))),
                new Lie(
                        Promise.INVALID_IS_TRUE,
                        "a free key is called reused",
                        s -> s.request(s.member("third", 1), new Answer.Invalid(Answer.Reason.KEY_REUSED, ""))),
                new Lie(
                        Promise.INVALID_IS_TRUE,
                        "the head is called beyond the head",
                        s -> s.request(
                                s.member("k", 1, new Guard(SEAT, 2, 0)),
                                new Answer.Invalid(Answer.Reason.BEYOND_HEAD, ""))),
                new Lie(Promise.REFUSED_WAS_NOT_APPLIED, "refused yet applied", s -> {
                    Fact.Member refused = s.member("refused", 1);
                    s.commit(refused);
                    s.request(refused, new Answer.Refused(""));
                }),
                new Lie(
                        Promise.HEALTHY_MAJORITY_SERVES,
                        "a long pause beside a healthy majority",
                        s -> s.add(new Fact.HealthyMajority(0, s.now() + 2_000_001, "a kill", List.of("n1", "n2"), 2))),
                new Lie(
                        Promise.HEALTHY_MAJORITY_SERVES,
                        "a long pause while the voter that was struck waited for a core",
                        s -> pauseWhileStarved(s, List.of("n2", "n3"), 0)),
                new Lie(
                        Promise.HEALTHY_MAJORITY_SERVES,
                        "a long pause while a voter that no majority needs waited for a core",
                        s -> pauseWhileStarved(s, List.of("n1", "n2", "n3"), 0)),
                new Lie(
                        Promise.HEALTHY_MAJORITY_SERVES,
                        "a long pause while a voter waited for its own threads",
                        s -> pauseWhileStarved(s, List.of("n1", "n2"), 4_000_000)),
                new Lie(
                        Promise.HEALTHY_MAJORITY_SERVES,
                        "a long wait for a sale through a healthy majority",
                        s -> s.add(new Fact.AwaitedSale(
                                new Fact.HealthyMajority(0, 2_000_001, "hung reads", List.of("n1", "n2"), 2)))),
                new Lie(Promise.READS_ARE_ANSWERED, "a whole cluster fails its fresh look-ups", s -> {
                    s.add(new Fact.Whole(0, Long.MAX_VALUE));
                    failFreshLookUpsAmongMoreReads(s);
                }),
                new Lie(Promise.NO_COMMIT_WITHOUT_MAJORITY, "a commit in an outage", s -> {
                    s.add(new Fact.NoMajority(s.now(), Long.MAX_VALUE));
                    commit(s, s.member("k", 1));
                }),
                new Lie(Promise.ANSWERED_IN_TIME, "a minute late", s -> {
                    var late = new Fact.Attempt(
                            new Call("n1", Call.Route.HTTP, 0, 60_000_000),
                            1_000,
                            List.of(new Answer.Refused("")),
                            false);
                    s.add(new Fact.Request(List.of(), List.of(s.member("k", 1)), List.of(late)));
                }),
                new Lie(Promise.ANSWERED_IN_TIME, "late while its node waited for a core", s -> {
                    s.add(new Fact.Starved("n1", 0, 8_000_000, 5_000_000, 0));
                    var late = new Fact.Attempt(
                            new Call("n1", Call.Route.HTTP, 1_000_000, 6_500_000),
                            1_000,
                            List.of(new Answer.Refused("")),
                            false);
                    s.add(new Fact.Request(List.of(), List.of(s.member("k", 1)), List.of(late)));
                }),
                new Lie(
                        Promise.EVERY_CALL_SETTLES,
                        "refused after unknown",
                        s -> s.request(s.member("k", 1), new Answer.Unknown(""), new Answer.Refused(""))));
    }

    /** Nothing commits for five seconds, and n1 waits four of them for a core. */
    private static void pauseWhileStarved(Script s, List<String> unharmed, long ownMicros) {
        long from = s.now();
        s.add(new Fact.HealthyMajority(from, from + 5_000_000, "a fault", unharmed, 2));
        s.add(new Fact.Starved("n1", from, from + 5_000_000, 4_000_000, ownMicros));
    }

    private static void failFreshLookUpsAmongMoreReads(Script s) {
        for (int i = 0; i < 20; i++) s.add(new Fact.Unanswered(s.call(), new Fact.Question(true, FRESH), "not ready"));
        for (int i = 0; i < 100; i++) s.read(FRESH, 2, 10, false, 1, 2);
    }

    private static Stream<Lie> aboutLimits() {
        return Stream.of(
                new Lie(Promise.WITHIN_LIMITS, "one over the limit", s -> commit(s, s.capped("k", 2))),
                new Lie(
                        Promise.DECLINED_IS_TRUE,
                        "declined with one left",
                        s -> s.request(s.capped("k", 3), byLimit(2, 3, 2))),
                new Lie(
                        Promise.DECLINED_IS_TRUE,
                        "a balance that counts an uncommitted event",
                        s -> s.request(s.capped("k", 3), byLimit(3, 3, 2))),
                new Lie(
                        Promise.DECLINED_IS_TRUE,
                        "a balance from before the call",
                        s -> s.request(s.capped("k", 1), byLimit(1, 1, 1))),
                new Lie(Promise.DECLINED_IS_TRUE, "a balance from before what only a read has shown", s -> {
                    Fact.Member unacknowledged = s.member("unacknowledged", 1);
                    Fact.Attempt lost = s.attempt(new Answer.Unknown(""));
                    Answer.Committed landed = s.commit(unacknowledged);
                    s.read(ANY, 3, 10, false, 1, 2, 3);
                    s.request(s.capped("k", 2), byLimit(2, 2, 2));
                    s.add(new Fact.Request(List.of(), List.of(unacknowledged), List.of(lost, s.attempt(landed))));
                }),
                new Lie(Promise.DECLINED_IS_TRUE, "a balance from after the call", s -> {
                    s.request(s.capped("k", 3), byLimit(3, 3, 3));
                    commit(s, s.member("later", 1));
                }),
                new Lie(
                        Promise.DECLINED_IS_TRUE,
                        "the limit before the condition",
                        s -> s.request(s.capped("k", 2, new Guard(SEAT, 0, 0)), byLimit(2, 2, 2))),
                new Lie(
                        Promise.INVALID_IS_TRUE,
                        "a sound limit is called malformed",
                        s -> s.request(s.capped("k", 9), new Answer.Invalid(Answer.Reason.OTHER, ""))));
    }

    private static Stream<Lie> aboutRules() {
        return Stream.of(
                new Lie(Promise.WITHIN_RULES, "a rule that applies late", s -> {
                    s.setRule(2);
                    commit(s, s.member("k", 1));
                }),
                new Lie(Promise.WITHIN_RULES, "a rule that applies later than it says", s -> {
                    long start = s.now();
                    commit(s, s.member("k", 1));
                    var rule = new CapRule("few", "seat", false, Set.of("Sold"), Set.of(), 2);
                    s.add(new Fact.RuleChange(
                            new Call("n1", Call.Route.DIRECT, start, s.now()), "few", rule, true, 2L));
                }),
                new Lie(Promise.WITHIN_RULES, "several units counted as one", s -> {
                    s.setRule(3);
                    commit(s, s.member("k", 2));
                }),
                new Lie(Promise.DECLINED_IS_TRUE, "a rule that outlives its removal", s -> {
                    s.setRule(2);
                    s.add(new Fact.RuleChange(s.call(), "few", null, true, null));
                    s.request(s.member("k", 1), byRule(2, 2, 2));
                }),
                new Lie(Promise.DECLINED_IS_TRUE, "the rule before the limit", s -> {
                    s.setRule(2);
                    s.request(s.capped("k", 2), byRule(2, 2, 2));
                }),
                new Lie(Promise.DECLINED_IS_TRUE, "an error for a rule with room", s -> {
                    s.setRule(3);
                    s.request(s.member("", 1), new Answer.RuleError("the rule few says no"));
                }),
                new Lie(Promise.RULE_LISTS_ARE_FRESH, "a forgotten rule", s -> {
                    s.setRule(5);
                    s.add(new Fact.RuleList(s.call(), List.of()));
                }),
                new Lie(Promise.RULE_LISTS_ARE_FRESH, "an old rule", s -> {
                    CapRule old = s.setRule(5);
                    s.setRule(6);
                    s.add(new Fact.RuleList(s.call(), List.of(old)));
                }));
    }

    private static Stream<Lie> aboutClosedKeys() {
        var abandoned = new Answer.Declined(Answer.Ground.ABANDONED, false);
        return Stream.of(
                new Lie(Promise.DECLINED_IS_FINAL, "a declined key commits other events", s -> {
                    s.request(s.capped("k", 2), byLimit(2, 2, 2));
                    commit(s, s.member("k", 1));
                }),
                new Lie(
                        Promise.DECLINED_IS_FINAL,
                        "a repeat is judged afresh",
                        s -> s.request(s.capped("k", 2), byLimit(2, 2, 2), byLimit(2, 2, 2))),
                new Lie(
                        Promise.DECLINED_IS_FINAL,
                        "a repeat gets another reason",
                        s -> s.request(s.capped("k", 2), byLimit(2, 2, 2), again(abandoned))),
                new Lie(Promise.DECLINED_IS_FINAL, "a copy commits after abandon", s -> {
                    Fact.Member late = s.member("k", 1);
                    s.add(new Fact.Abandon(s.call(), "k", abandoned));
                    commit(s, late);
                }),
                new Lie(Promise.DECLINED_IS_FINAL, "the condition before the closed key", s -> {
                    s.add(new Fact.Abandon(s.call(), "k", abandoned));
                    s.request(s.member("k", 1, new Guard(SEAT, 0, 0)), new Answer.BrokenGuard(0, 1, null));
                }),
                new Lie(Promise.DECLINED_IS_TRUE, "a refused abandon closes the key", s -> {
                    s.add(new Fact.Abandon(s.call(), "k", new Answer.Refused("")));
                    s.request(s.member("k", 1), again(abandoned));
                }),
                new Lie(
                        Promise.ABANDON_IS_RIGHT,
                        "another key's positions",
                        s -> s.add(new Fact.Abandon(s.call(), "first", new Answer.Committed(2, 2, true)))),
                new Lie(Promise.FRESH_IS_FRESH, "a fresh look-up misses a closed key", s -> {
                    s.add(new Fact.Abandon(s.call(), "k", abandoned));
                    s.add(new Fact.LookUp(s.call(), FRESH, "k", 2, 0, 0, null));
                }));
    }

    private static Answer.Declined byLimit(long balance, long atMost, long position) {
        return new Answer.Declined(new Answer.Ground(0, null, null, balance, atMost, position), false);
    }

    private static Answer.Declined byRule(long balance, long atMost, long position) {
        return new Answer.Declined(new Answer.Ground(null, "few", "seat", balance, atMost, position), false);
    }

    private static Answer.Declined again(Answer.Declined first) {
        return new Answer.Declined(first.ground(), true);
    }

    private static Stream<Lie> aboutReads() {
        return Stream.of(
                new Lie(Promise.ONE_ORDER, "an event is skipped", s -> s.read(ANY, 2, 1, true, 2)),
                new Lie(Promise.ONE_ORDER, "a head that never committed", s -> s.read(ANY, 3, 10, false, 1, 2)),
                new Lie(
                        Promise.ONE_ORDER,
                        "a wrong count",
                        s -> s.add(new Fact.Reading(
                                s.call(),
                                ANY,
                                2,
                                List.of(new Fact.Selected(SEAT, 1, 9, Fact.Mode.COUNT, 0, Seen.NOTHING, 2, false))))),
                new Lie(Promise.TRUNCATION_IS_DECLARED, "cut short in silence", s -> s.read(ANY, 2, 1, false, 1)),
                new Lie(Promise.FRESH_IS_FRESH, "a stale fresh read", s -> s.read(FRESH, 1, 10, false, 1)),
                new Lie(
                        Promise.AT_LEAST_REACHES,
                        "short of atLeast",
                        s -> s.read(new Fact.Reach(false, 2), 1, 10, false, 1)),
                new Lie(Promise.HEADS_NEVER_SPLIT, "a head inside an append", s -> {
                    commit(s, s.member("pair", 2));
                    s.read(ANY, 3, 10, false, 1, 2, 3);
                }),
                new Lie(Promise.HEADS_NEVER_SPLIT, "a head inside a group", s -> {
                    List<Fact.Member> members = List.of(s.member("a", 1), s.member("b", 1));
                    s.add(new Fact.Request(
                            List.of(),
                            members,
                            List.of(s.attempt(s.commit(members.get(0)), s.commit(members.get(1))))));
                    s.read(ANY, 3, 10, false, 1, 2, 3);
                }),
                new Lie(Promise.RETURNING_NODE_CATCHES_UP, "ready too soon", s -> {
                    s.add(new Fact.Started("n1", s.now()));
                    s.read(ANY, 1, 10, false, 1);
                }),
                new Lie(
                        Promise.KEY_LOOK_UPS_ARE_RIGHT,
                        "a forgotten key",
                        s -> s.add(new Fact.LookUp(s.call(), ANY, "first", 2, 0, 0, null))),
                new Lie(
                        Promise.SUBSCRIPTIONS_ARE_SEAMLESS,
                        "a skipped event",
                        s -> s.add(new Fact.Delivered(s.call(), SEAT, 0, 2, s.seen(2)))),
                new Lie(
                        Promise.SUBSCRIPTIONS_ARE_SEAMLESS,
                        "an event twice",
                        s -> s.add(new Fact.Delivered(s.call(), SEAT, 1, 2, s.seen(1, 2)))),
                new Lie(
                        Promise.SUBSCRIPTIONS_ARE_SEAMLESS,
                        "other contents",
                        s -> s.add(new Fact.Delivered(s.call(), SEAT, 1, 2, new Seen(new long[] {2}, 42)))));
    }

    private static void commit(Script script, Fact.Member member) {
        script.request(member, script.commit(member));
    }

    private static void replaceThird(Script script, long position, long timestamp) {
        Fact.Member member = script.member("odd", 1);
        commit(script, member);
        script.log.set(2, new Fact.Logged(position, timestamp, "Sold", List.of("seat"), member.events()[0]));
    }
}
