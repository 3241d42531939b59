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
public record IndexHistory(IndexView view, long head) implements History {
    public IndexHistory(IndexView view) {
        this(view, view.head());
    }

    @Override
    public History through(long position) {
        return new IndexHistory(view, position);
    }

    @Override
    public long count(Query query, long after) {
        return view.count(query, after, head);
    }

    @Override
    public long newest(Query query, long after) {
        long[] found = view.find(query, after, head, true, 1);
        return found.length == 0 ? 0 : found[0];
    }

    @Override
    public long balance(String tag, List<String> taken, List<String> returned, long after) {
        if (head == view.head()) return view.balance(tag, taken, returned, after);
        return count(tag, taken, after) - count(tag, returned, after);
    }

    private long count(String tag, List<String> types, long after) {
        return types.isEmpty() ? 0 : count(new Query(List.of(new Query.Item(types, List.of(tag)))), after);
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
