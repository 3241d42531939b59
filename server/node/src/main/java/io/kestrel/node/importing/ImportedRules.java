package io.kestrel.node.importing;

import static io.kestrel.model.InvalidRequestException.tooLarge;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rules at the end of the imported log. They must be there before the first leader is, since a follow-up may be due at once. */
public final class ImportedRules {
    private final Map<String, Rule> inForce;

    /** @param unindexed the log's last batch, if the index lacks it */
    public ImportedRules(List<Rule> indexed, @Nullable Batch unindexed) {
        inForce = byName(indexed);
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
        Map<String, Rule> wanted = byName(rules);
        List<ControlRecord> changes = new ArrayList<>();
        for (String name : inForce.keySet()) {
            if (!wanted.containsKey(name)) changes.add(new ControlRecord.RuleRemoved(name));
        }
        for (Rule rule : wanted.values()) {
            if (!rule.equals(inForce.get(rule.name()))) changes.add(new ControlRecord.RuleAdded(rule));
        }
        return changes;
    }

    private static Map<String, Rule> byName(List<Rule> rules) {
        Map<String, Rule> byName = new TreeMap<>();
        rules.forEach(rule -> byName.put(rule.name(), rule));
        return byName;
    }
}
