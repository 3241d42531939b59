package io.kestrel.log.batch;

import io.kestrel.model.Rule;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Changes of rule that are written while there is no leader. Every voter makes the same bytes of them. */
public final class RuleBatches {
    /** Few enough for a small batch, even of the largest rules. */
    private static final int RECORDS_PER_BATCH = 32;

    private RuleBatches() {}

    /** The records that put exactly the wanted rules in force. There are none if they are already. */
    public static List<ControlRecord> changes(Collection<Rule> inForce, Collection<Rule> wanted) {
        Map<String, Rule> before = byName(inForce);
        Map<String, Rule> after = byName(wanted);
        List<ControlRecord> changes = new ArrayList<>();
        for (String name : before.keySet()) {
            if (!after.containsKey(name)) changes.add(new ControlRecord.RuleRemoved(name));
        }
        for (Rule rule : after.values()) {
            if (!rule.equals(before.get(rule.name()))) changes.add(new ControlRecord.RuleAdded(rule));
        }
        return changes;
    }

    public static List<Batch> seal(ChainHead after, long term, List<ControlRecord> records) {
        List<Batch> batches = new ArrayList<>();
        for (int from = 0; from < records.size(); from += RECORDS_PER_BATCH) {
            ChainHead head = batches.isEmpty() ? after : batches.getLast().head();
            List<ControlRecord> some = records.subList(from, Math.min(records.size(), from + RECORDS_PER_BATCH));
            batches.add(Batch.seal(head, term, head.timestampMillis() + 1, List.of(), some));
        }
        return batches;
    }

    public static Map<String, Rule> byName(Collection<Rule> rules) {
        Map<String, Rule> byName = new TreeMap<>();
        rules.forEach(rule -> byName.put(rule.name(), rule));
        return byName;
    }
}
