package io.kestrel.index.memtable;

import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.RuleSet;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A memtable that takes no more events.
 *
 * @param checkpoint where the files end once they hold it
 * @param newRules the rules at its end, if they changed in it
 * @param digest of the log through its last whole batch
 */
public record ImmutableMemtable(
        Memtable memtable,
        IndexCheckpoint checkpoint,
        @Nullable RuleSet newRules,
        OptionalLong digest) {
    public ChainHead head() {
        return checkpoint.head();
    }

    /** Its last position, which lies beyond {@link #head()} if it ends within a batch. */
    public long through() {
        return checkpoint.through();
    }
}
