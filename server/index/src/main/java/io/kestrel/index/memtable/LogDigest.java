package io.kestrel.index.memtable;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Rule;
import java.util.HashMap;
import java.util.Map;

/** The {@link ContentDigest} that an index of a log must have, computed without making one. */
public final class LogDigest {
    private final TypeCodes typeCodes = new TypeCodes();
    private final BatchDigest batchDigest = new BatchDigest(typeCodes);
    private final NameGroup names = new NameGroup();
    /** By name. The rules themselves would take as much memory again as those in force. */
    private final Map<String, Long> rules = new HashMap<>();

    private long sum;

    /** Takes the log's batches in order, from the first. */
    public void add(Batch batch) {
        addAndClear(BatchNames.spell(batch, names, this::addAndClear));
        sum += batchDigest.finish(batch);
        batch.forEachControlRecord(record -> {
            switch (record) {
                case ControlRecord.RuleAdded(Rule rule) -> rules.put(rule.name(), ContentDigest.ofRule(rule));
                case ControlRecord.RuleRemoved(String name) -> rules.remove(name);
                case ControlRecord.KeyClosed _ -> {}
            }
        });
    }

    public long value() {
        return sum + rules.values().stream().mapToLong(Long::longValue).sum();
    }

    private NameGroup addAndClear(NameGroup group) {
        group.assignCodes(typeCodes);
        batchDigest.add(group);
        group.clear();
        return group;
    }
}
