package io.kestrel.client.flow;

import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Query;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call or a decision: something that may have to wait for a place, and is answered by its deadline. */
public abstract class Task {
    /** The client that a task was given to. */
    public interface Owner {
        void admit(Task task);
    }

    public final Owner owner;

    /** On the scale of {@link System#nanoTime()}. */
    public final long deadlineNanos;

    /** Set from when it is offered there until it ends. */
    @Nullable
    ConcurrencyLimit limit;

    boolean hasPlace;
    int startedAfterReview;

    /** The {@link Backstop} may set it too, but only the loop gives its place back. */
    volatile boolean done;

    protected Task(Owner owner, long deadlineNanos) {
        this.owner = owner;
        this.deadlineNanos = deadlineNanos;
    }

    /** Whether its caller has an answer, which another thread may have given. */
    public final boolean isDone() {
        return done;
    }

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

    /** Answers from another thread, which cannot know what was sent. */
    protected abstract void answerInDoubt(Unknown why);

    /** On the loop, perhaps more than once. */
    protected void onEnd() {}

    /** Lets another task have its place. It goes on without one. */
    public final void releasePlace() {
        if (!hasPlace || limit == null) return;
        hasPlace = false;
        limit.onReleased(this);
    }

    /** It is over. Returns false if it was already, and so has been answered. */
    public final boolean end() {
        boolean first = !done;
        if (first) done = true;
        onEnd();
        ConcurrencyLimit offeredTo = limit;
        if (offeredTo == null) return first;
        limit = null;
        offeredTo.underWay--;
        if (hasPlace) offeredTo.onReleased(this);
        return first;
    }
}
