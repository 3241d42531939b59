package io.kestrel.client.flow;

import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Query;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call or a decision: something that may have to wait for a place, and is answered by its deadline. */
public abstract class Task {
    /** On the scale of {@link System#nanoTime()}. */
    public final long deadlineNanos;

    @Nullable
    Deadlines deadlines;

    /** Set while it has a place there. */
    @Nullable
    ConcurrencyLimit limit;

    long queuedNanos;
    long startedAfterReview;
    long rank;
    long arrival;

    protected Task(long deadlineNanos) {
        this.deadlineNanos = deadlineNanos;
    }

    /** Whether its caller has an answer, which another thread may have given. */
    public abstract boolean isDone();

    public abstract void start();

    /** The tags that it is known to be about. Asked only if it has to wait. */
    protected void addTagsTo(List<String> tags) {}

    public static void addTags(Query query, List<String> tags) {
        for (Query.Item item : query.items()) tags.addAll(item.tags());
    }

    /**
     * Ends it with the best answer that is known.
     *
     * @param why null if its deadline has passed
     */
    public abstract void giveUp(@Nullable Refused why);

    /** Lets another task have its place. It goes on without one. */
    public final void releasePlace() {
        ConcurrencyLimit held = limit;
        limit = null;
        if (held != null) held.onReleased(this);
    }

    /** It is over. */
    public final void end() {
        if (deadlines != null) deadlines.tasks.remove(this);
        releasePlace();
    }
}
