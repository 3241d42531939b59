package io.kestrel.client.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing, with tags as the flows. A task is ranked behind every waiting one that shares a tag with it, and
 * otherwise comes next. So a crowd on one tag keeps its order of arrival, and nobody else waits behind it.
 */
final class FairQueue {
    record Waiting(Task task, long sinceNanos) {}

    /** The tasks of one rank. Ranks are linked in order, so adding and removing cost the same however many tasks wait. */
    private static final class Rank {
        final long number;
        final Queue<Waiting> tasks = new ArrayDeque<>(1);
        private @Nullable Rank next;

        Rank(long number) {
            this.number = number;
        }

        /** Its number does not tell: some tasks of the rank whose turn it is may still wait. */
        boolean isServed() {
            return tasks.isEmpty();
        }

        Rank next() {
            if (next == null) next = new Rank(number + 1);
            return next;
        }
    }

    private Map<String, Rank> lastRankOfTag = new HashMap<>();
    private Rank served = new Rank(0);
    private long lastRank;
    private int size;
    private int tagsKept;

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void add(Task task, long nowNanos) {
        List<String> tags = new ArrayList<>();
        task.addTagsTo(tags);
        Rank behind = served;
        for (String tag : tags) {
            Rank last = lastRankOfTag.getOrDefault(tag, served);
            if (last.number > behind.number) behind = last;
        }
        for (String tag : tags) lastRankOfTag.put(tag, behind.next());
        behind.next().tasks.add(new Waiting(task, nowNanos));
        lastRank = Math.max(lastRank, behind.number + 1);
        size++;
    }

    /** Whether most of those that wait are in one line. */
    boolean holdsMostlyACrowd() {
        long longestLine = lastRank - served.number;
        return longestLine > CrowdLines.FEW && 2 * longestLine >= size;
    }

    boolean sharesNoTagWith(Task task) {
        List<String> tags = new ArrayList<>();
        task.addTagsTo(tags);
        for (String tag : tags) {
            Rank last = lastRankOfTag.get(tag);
            if (last != null && !last.isServed()) return false;
        }
        return true;
    }

    /** The one that {@link #remove} would give. */
    Waiting element() {
        return (served.tasks.isEmpty() ? served.next() : served).tasks.element();
    }

    Waiting remove() {
        if (served.tasks.isEmpty()) served = served.next();
        size--;
        return served.tasks.remove();
    }

    void forgetServedTags() {
        // Each walk is paid for by as many new tags, however long the backlog lasts.
        if (lastRankOfTag.isEmpty() || (size > 0 && lastRankOfTag.size() < 2 * tagsKept)) return;
        if (size == 0) lastRankOfTag = new HashMap<>();
        else lastRankOfTag.values().removeIf(Rank::isServed);
        tagsKept = lastRankOfTag.size();
    }
}
