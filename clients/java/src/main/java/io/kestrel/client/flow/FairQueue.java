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
    record Waiting(Task task, long sinceNanos, long rank, long arrival) {}

    private final PriorityQueue<Waiting> tasks = new PriorityQueue<>(
            (a, b) -> a.rank != b.rank ? Long.compare(a.rank, b.rank) : Long.compare(a.arrival, b.arrival));
    private Map<String, Long> lastRankOfTag = new HashMap<>();
    private final List<String> tags = new ArrayList<>();
    private long servedRank;
    private long arrivals;
    private int tagsKept;

    int size() {
        return tasks.size();
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    void add(Task task, long nowNanos) {
        tags.clear();
        task.addTagsTo(tags);
        long behind = servedRank;
        for (String tag : tags) behind = Math.max(behind, lastRankOfTag.getOrDefault(tag, 0L));
        Long rank = behind + 1;
        for (String tag : tags) lastRankOfTag.put(tag, rank);
        tasks.add(new Waiting(task, nowNanos, rank, arrivals++));
    }

    Waiting remove() {
        Waiting next = tasks.remove();
        servedRank = next.rank;
        return next;
    }

    void forgetServedTags() {
        // Each walk is paid for by as many new tags, however long the backlog lasts.
        if (lastRankOfTag.isEmpty() || (!tasks.isEmpty() && lastRankOfTag.size() < 2 * tagsKept)) return;
        if (tasks.isEmpty()) lastRankOfTag = new HashMap<>();
        else lastRankOfTag.values().removeIf(rank -> rank <= servedRank);
        tagsKept = lastRankOfTag.size();
    }
}
