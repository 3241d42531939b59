package io.kestrel.node.state;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyRange;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.sequencer.History;
import org.jspecify.annotations.Nullable;

/** The index, as the sequencer's {@link History}. */
public record IndexHistory(IndexView view) implements History {
    @Override
    public long head() {
        return view.head();
    }

    @Override
    public long count(Query query, long after) {
        return view.count(query, after, view.head());
    }

    @Override
    public long newest(Query query, long after) {
        long[] found = view.find(query, after, view.head(), true, 1);
        return found.length == 0 ? 0 : found[0];
    }

    @Override
    public @Nullable Committed lookUp(String key) {
        return view.lookUp(key) instanceof KeyRange range
                ? new Committed(Position.of(range.first()), Position.of(range.last()), true)
                : null;
    }
}
