package io.kestrel.index.memtable;

import org.jspecify.annotations.Nullable;
import io.kestrel.model.RuleSet;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.log.batch.ChainHead;

/**
 * A memtable that takes no more events.
 *
 * @param checkpoint where the files end once they hold it
 * @param newRules the rules at its end, if they changed in it
 */
public record ImmutableMemtable(Memtable memtable, IndexCheckpoint checkpoint, @Nullable RuleSet newRules) {
    public ChainHead head() {
        return checkpoint.head();
    }
}
