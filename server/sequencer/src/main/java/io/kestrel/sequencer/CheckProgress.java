package io.kestrel.sequencer;

import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How far some {@link Findings} had come, for a resend to go on from. It is immutable, and holds none of the append's events. */
public final class CheckProgress {
    /** A state, its question and its slot. */
    private static final int COUNT_BYTES = 96;

    private static final int NAME_BYTES = 64;

    private final List<RunningCount.State> states;

    /** By member, for those whose balances are not all among the states. */
    private final Map<Integer, RuledTags.Progress> ruled;

    private final long bytes;

    private CheckProgress(List<RunningCount.State> states, Map<Integer, RuledTags.Progress> ruled, long bytes) {
        this.states = states;
        this.ruled = ruled;
        this.bytes = bytes;
    }

    static CheckProgress of(List<RunningCount> counts, Map<Integer, RuledTags.Progress> ruled) {
        long bytes = 0;
        for (RunningCount count : counts) bytes += COUNT_BYTES + count.questionBytes();
        for (RuledTags.Progress member : ruled.values()) bytes += member.bytes;
        return new CheckProgress(counts.stream().map(RunningCount::state).toList(), ruled, bytes);
    }

    RuledTags.@Nullable Progress ofRuledTags(int member) {
        return ruled.get(member);
    }

    boolean hasBalances(int clauses) {
        return states.size() > clauses || !ruled.isEmpty();
    }

    /** No event beyond this position has been counted. */
    public long reach() {
        long reach = 0;
        for (RunningCount.State state : states) reach = Math.max(reach, state.through());
        for (RuledTags.Progress member : ruled.values()) reach = Math.max(reach, member.reach());
        return reach;
    }

    /** Copies of one request may be under way together, and the slower must not undo the other's work. */
    public CheckProgress orFurther(CheckProgress other) {
        List<RunningCount.State> furthest = new ArrayList<>(states);
        for (int i = 0; i < Math.min(size(), other.size()); i++)
            furthest.set(i, states.get(i).orFurther(other.states.get(i)));
        return new CheckProgress(furthest, ruled, bytes);
    }

    /** About what it takes of the heap. */
    public long bytes() {
        return bytes;
    }

    int size() {
        return states.size();
    }

    /** A resend has the same counts in the same order. Any other request takes only what it happens to share. */
    void passTo(List<RunningCount> counts) {
        for (int i = 0; i < Math.min(counts.size(), states.size()); i++)
            counts.get(i).continueFrom(states.get(i));
    }

    static long bytesOf(Query query) {
        long bytes = 0;
        for (Query.Item item : query.items()) bytes += NAME_BYTES + bytesOf(item.tags()) + bytesOf(item.types());
        return bytes;
    }

    static long bytesOf(List<String> names) {
        long bytes = 0;
        for (String name : names) bytes += NAME_BYTES + 2L * name.length();
        return bytes;
    }
}
