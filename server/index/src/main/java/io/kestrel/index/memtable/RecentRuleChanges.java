package io.kestrel.index.memtable;

import io.kestrel.log.batch.ChainHead;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * What the latest batches that changed rules added to the index's digest. A batch alone does not say that, since it does not
 * hold the rule that it replaces. Thread-safe.
 */
final class RecentRuleChanges {
    private static final int MOST = 256;

    private final SequencedMap<ChainHead, Long> byBatchEnd = new LinkedHashMap<>();

    synchronized void add(ChainHead batchEnd, long digestChange) {
        byBatchEnd.put(batchEnd, digestChange);
        if (byBatchEnd.size() > MOST) byBatchEnd.pollFirstEntry();
    }

    synchronized OptionalLong of(ChainHead batchEnd) {
        return byBatchEnd.get(batchEnd) instanceof Long change ? OptionalLong.of(change) : OptionalLong.empty();
    }
}
