package io.kestrel.sequencer;

import static io.kestrel.sequencer.Groups.findingsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Abandoned;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the committed log alone settles, and how little it is asked. */
class FindingsTest {
    private static final RuleSet RULES = RuleSet.EMPTY.with(Rule.onPrefix("seat", "seat:", 1, "Sold"));
    private static final Committed FIRST_AGAIN = new Committed(Position.of(1), Position.of(1), true);

    private final PlainLog log = new PlainLog();
    private final RecordingIndex index = new RecordingIndex(log);

    @Test
    void theIndexIsAskedOnlyAboutWhatIsNew() {
        log.add(buy("seat:1"));
        Clause fewSold = new Clause(Query.ofTypes("Sold"), Position.START, 5);
        Findings findings = findingsOf(Group.of(buy("seat:9").onlyIf(fewSold)));

        findings.advance(index).advance(index);
        assertThat(index.questions()).containsExactly("key", "newest after 0", "count after 0");

        log.add(buy("seat:2"));
        findings.advance(index);
        assertThat(index.questions()).containsExactly("key", "newest after 1", "count after 1");

        log.close("another", abandoned());
        findings.advance(index);
        assertThat(index.questions()).containsExactly("key");
    }

    @Test
    void aKeyThatWasClosedWhileNoEventCameIsFound() {
        log.add(buy("seat:1"));
        Append late = buy("seat:2");
        Findings findings = findingsOf(Group.of(late)).advance(index);

        log.close(late.key(), abandoned());

        assertThat(answersTo(findings.advance(index)))
                .containsExactly(abandoned().asDuplicate());
    }

    @Test
    void aRepeatCostsOneLookUp() {
        Append sale = buy("seat:1");
        log.add(sale);
        Findings findings = findingsOf(Group.of(sale)).advance(index, RULES);
        log.add(buy("seat:2"));
        findings.advance(index, RULES);

        assertThat(index.questions()).containsExactly("key");
        assertThat(answersTo(findings)).containsExactly(FIRST_AGAIN);
        assertThat(leader().admit(findings)).isEqualTo(new Verdict(List.of(FIRST_AGAIN), 0, false, 0));
    }

    @Test
    void aRepeatIsAnsweredThoughItsClauseStartsBeyondTheIndex() {
        Append sale = buy("seat:1");
        log.add(sale);
        Append resent =
                Append.of(sale.events()).withKey(sale.key()).onlyIf(Clause.noneAfter(Query.ALL, Position.of(7)));

        assertThat(answersTo(find(Group.of(resent)))).containsExactly(FIRST_AGAIN);
    }

    @Test
    void aBuyerOfASoldSeatIsDoomedAndNoBalanceIsCounted() {
        log.add(buy("seat:1"));

        Findings findings = findingsOf(Group.of(buy("seat:1"))).advance(index, RULES);

        assertThat(findings.isDoomed()).isTrue();
        assertThat(index.questions()).containsExactly("key", "newest after 0");
        assertThat(leader().admit(findings))
                .as("it need wait for nothing in flight")
                .isEqualTo(new Verdict(List.of(new Conflict(new BrokenClause(0, Position.of(1)))), 0, false, 0));
    }

    @Test
    void aGroupIsDoomedByItsSharedConditionButNotByALaterMember() {
        log.add(buy("seat:1"));

        assertThat(find(new Group(Condition.of(unsold("seat:1")), List.of(buy("seat:2"))))
                        .isDoomed())
                .isTrue();
        assertThat(find(new Group(Condition.NONE, List.of(buy("seat:2"), buy("seat:1"))))
                        .isDoomed())
                .isFalse();
    }

    @Test
    void aDoomedAppendWhoseKeyThenCommitsIsARepeatInstead() {
        log.add(buy("seat:1"));
        Findings findings = find(Group.of(buy("seat:1").withKey("order")));

        log.add(buy("seat:2").withKey("order"));
        findings.advance(index);

        assertThat(findings.isRepeat()).isTrue();
        assertThat(findings.isDoomed()).isFalse();
    }

    @Test
    void aFrontLeavesAKeyThatIsUsedUpToTheLeader() {
        Append sale = buy("seat:1");
        log.add(sale);

        Findings findings = find(new Group(Condition.NONE, List.of(buy("seat:2"), sale)));

        assertThat(findings.areComplete()).isFalse();
        assertThat(findings.hadKeyUsedBy(1)).isTrue();
        assertThat(findings.hadKeyUsedBy(0)).isFalse();
    }

    @Test
    void anExactDigestTellsWhichEventBreaksAClause() {
        log.add(buy("seat:0"));
        log.add(buy("seat:1"));
        Group sale = Group.of(buy("seat:1"));
        Findings right = find(sale);
        Findings wrong = Groups.findingsOf(sale);
        ByteBuffer counts = ByteBuffer.wrap(right.countsToBytes()).putLong(Long.BYTES, 1);

        assertThat(wrong.tryToAdopt(counts, 2, 0, RULES)).isTrue();
        assertThat(wrong.exactDigest().compareWith(right.exactDigest())).isEqualTo(FindingsDigest.Match.DIFFERENT);
    }

    @Test
    void countsOfAnotherShapeAreNotAdopted() {
        Group sale = Group.of(buy("seat:1"));
        int bytes = Groups.findingsOf(sale).advance(index, RULES).countsToBytes().length;

        for (int length : new int[] {0, bytes - 1, bytes + 2 * Long.BYTES})
            assertThat(Groups.findingsOf(sale).tryToAdopt(ByteBuffer.allocate(length), 0, 0, RULES))
                    .isFalse();
    }

    @Test
    void aFrontsFindingsAreAdvancedByAskingOnlyAboutWhatIsNewer() {
        log.add(buy("seat:1"));
        Findings adopted = Groups.throughAFront(Group.of(buy("seat:9")), log.asOf(1), RULES);
        log.add(buy("seat:2"));

        adopted.advance(index, RULES);

        assertThat(index.questions()).containsExactly("key", "newest after 1", "balance of seat:9 after 1");
    }

    @Test
    void countsThatWereMadeUnderOtherRulesDiffer() {
        Group sale = Group.of(buy("seat:1"));
        byte[] withRules = findingsOf(sale).advance(index, RULES).countsToBytes();
        byte[] without = findingsOf(sale).advance(index, RuleSet.EMPTY).countsToBytes();

        assertThat(withRules).isNotEqualTo(without);
    }

    @Test
    void aLeaderWhoseTipTheIndexHasPassedJudgesNothing() {
        Sequencer overtaken = leader();
        log.add(buy("seat:1"));
        Findings findings = findingsOf(Group.of(buy("seat:2"))).advance(index, RULES);

        assertThatThrownBy(() -> overtaken.admit(findings)).hasMessageContaining("beyond the tip");
    }

    @Test
    void aRepeatOfAnAppendInFlightWaitsForThatOneAlone() {
        Sequencer leader = leader();
        Group sale = Group.of(buy("seat:1"));
        leader.admit(find(sale));
        leader.admit(find(Group.of(buy("seat:2"))));

        assertThat(leader.admit(find(sale))).isEqualTo(new Verdict(List.of(FIRST_AGAIN), 0, false, 1));
    }

    private Findings find(Group group) {
        return findingsOf(group).advance(index);
    }

    private List<AppendResult> answersTo(Findings findings) {
        return leader().admit(findings).answers();
    }

    private Sequencer leader() {
        return new Sequencer(index, RULES, WindowSize.of(1024), new RuleActivity());
    }

    private static Append buy(String seat) {
        return Append.of(Event.of("Sold", seat)).onlyIf(unsold(seat));
    }

    private static Clause unsold(String seat) {
        return Clause.noneEver(Query.tagged(seat));
    }

    private static Declined abandoned() {
        return new Declined(new Abandoned(), Position.of(1), false);
    }
}
