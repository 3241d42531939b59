package io.kestrel.client.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing, with tags as the flows. A task is ranked behind every waiting one that shares a tag with it, and
 * otherwise comes next. So a crowd on one tag keeps its order of arrival, and nobody else waits behind it.
 *
 * <p>Tags are known by their hashes alone, so that a backlog holds and reads no object for each. Two with one hash share a line.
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

    private static final int LEAST_SLOTS = 64;

    /** So that nobody can choose tags that fill one stretch of slots. */
    private static final int SEED = ThreadLocalRandom.current().nextInt();

    private static final int GOLDEN_RATIO = 0x9E3779B9;

    // The last rank of each tag, in an open-addressed table. A slot with no rank is free.
    private int[] hashes = new int[LEAST_SLOTS];
    private @Nullable Rank[] lastRanks = new Rank[LEAST_SLOTS];
    private int slotsUsed;

    private Rank served = new Rank(0);
    private long lastRank;
    private int size;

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
            Rank last = lastRanks[slotOf(tag.hashCode())];
            if (last != null && last.number > behind.number) behind = last;
        }
        if (2 * (slotsUsed + tags.size()) > hashes.length) keepWaitingTags(tags.size());
        for (String tag : tags) put(tag.hashCode(), behind.next());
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
            Rank last = lastRanks[slotOf(tag.hashCode())];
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

    /** Frees the room that a backlog took, once it has gone. */
    void forgetServedTags() {
        if (size == 0 && slotsUsed > 0) keepWaitingTags(0);
    }

    /** Each walk is paid for by as many new tags, however long the backlog lasts. */
    private void keepWaitingTags(int roomForMore) {
        int[] oldHashes = hashes;
        @Nullable Rank[] oldRanks = lastRanks;
        int wanted = roomForMore;
        for (Rank rank : oldRanks) {
            if (rank != null && !rank.isServed()) wanted++;
        }
        hashes = new int[Math.max(LEAST_SLOTS, 8 * Integer.highestOneBit(wanted))];
        lastRanks = new Rank[hashes.length];
        slotsUsed = 0;
        for (int i = 0; i < oldRanks.length; i++) {
            Rank rank = oldRanks[i];
            if (rank != null && !rank.isServed()) put(oldHashes[i], rank);
        }
    }

    private void put(int hash, Rank rank) {
        int slot = slotOf(hash);
        if (lastRanks[slot] == null) slotsUsed++;
        hashes[slot] = hash;
        lastRanks[slot] = rank;
    }

    /** The slot that has this hash, or else the free one that it would take. */
    private int slotOf(int hash) {
        int mask = hashes.length - 1;
        int mixed = (hash ^ SEED) * GOLDEN_RATIO;
        int slot = ((mixed ^ (mixed >>> 15)) * GOLDEN_RATIO) >>> Integer.numberOfLeadingZeros(mask);
        while (lastRanks[slot] != null && hashes[slot] != hash) slot = (slot + 1) & mask;
        return slot;
    }
}
