package io.kestrel.node.importing;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rules at the end of the imported log. They must be there before the first leader is, since a follow-up may be due at once. */
final class ImportedRules {
    private Map<String, Rule> inForce;

    /** @param unindexed the log's last batch, if the index lacks it */
    ImportedRules(List<Rule> indexed, @Nullable Batch unindexed) {
        inForce = byName(indexed);
        if (unindexed == null) return;
        unindexed.forEachControlRecord(record -> {
            if (record instanceof ControlRecord.RuleAdded(Rule rule)) inForce.put(rule.name(), rule);
            if (record instanceof ControlRecord.RuleRemoved(String name)) inForce.remove(name);
        });
    }

    /** Returns the records that put exactly these in force. There are none if they are already. */
    List<ControlRecord> changeTo(List<Rule> rules) {
        Map<String, Rule> wanted = byName(rules);
        List<ControlRecord> changes = new ArrayList<>();
        for (String name : inForce.keySet()) {
            if (!wanted.containsKey(name)) changes.add(new ControlRecord.RuleRemoved(name));
        }
        for (Rule rule : wanted.values()) {
            if (!rule.equals(inForce.get(rule.name()))) changes.add(new ControlRecord.RuleAdded(rule));
        }
        inForce = wanted;
        return changes;
    }

    private static Map<String, Rule> byName(List<Rule> rules) {
        Map<String, Rule> byName = new TreeMap<>();
        rules.forEach(rule -> byName.put(rule.name(), rule));
        return byName;
    }
}
