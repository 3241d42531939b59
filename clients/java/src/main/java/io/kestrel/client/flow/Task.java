package io.kestrel.client.flow;

import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call or a decision: something that may have to wait for a place, and is answered by its deadline. */
public abstract class Task {
    /** The client that a task was given to. */
    public interface Owner {
        void admit(Task task);
    }

    enum Place {
        NONE,
        WITHIN_THE_LIMIT,
        BESIDE_THE_LIMIT
    }

    /** A cluster that has let a call run out of time is not helped by getting it again at once. */
    protected static final Duration RETRY_AFTER_A_TIMEOUT = Duration.ofMillis(100);

    private static final int MOST_LIMIT_TAGS = 8;

    public final Owner owner;

    /** On the scale of {@link System#nanoTime()}. */
    public final long deadlineNanos;

    /** Set from when it is offered there until it ends. */
    @Nullable
    ConcurrencyLimit limit;

    /** Those in which it counts as in flight. */
    CrowdLines.Line @Nullable [] lines;

    /** Where its loop's {@link Deadlines} keep it, from its admission until it ends. */
    Deadlines.@Nullable Page page;

    int slot;

    Place place = Place.NONE;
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

    /** The tags of its limits, unless it keeps an order among other tasks. It may wait behind a crowd on one of them. */
    protected void addLimitTagsTo(List<String> tags) {}

    /** True of a decision that expects to be told no by its read. Asked only if it would have to wait. */
    protected boolean willProbablyOnlyRead() {
        return false;
    }

    /** Null unless the limit is on a single tag. With a second, as for a fan at a show, it is about a small part of the first. */
    public static @Nullable String tagOf(Limit limit) {
        List<Query.Item> items = limit.taken().items();
        return items.size() == 1 && items.get(0).tags().size() == 1
                ? items.get(0).tags().get(0)
                : null;
    }

    public static void addTag(Limit limit, List<String> tags) {
        String tag = tagOf(limit);
        if (tag != null && tags.size() < MOST_LIMIT_TAGS) tags.add(tag);
    }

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
        if (place != Place.NONE && limit != null) limit.onLeave.accept(this);
    }

    final void leaveItsPage() {
        if (page != null) page.remove(this);
    }

    /** It is over. Returns false if it was already, and so has been answered. */
    public final boolean end() {
        boolean first = !done;
        if (first) done = true;
        leaveItsPage();
        onEnd();
        ConcurrencyLimit offeredTo = limit;
        if (offeredTo == null) return first;
        limit = null;
        offeredTo.underWay--;
        offeredTo.onLeave.accept(this);
        return first;
    }
}
