package io.kestrel.node.read;

import io.kestrel.index.IndexView;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.node.Snapshot;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Failures;

record LogSnapshot(IndexView view, AppliedLog applied, Failures failures) implements Snapshot {
    /** A reader gets one page for each turn of a busy event loop, and must still outrun 80 MB of events a second. */
    private static final int PAGE_BYTES = 2 << 20;

    @Override
    public Position head() {
        return Position.of(view.head());
    }

    @Override
    public Matches select(Selection selection) {
        try {
            return new PageReader(view, applied, PAGE_BYTES).select(selection);
        } catch (RuntimeException failure) {
            throw failures.explain(failure);
        }
    }
}
