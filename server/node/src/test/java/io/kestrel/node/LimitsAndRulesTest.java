package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Abandoned;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.FailedMember;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleViolations.Violation;
import io.kestrel.node.ScriptedConsensus.Proposal;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Why a limit never slips and a Declined is final, one hazard at a time. */
class LimitsAndRulesTest {
    private static final Duration BRIEFLY = Duration.ofMillis(300);
    private static final Rule ONE_A_SEAT =
            Rule.onPrefix("one-a-seat", "seat:", 1, "Held").less("Released");
    private static final Limit TWO_USES =
            Limit.atMost(2, Query.typeAndTags("Held", "code:X")).less(Query.typeAndTags("Released", "code:X"));

    private Path folder;
    private ScriptedNode node;

    @BeforeEach
    void start(@TempDir Path temporary) {
        folder = temporary;
        node = new ScriptedNode(folder).committingAtOnce();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void aLimitCountsWhatIsInFlightAndASwapAtTheLimitPasses() {
        node.node.state().indexer().hold(true);
        node.commit(Append.of(held("code:X"), held("code:X")).within(TWO_USES));

        assertThat(send(Append.of(held("code:X")).within(TWO_USES)))
                .isEqualTo(new Declined(new BrokenLimit(0, "code:X", 2, 2), Position.of(2), false));
        assertThat(send(Append.of(held("code:X"), released("code:X")).within(TWO_USES)))
                .isInstanceOf(Committed.class);
    }

    @Test
    void aCopyThatArrivesAfterItsDeclinedDoesNotCommitThoughThereIsRoomAgain() {
        change(RuleChange.set(ONE_A_SEAT));
        node.commit(Append.of(held("seat:A1")));
        Append late = Append.of(held("seat:A1"));
        Declined first = (Declined) send(late);
        node.commit(Append.of(released("seat:A1")));

        assertThat(send(late)).isEqualTo(first.asDuplicate());
        node.consensus.stepDown();
        node.consensus.lead();
        assertThat(send(late)).isEqualTo(first.asDuplicate());
        restart();
        assertThat(send(Append.of(Event.of("Other")).withKey(late.key()))).isEqualTo(first.asDuplicate());
        assertThat(send(Append.of(held("seat:A1")))).isInstanceOf(Committed.class);
    }

    @Test
    void aDeclinedWhoseRecordIsLostWithItsLeaderIsNeverGiven() throws InterruptedException {
        change(RuleChange.set(ONE_A_SEAT));
        node.commit(Append.of(held("seat:A1")));
        node.consensus.commitsAtOnce = false;

        var rival = node.send(Append.of(held("seat:A1")));
        node.consensus.nextProposal();
        node.consensus.stepDown();

        assertThat(rival.join()).isInstanceOf(Unknown.class);
    }

    @Test
    void aDeclinedThatIsNotRecordedWaitsForItsRivalAndForAMajority() throws InterruptedException {
        change(RuleChange.set(ONE_A_SEAT));
        node.consensus.commitsAtOnce = false;
        node.send(Append.of(held("seat:A1")));
        Proposal rival = node.consensus.nextProposal();
        assertThat(node.send(Append.of(held("seat:A1")).withNeverSent(true), BRIEFLY)
                        .join())
                .isInstanceOfAny(Unknown.class, Refused.class);

        node.consensus.commit(rival.batch());
        node.consensus.hasMajority = false;
        assertThat(node.send(Append.of(held("seat:A1")).withNeverSent(true), BRIEFLY)
                        .join())
                .isInstanceOfAny(Unknown.class, Refused.class);

        node.consensus.hasMajority = true;
        assertThat(send(Append.of(held("seat:A1")).withNeverSent(true))).isInstanceOf(Declined.class);
    }

    @Test
    void aRuleBindsTheVeryNextAppendAndCountsAllEarlierHistory() throws InterruptedException {
        node.commit(Append.of(held("seat:A1")));
        node.consensus.commitsAtOnce = false;
        node.node.state().indexer().hold(true);
        var set = node.node.administration().changeRule(RuleChange.set(ONE_A_SEAT), caller());
        Proposal ofTheRule = node.consensus.nextProposal();

        var second = node.send(Append.of(held("seat:A1")));
        Proposal ofTheVerdict = node.consensus.nextProposal();
        node.consensus.commit(ofTheRule.batch());
        node.consensus.commit(ofTheVerdict.batch());

        assertThat(set.join()).isEqualTo(Position.of(1));
        assertThat(((Declined) second.join()).reason()).isEqualTo(new BrokenRule("one-a-seat", "seat:A1", 1, 1));
    }

    @Test
    void aNewLeaderKnowsTheLastLeadersRuleAndClosedKeyBeforeItsIndexDoes() {
        node.commit(Append.of(held("seat:A1")));
        node.read();
        node.node.state().indexer().hold(true);
        change(RuleChange.set(ONE_A_SEAT));
        abandon("order-1");
        node.consensus.stepDown();
        node.consensus.lead();

        assertThat(node.send(Append.of(held("seat:A1")), BRIEFLY).join()).isInstanceOf(Refused.class);
        var closed = node.send(Append.of(held("seat:B2")).withKey("order-1"));
        var taken = node.send(Append.of(held("seat:A1")));
        node.node.state().indexer().hold(false);

        assertThat(List.of(closed.join(), taken.join())).hasOnlyElementsOfType(Declined.class);
    }

    @Test
    void aDelayedCopyOfARuleChangeDoesNotUndoALaterOne() {
        RuleChange first = RuleChange.set(ONE_A_SEAT);
        change(first);
        change(RuleChange.remove(ONE_A_SEAT.name()));
        change(first);

        assertThat(rules()).isEmpty();
    }

    @Test
    void abandonClosesAKeyOrReportsWhatItCommitted() {
        Append sale = Append.of(held("seat:A1"));
        node.commit(sale);

        assertThat(abandon(sale.key())).isEqualTo(new Committed(Position.of(1), Position.of(1), true));
        var closed = new Declined(new Abandoned(), Position.of(1), false);
        assertThat(abandon("order-2")).isEqualTo(closed);
        assertThat(send(Append.of(held("seat:A2")).withKey("order-2"))).isEqualTo(closed.asDuplicate());
    }

    @Test
    void aFreshReadWaitsForAClosedKeyThoughItTakesNoPosition() {
        node.node.state().indexer().hold(true);
        abandon("order-1");

        var lookUp = node.store().lookUp("order-1", Consistency.FRESH, caller());
        assertThat(lookUp).failsWithin(BRIEFLY);
        node.node.state().indexer().hold(false);

        assertThat(lookUp.join().declined()).isNotNull();
    }

    @Test
    void aDeclinedMemberFailsThoseAfterItAlsoWhenTheGroupIsResent() {
        change(RuleChange.set(ONE_A_SEAT));
        var group = new Group(
                Condition.NONE,
                List.of(Append.of(held("seat:A1")), Append.of(held("seat:A1")), Append.of(held("seat:A2"))));

        List<AppendResult> answers = node.store().append(group, caller()).join();
        assertThat(answers.get(1)).isInstanceOf(Declined.class);
        assertThat(answers.get(2)).isEqualTo(new Conflict(new FailedMember(1)));

        node.commit(Append.of(released("seat:A1")));
        assertThat(node.store().append(group, caller()).join().subList(1, 3))
                .containsExactly(((Declined) answers.get(1)).asDuplicate(), new Conflict(new FailedMember(0)));
    }

    @Test
    void rulesAndClosedKeysAloneOutgrowMemoryAndSurviveARestartAndARebuild() {
        List<String> keys = IntStream.range(0, 3000).mapToObj(i -> "order-" + i).toList();
        change(RuleChange.set(ONE_A_SEAT));
        for (int from = 0; from < keys.size(); from += 20) {
            keys.subList(from, from + 20).stream()
                    .map(key -> node.store().append(Group.abandoning(key), caller()))
                    .toList()
                    .forEach(answer -> assertThat(answer.join().getFirst()).isInstanceOf(Declined.class));
        }
        Runnable allAreThere = () -> {
            assertThat(rules()).containsExactly(ONE_A_SEAT);
            for (String key : keys)
                assertThat(node.store()
                                .lookUp(key, Consistency.FRESH, caller())
                                .join()
                                .declined())
                        .as(key)
                        .isNotNull();
        };

        allAreThere.run();
        restart();
        assertThat(node.node.state().indexer().rebuilds()).isZero();
        allAreThere.run();
        node.node.state().indexer().rebuild("the test says so");
        ScriptedNode.await(() -> node.node.state().indexer().rebuilds() == 1
                && node.store().status().ready());
        allAreThere.run();
    }

    @Test
    void aCheckListsTheTagsThatHistoryBreaksAboveAndBelow() {
        for (int seat = 0; seat < 1500; seat += 5)
            node.commit(Append.of(IntStream.range(seat, seat + 5)
                    .mapToObj(i -> held("seat:" + i))
                    .toList()));
        node.commit(Append.of(held("seat:7"), released("seat:Z"), held("seats"), held("seats")));

        var page =
                node.node.administration().checkRule(ONE_A_SEAT, "", caller()).join();
        var violations = new ArrayList<>(page.violations());
        long checked = page.checked();
        while (!page.resumeAfter().isEmpty()) {
            page = node.node
                    .administration()
                    .checkRule(ONE_A_SEAT, page.resumeAfter(), caller())
                    .join();
            violations.addAll(page.violations());
            checked += page.checked();
        }

        assertThat(checked).isEqualTo(1501);
        assertThat(violations).containsExactly(new Violation("seat:7", 2), new Violation("seat:Z", -1));
        change(RuleChange.set(ONE_A_SEAT));
        assertThat(send(Append.of(released("seat:7")))).as("towards the range").isInstanceOf(Committed.class);
        assertThat(send(Append.of(released("seat:Z")))).as("further below zero").isInstanceOf(Declined.class);
    }

    @Test
    void anAppendPaysForTheBalancesThatRulesGiveIt() {
        Append wide = Append.of(
                IntStream.range(0, 2000).mapToObj(i -> held("seat:" + i)).toList());
        var share = new MemoryAccount(1 << 19, 0).newGroup(false).newShare();
        change(RuleChange.set(Rule.onPrefix("rule", "seat:", 9, "Held")));
        assertThat(node.store()
                        .append(Group.of(wide), caller().holding(share.open()))
                        .join())
                .hasOnlyElementsOfType(Refused.class);

        change(RuleChange.set(Rule.onPrefix("rule", "seat:2", 9, "Held")));
        assertThat(node.store()
                        .append(Group.of(wide), caller().holding(share.open()))
                        .join())
                .hasOnlyElementsOfType(Committed.class);
    }

    @Test
    void rulesAreRefusedBeyondWhatEveryNodeCanHoldButMayStillBeChanged() {
        String[] types = IntStream.range(0, Limits.RULE_TYPES)
                .mapToObj("%01024d"::formatted)
                .toArray(String[]::new);
        node.close();
        node = new ScriptedNode(folder, NodeSize.of(512 << 20, 2)).committingAtOnce();
        int fit = Limits.ALL_RULES_BYTES / (Limits.RULE_TYPES << 10) - 1;
        for (int rule = 0; rule < fit; rule++) change(RuleChange.set(Rule.onTag("r" + rule, "t", 1, types)));
        RuleChange oneMore = RuleChange.set(Rule.onTag("more", "t", 1, types));

        assertThatThrownBy(() -> change(oneMore)).hasMessageContaining("32 MiB");

        change(RuleChange.set(Rule.onTag("r0", "t", 2, types)));
        change(RuleChange.remove("r1"));
        change(oneMore);
    }

    private void restart() {
        node.close();
        node = new ScriptedNode(folder).committingAtOnce();
    }

    private AppendResult send(Append append) {
        return node.send(append).join();
    }

    private AppendResult abandon(String key) {
        return node.store().append(Group.abandoning(key), caller()).join().getFirst();
    }

    private void change(RuleChange change) {
        node.node.administration().changeRule(change, caller()).join();
    }

    private List<Rule> rules() {
        return node.store().rules("", Consistency.FRESH, caller()).join().rules();
    }

    private static Event held(String tag) {
        return Event.of("Held", tag);
    }

    private static Event released(String tag) {
        return Event.of("Released", tag);
    }
}
