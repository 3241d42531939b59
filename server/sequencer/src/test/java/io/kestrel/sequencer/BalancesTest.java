package io.kestrel.sequencer;

import static io.kestrel.sequencer.Groups.findingsOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.Reason;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which balances an append changes, what they cost the index, and what becomes of them when the rules change. */
class BalancesTest {
    private static final Rule SEAT = Rule.onPrefix("seat", "seat:", 1, "Held").less("Released");
    private static final Rule PROMO = Rule.onTag("promo", "promo:X", 2, "Used").less("Refunded");
    private static final Query USED = Query.typeAndTags("Used", "promo:X");
    private static final Append USE = Append.of(Event.of("Used", "promo:X"));
    private static final int BLOCK = 40;

    private final PlainLog log = new PlainLog();
    private final RecordingIndex index = new RecordingIndex(log);

    @Test
    void aLargeBookingThatHoldsAnyOneSeatTwiceIsDeclined() {
        assertThat(judge(holdABlockAnd(), rules(SEAT))).isInstanceOf(Committed.class);
        for (int seat = 0; seat < BLOCK; seat++) {
            assertThat(reason(judge(holdABlockAnd(Event.of("Held", "seat:" + seat)), rules(SEAT))))
                    .isEqualTo(new BrokenRule("seat", "seat:" + seat, 0, 1));
        }
    }

    @Test
    void aLargeBookingMayTakeOverAnyOneSeatThatItAlsoReleases() {
        for (int seat = 0; seat < BLOCK; seat++) {
            log.truncateAfter(0);
            log.add(Append.of(Event.of("Held", "seat:" + seat)));

            assertThat(judge(holdABlockAnd(), rules(SEAT))).isInstanceOf(Declined.class);
            assertThat(judge(holdABlockAnd(Event.of("Released", "seat:" + seat)), rules(SEAT)))
                    .isInstanceOf(Committed.class);
        }
    }

    @Test
    void twoRulesAndALimitOnOneTagOfALargeBookingKeepTheirOwnBalances() {
        log.add(Append.of(Event.of("Held", "seat:30"), Event.of("Released", "seat:30")));
        RuleSet rules = rules(SEAT, Rule.onPrefix("never twice", "seat:", 1, "Held"));
        Append booking = holdABlockAnd().within(Limit.atMost(2, Query.typeAndTags("Held", "seat:30")));

        assertThat(reason(judge(booking, rules))).isEqualTo(new BrokenRule("never twice", "seat:30", 1, 1));
    }

    @Test
    void aLargeBookingHasOneBalanceForEachSeat() {
        assertThat(new Balances(
                                Groups.flat(holdABlockAnd(Event.of("Held", "seat:3"))),
                                0,
                                rules(SEAT),
                                false,
                                MemoryGrant.UNLIMITED)
                        .size())
                .isEqualTo(BLOCK);
    }

    @Test
    void aSwapNeedsNoCount() {
        log.add(Append.of(Event.of("Held", "seat:1")));

        judge(Append.of(Event.of("Released", "seat:1"), Event.of("Held", "seat:1")), rules(SEAT));

        assertThat(index.questions()).containsExactly("key");
    }

    @Test
    void aBalanceIsCountedOnceAndThenOnlyWhereTheLogHasGrown() {
        log.add(Append.of(Event.of("Used", "promo:X")));
        RuleSet rules = rules(PROMO);
        Findings findings = findingsOf(Group.of(USE)).advance(index, rules).advance(index, rules);
        assertThat(index.questions()).containsExactly("key", "balance of promo:X after 0");

        log.add(Append.of(Event.of("Used", "promo:X")));
        findings.advance(index, rules);

        assertThat(index.questions()).containsExactly("key", "balance of promo:X after 1");
        assertThat(reason(admit(findings, rules))).isEqualTo(new BrokenRule("promo", "promo:X", 2, 2));
    }

    @Test
    void aLoweredCapAppliesAtOnceToCountsThatWereMadeBeforeIt() {
        log.add(Append.of(Event.of("Used", "promo:X")));
        Append use = Append.of(Event.of("Held", "seat:1"), Event.of("Used", "promo:X"))
                .within(Limit.atMost(9, USED));
        Findings findings = findingsOf(Group.of(use)).advance(index, rules(SEAT, PROMO));

        RuleSet lowered = rules(SEAT, Rule.onTag("promo", "promo:X", 1, "Used").less("Refunded"));

        assertThat(reason(admit(findings, lowered))).isEqualTo(new BrokenRule("promo", "promo:X", 1, 1));
    }

    @Test
    void aRuleThatNowCoversAnotherTagIsCountedAfresh() {
        log.add(Append.of(Event.of("Used", "promo:Y"), Event.of("Used", "promo:Y")));
        Rule moved = Rule.onTag("promo", "promo:Y", 2, "Used").less("Refunded");

        assertCountedAfreshAndDeclined(Append.of(Event.of("Used", "promo:X", "promo:Y")), moved);
    }

    @Test
    void aRuleThatNowTakesAnotherTypeIsCountedAfresh() {
        log.add(Append.of(Event.of("Gifted", "promo:X"), Event.of("Gifted", "promo:X")));

        assertCountedAfreshAndDeclined(
                USE, Rule.onTag("promo", "promo:X", 2, "Used", "Gifted").less("Refunded"));
    }

    @Test
    void aRuleThatNoLongerGivesUnitsBackIsCountedAfresh() {
        log.add(Append.of(Event.of("Used", "promo:X"), Event.of("Refunded", "promo:X"), Event.of("Used", "promo:X")));

        assertCountedAfreshAndDeclined(USE, Rule.onTag("promo", "promo:X", 2, "Used"));
    }

    @Test
    void aLimitOnTypesOfOneTagIsOneLookUpAndAnyOtherIsCounted() {
        log.add(Append.of(Event.of("Used", "promo:X"), Event.of("Refunded", "promo:X"), Event.of("Used", "promo:X")));
        Limit once = Limit.atMost(1, USED);

        assertThat(reason(judge(USE.within(once), RuleSet.EMPTY))).isEqualTo(new BrokenLimit(0, "promo:X", 2, 1));
        assertThat(index.questions()).containsExactly("key", "balance of promo:X after 0");

        assertThat(reason(judge(USE.within(once.less(Query.typeAndTags("Refunded", "promo:X"))), RuleSet.EMPTY)))
                .isEqualTo(new BrokenLimit(0, "promo:X", 1, 1));
        assertThat(index.questions()).containsExactly("key", "balance of promo:X after 0");

        assertThat(reason(judge(USE.within(once.less(Query.ofTypes("Refunded"))), RuleSet.EMPTY)))
                .isEqualTo(new BrokenLimit(0, "promo:X", 1, 1));
        assertThat(index.questions()).containsExactly("key", "count after 0", "count after 0");
    }

    private void assertCountedAfreshAndDeclined(Append append, Rule changed) {
        Findings findings = findingsOf(Group.of(append)).advance(index, rules(PROMO));
        RuleSet rules = rules(changed);

        assertThat(sequencer(rules).canAdmit(findings)).isFalse();
        assertThat(reason(admit(findings.advance(index, rules), rules)))
                .isEqualTo(new BrokenRule("promo", changed.tag(), 2, 2));
    }

    private AppendResult judge(Append append, RuleSet rules) {
        return admit(findingsOf(Group.of(append)).advance(index, rules), rules);
    }

    private AppendResult admit(Findings findings, RuleSet rules) {
        return sequencer(rules).admit(findings).answers().getFirst();
    }

    private Sequencer sequencer(RuleSet rules) {
        return new Sequencer(index, rules, WindowSize.of(1024), new RuleActivity());
    }

    private static Append holdABlockAnd(Event... more) {
        List<Event> events = new ArrayList<>();
        for (int seat = 0; seat < BLOCK; seat++) events.add(Event.of("Held", "seat:" + seat));
        events.addAll(List.of(more));
        return Append.of(events);
    }

    private static RuleSet rules(Rule... rules) {
        RuleSet set = RuleSet.EMPTY;
        for (Rule rule : rules) set = set.with(rule);
        return set;
    }

    private static Reason reason(AppendResult answer) {
        return ((Declined) answer).reason();
    }
}
