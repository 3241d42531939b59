package io.kestrel.sequencer;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Int128;
import io.kestrel.model.Query;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A committed slice of the window, as the log for {@link Findings} that reach its start. It knows nothing before that. */
record SliceHistory(Slice slice) implements History {
    long start() {
        return slice.start();
    }

    @Override
    public long head() {
        return slice.last();
    }

    @Override
    public long closedKeys() {
        return slice.closedThrough();
    }

    @Override
    public long count(Query query, long after) {
        return slice.find(new HashedQuery(query), after).count();
    }

    @Override
    public long newest(Query query, long after) {
        Slice.Found found = slice.find(new HashedQuery(query), after);
        return found.count() == 0 ? 0 : found.newest();
    }

    @Override
    public long balance(String tag, List<String> taken, List<String> returned, long after) {
        return slice.balance(tag, taken, returned, after);
    }

    @Override
    public Int128 sum(String tag, List<String> types, long after) {
        return slice.sum(tag, types, after);
    }

    @Override
    public boolean mayHaveTag(FlatGroup group, int tag, long after) {
        return slice.mayHaveTag(group.hash(tag), after);
    }

    @Override
    public @Nullable AppendResult lookUp(FlatGroup group, int key) {
        return slice.lookUp(group, key);
    }

    @Override
    public @Nullable AppendResult lookUp(String key) {
        throw new UnsupportedOperationException("a slice finds a key by its bytes");
    }

    @Override
    public History through(long position) {
        throw new UnsupportedOperationException("a slice is taken in whole");
    }
}
