package io.kestrel.sequencer;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Query;
import io.kestrel.sequencer.flat.FlatGroup;
import org.jspecify.annotations.Nullable;

/** The committed log as of one head, as far as judging an append goes. */
public interface History extends EventCounts {
    /** The summaries of tags cannot answer this question, so it has to be asked as a query. */
    long UNSUMMARIZED = Long.MIN_VALUE;

    long head();

    /** How many keys the log has closed. Closing one takes no position, so the head alone does not say how far this reaches. */
    long closedKeys();

    /** The same events, as far as an earlier position. It is asked about no keys. */
    History through(long position);

    /** The position of the newest match, or 0 if there is none. */
    long newest(Query query, long after);

    /** Committed or Declined, marked as a duplicate, if the key has been used up. */
    @Nullable
    AppendResult lookUp(String key);

    default @Nullable AppendResult lookUp(FlatGroup group, int key) {
        return lookUp(group.text(key));
    }

    /** The same as {@link #newest}, or {@link #UNSUMMARIZED}. It makes no objects. */
    default long newestBySummaries(FlatGroup group, int query, long after) {
        return UNSUMMARIZED;
    }

    /** The limit's balance over the whole log, or {@link #UNSUMMARIZED}. It makes no objects. */
    default long balanceBySummary(FlatGroup group, int limit) {
        return UNSUMMARIZED;
    }

    /** False only if no event after {@code after} has this tag. */
    default boolean mayHaveTag(FlatGroup group, int tag, long after) {
        return newest(Query.tagged(group.text(tag)), after) != 0;
    }

    /** Counts work that asks it nothing, in steps of a walk. Like a question, it may pause that work, or throw to end it. */
    default void spend(int steps) {}
}
