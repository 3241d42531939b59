package io.kestrel.node.read;

import io.kestrel.index.IndexView;
import io.kestrel.index.OutOfTimeException;
import io.kestrel.index.TimeLimit;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.node.Heap;
import io.kestrel.node.Snapshot;
import io.kestrel.node.Subscription;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

record LogSnapshot(IndexView view, AppliedLog applied, FairPool pool, Failures failures) implements Snapshot {
    private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    @Override
    public Position head() {
        return Position.of(view.head());
    }

    @Override
    public Matches select(Selection selection) {
        return select(selection, Supplier::get);
    }

    @Override
    public Matches select(Selection selection, Subscription.PageGate gate) {
        try {
            return quicklyOrInStretches(selection, gate);
        } catch (RuntimeException failure) {
            throw failures.explain(failure);
        }
    }

    private Matches quicklyOrInStretches(Selection selection, Subscription.PageGate gate) {
        try {
            return gate.read(() -> TimeLimit.until(System.nanoTime() + QUICK_NANOS, () -> reader().select(selection)));
        } catch (OutOfTimeException _) {
            LongWalk walk = new LongWalk(view, selection, pool, gate::requireOpen);
            if (selection.mode() == Selection.Mode.COUNT) return Matches.counted(walk.count());
            long[] positions = walk.positions();
            return gate.read(() -> reader().page(positions, walk.hasMore()));
        }
    }

    private PageReader reader() {
        return new PageReader(view, applied, Heap.PAGE_BYTES);
    }
}
