package io.kestrel.node.state;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.api.KeyState;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.sequencer.History;
import java.util.List;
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
    public long balance(String tag, List<String> taken, List<String> returned, long after) {
        return view.balance(tag, taken, returned, after);
    }

    @Override
    public long closedKeys() {
        return view.end().closedKeys();
    }

    @Override
    public @Nullable AppendResult lookUp(String key) {
        return switch (view.lookUp(key)) {
            case null -> null;
            case KeyRange(long first, long last) -> new Committed(Position.of(first), Position.of(last), true);
            case KeyState.Closed closed -> closed.answer().asDuplicate();
        };
    }
}
