package io.kestrel.index.memtable;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.log.batch.Batch;
import io.kestrel.model.RuleSet;

/** The {@link ContentDigest} that an index of a log must have, computed without making one. */
public final class LogDigest {
    private final BatchNames names = new BatchNames(new TypeCodes(), true);

    private RuleSet rules = RuleSet.EMPTY;
    private long sum;

    /** Takes the log's batches in order, from the first. */
    public void add(Batch batch) {
        sum += names.digestOf(batch);
        batch.forEachControlRecord(record -> rules = record.applyTo(rules));
    }

    public long value() {
        return sum + ContentDigest.ofRules(rules);
    }
}
