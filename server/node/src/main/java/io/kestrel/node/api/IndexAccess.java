package io.kestrel.node.api;

import io.kestrel.index.api.IndexView;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What an event loop needs in order to answer reads from the index by itself. Nothing here blocks. */
public interface IndexAccess {
    /** How far a fresh read must reach. */
    interface Goal {
        boolean isReachedBy(IndexView view);
    }

    /** The newest view, which reads no file. Null while this node may not answer reads. */
    @Nullable
    IndexView view();

    /** For a fresh read that has begun by now. Callers share the future, so none may complete it. */
    CompletableFuture<? extends Goal> freshGoal();

    /** Runs {@code signal} once, when the next view is published. That is on the indexer's thread. */
    void onNextView(Runnable signal);

    /** Counts a read for the metrics. */
    void answered(long arrivalNanos);
}
