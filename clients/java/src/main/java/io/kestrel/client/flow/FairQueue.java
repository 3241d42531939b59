package io.kestrel.client.flow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Start-time fair queueing, with tags as the flows. A task is ranked behind every waiting one that shares a tag with it, and
 * otherwise comes next. So a crowd on one tag keeps its order of arrival, and nobody else waits behind it.
 */
final class FairQueue {
    private final PriorityQueue<Task> tasks = new PriorityQueue<>(
            (a, b) -> a.rank != b.rank ? Long.compare(a.rank, b.rank) : Long.compare(a.arrival, b.arrival));
    private final Map<String, Long> lastRankOfTag = new HashMap<>();
    private final List<String> tags = new ArrayList<>();
    private long servedRank;
    private long arrivals;

    int size() {
        return tasks.size();
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    void add(Task task) {
        tags.clear();
        task.addTagsTo(tags);
        long behind = servedRank;
        for (String tag : tags) behind = Math.max(behind, lastRankOfTag.getOrDefault(tag, 0L));
        Long rank = behind + 1;
        for (String tag : tags) lastRankOfTag.put(tag, rank);
        task.rank = rank;
        task.arrival = arrivals++;
        tasks.add(task);
    }

    Task remove() {
        Task next = tasks.remove();
        servedRank = next.rank;
        return next;
    }

    void forgetServedTags() {
        lastRankOfTag.values().removeIf(rank -> rank <= servedRank);
    }
}
