package io.kestrel.sequencer;

import static io.kestrel.sequencer.Groups.findingsOf;
import static io.kestrel.sequencer.Groups.flat;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.sequencer.flat.NameHash;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every commit waits for the serial step, so no one append may hold it for long. Times are this thread's own. */
class CostlyClauseTest {
    @Test
    void longTagsAreNotGoneThroughAgainForEachItemAndSlice() {
        List<String> tags =
                IntStream.range(0, 16).mapToObj(i -> i + "x".repeat(1000)).toList();
        Window window = new Window(0, 0, new WindowSize(1, 0, 1), ~0);
        for (int slice = 0; slice < 40; slice++) {
            Append halves = Append.of(
                    Event.of("Seen", tags.subList(0, 8).toArray(String[]::new)),
                    Event.of("Seen", tags.subList(8, 16).toArray(String[]::new)));
            window.add(flat(halves), 0);
        }
        Query wide = new Query(Collections.nCopies(1000, new Query.Item(List.of(), tags)));

        long onePass = CpuTime.leastNanos(
                3,
                () -> wide.items().stream()
                        .flatMap(item -> item.tags().stream())
                        .mapToLong(NameHash::of)
                        .sum());

        assertThat(CpuTime.leastNanos(3, () -> window.exceeds(wide, 0, 0))).isLessThan(20 * onePass);
        assertThat(window.exceeds(wide, 0, 0)).isZero();
    }

    @Test
    void theBalancesOfAWideAppendAreNotDerivedThereAndOnlyItsOwnRulesSendItBack() {
        History log = new PlainLog().asOf(0);
        RuleSet rules = RuleSet.EMPTY.with(Rule.onPrefix("seats", "seat:", 1000, "Sold"));
        Append wide = Append.of(Collections.nCopies(500, Event.of("Sold", "seat:A1")));
        Findings findings = findingsOf(Group.of(wide)).advance(log, rules);
        var sequencer = new Sequencer(log, rules, WindowSize.of(1024), new RuleActivity());

        sequencer.changeRules(rules.with(Rule.onPrefix("fans", "fan:", 6, "Sold")));
        assertThat(sequencer.canAdmit(findings)).isTrue();

        sequencer.changeRules(rules.with(Rule.onPrefix("seats", "seat:", 499, "Sold")));
        assertThat(sequencer.canAdmit(findings)).isFalse();
        assertThat(sequencer.admit(findings.advance(log, sequencer.rules())).answers())
                .singleElement()
                .isInstanceOf(Declined.class);
    }
}
