package io.kestrel.node.followup;

import io.kestrel.model.Int128;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleViolations.AtRisk;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the events of one append would do to the balances that a rule keeps.
 *
 * @param byTag without the tags that they leave as they were
 * @param tagWithoutAmount the first for which the rule needs an amount, and an event has none
 */
public record RuledChanges(
        Map<String, Int128> byTag, @Nullable String tagWithoutAmount) {
    public static RuledChanges of(Rule rule, FlatGroup append) {
        Map<String, Int128> byTag = new LinkedHashMap<>();
        for (int event = append.firstEvent(0); event < append.endOfEvents(0); event = append.next(event)) {
            int sign = rule.change(append.text(append.type(event, 0)));
            for (int number = 0; sign != 0 && number < append.tags(event); number++) {
                int place = append.tag(event, number);
                String tag = append.text(place);
                if (!rule.covers(tag)) continue;
                long amount = rule.sum() ? append.amount(place) : 1;
                if (amount == FlatGroup.NO_AMOUNT) return new RuledChanges(Map.of(), tag);
                byTag.merge(tag, Int128.of(sign * amount), Int128::plus);
            }
        }
        byTag.values().removeIf(change -> change.signum() == 0);
        return new RuledChanges(byTag, null);
    }

    /** For the follow-up of this position. Null if it has every amount. */
    public @Nullable AtRisk lackOfAmount(long position) {
        return tagWithoutAmount == null
                ? null
                : new AtRisk(Position.of(position), "it has no amount for " + tagWithoutAmount);
    }
}
