package io.kestrel.node.importing;

import static io.kestrel.model.InvalidRequestException.tooLarge;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.RuleBatches;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rules at the end of the imported log. They must be there before the first leader is, since a follow-up may be due at once. */
public final class ImportedRules {
    private final Map<String, Rule> inForce;

    /** @param unindexed the log's last batch, if the index lacks it */
    public ImportedRules(List<Rule> indexed, @Nullable Batch unindexed) {
        inForce = RuleBatches.byName(indexed);
        if (unindexed != null) unindexed.forEachControlRecord(this::apply);
    }

    /** Passes over a record that changes no rule. */
    public void apply(ControlRecord record) {
        if (record instanceof ControlRecord.RuleRemoved(String name)) inForce.remove(name);
        if (record instanceof ControlRecord.RuleAdded(Rule rule)) {
            if (inForce.size() >= Limits.RULES && !has(rule.name()))
                throw tooLarge("ruleSet", "a cluster may have " + Limits.RULES + " rules");
            inForce.put(rule.name(), rule);
        }
    }

    boolean has(String name) {
        return inForce.containsKey(name);
    }

    public int size() {
        return inForce.size();
    }

    /** Returns the records that would put exactly these in force. There are none if they are already. */
    public List<ControlRecord> changesTo(List<Rule> rules) {
        return RuleBatches.changes(inForce.values(), rules);
    }
}
