package io.kestrel.sequencer;

import static io.kestrel.sequencer.Groups.findingsOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.sequencer.RuleActivity.HotTag;
import io.kestrel.sequencer.RuleActivity.OfRule;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an operator is told about the rules. "Aa" and "BB" have one hash code, so tags that end in them share a slot. */
class RuleActivityTest {
    private static final RuleSet RULES = RuleSet.EMPTY
            .with(Rule.onPrefix("fan", "fan:", 6, "Bought").less("Returned"))
            .with(Rule.onPrefix("seat", "seat:", 1, "Bought"));

    private final RuleActivity activity = new RuleActivity();
    private final Sequencer sequencer = new Sequencer(new PlainLog().asOf(0), RULES, WindowSize.of(1024), activity);

    @Test
    void theRuleThatDeclinesMostComesFirstWithTheBalancesThatItsVerdictsLeft() {
        append(2, "Bought", "fan:ada");
        append(4, "Bought", "seat:1");

        assertThat(report(9, 9))
                .containsExactly(
                        new OfRule("seat", 3, List.of(new HotTag("seat:1", 1, 1))),
                        new OfRule("fan", 0, List.of(new HotTag("fan:ada", 2, 6))));
        assertThat(report(1, 9)).extracting(OfRule::name).containsExactly("seat");
    }

    @Test
    void theBusiestTagsAreChosenAndShownFullestFirst() {
        append(1, "Bought", "fan:a");
        append(3, "Bought", "fan:b");
        append(3, "Returned", "fan:b");
        append(2, "Bought", "fan:c");
        append(4, "Bought", "fan:d");
        append(1, "Bought", "fan:e");

        assertThat(hotTags(3)).containsExactly("fan:d", "fan:c", "fan:b");
    }

    @Test
    void aTagGivesUpItsSlotOnlyToOneThatIsJudgedAsOften() {
        append(3, "Bought", "fan:Aa");

        append(2, "Bought", "fan:BB");
        assertThat(hotTags(9)).containsExactly("fan:Aa");

        append(1, "Bought", "fan:BB");
        assertThat(hotTags(9)).containsExactly("fan:BB");
    }

    @Test
    void aChangedRuleShowsItsTagsAgainFromItsFirstVerdict() {
        append(3, "Bought", "fan:ada");

        sequencer.changeRules(RULES.with(Rule.onPrefix("fan", "fan:", 8, "Bought")));
        assertThat(report(9, 9)).isEmpty();

        append(1, "Bought", "fan:ada");
        assertThat(report(9, 9)).containsExactly(new OfRule("fan", 0, List.of(new HotTag("fan:ada", 4, 8))));
    }

    @Test
    void aDeletedRuleIsForgotten() {
        append(2, "Bought", "seat:1");

        sequencer.changeRules(RULES.without("seat"));

        assertThat(report(9, 9)).isEmpty();
    }

    private void append(int times, String type, String tag) {
        for (int i = 0; i < times; i++) sequencer.admit(findingsOf(Group.of(Append.of(Event.of(type, tag)))));
    }

    private List<OfRule> report(int mostRules, int mostTags) {
        return activity.report(sequencer.rules(), mostRules, mostTags);
    }

    private List<String> hotTags(int most) {
        return report(1, most).getFirst().hotTags().stream().map(HotTag::tag).toList();
    }
}
