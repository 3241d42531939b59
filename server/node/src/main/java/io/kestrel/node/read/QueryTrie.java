package io.kestrel.node.read;

import io.kestrel.index.encoding.Hashing;
import io.kestrel.log.batch.Batch;
import io.kestrel.model.Query;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the queries that an event matches, at a cost that does not depend on how many others there are. An item is a path
 * from the root: its tags, and then one of its types. An event follows every path that is made of its own names. Not
 * thread-safe.
 *
 * @param <T> whoever a query belongs to
 */
final class QueryTrie<T> {
    /** An event with many tags can lead down every path of an item with many, and a client can write both. */
    private static final int MOST_STEPS_AN_EVENT = 512;

    /** An event can match hundreds of items, and each match takes up to 16 bytes. */
    private static final int MOST_MATCHES = Math.clamp(Runtime.getRuntime().maxMemory() >> 10, 1 << 15, 1 << 20);

    /** Its identity is its parent and its name, so that one table holds the children of all. */
    static final class Vertex<T> {
        private @Nullable Vertex<T> parent;
        private boolean isType;
        private byte[] name = {};
        private int offset;
        private int length;
        private long hash;

        private int tagChildren;
        private int typeChildren;
        private Set<T> owners = Set.of();
        private long[] matches = NO_POSITIONS;
        private int matchCount;
        private boolean lostMatches;

        /** Those with an item that ends here. */
        Set<T> owners() {
            return owners;
        }

        int matchCount() {
            return matchCount;
        }

        /** Whether it has more matches than there was room to keep. */
        boolean lostMatches() {
            return lostMatches;
        }

        long[] matchesAfter(long position) {
            int at = Arrays.binarySearch(matches, 0, matchCount, position);
            return Arrays.copyOfRange(matches, at < 0 ? -at - 1 : at + 1, matchCount);
        }

        private Vertex<T> name(boolean type, byte[] bytes, int from, int count, long hashOfName) {
            isType = type;
            name = bytes;
            offset = from;
            length = count;
            hash = hashOfName;
            return this;
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(Object other) {
            return other instanceof Vertex<?> it
                    && parent == it.parent
                    && isType == it.isType
                    && Arrays.equals(name, offset, offset + length, it.name, it.offset, it.offset + it.length);
        }

        @Override
        public int hashCode() {
            return Long.hashCode(hash) + System.identityHashCode(parent);
        }
    }

    private static final long[] NO_POSITIONS = {};
    private static final int BUCKETS = 1 << 12;

    private final Vertex<T> root = new Vertex<>();
    private final Map<Vertex<T>, Vertex<T>> children = new HashMap<>();
    /** How many children there are for each {@link #bucketOf}. Most of an event's tags are in no query, and need no other look-up. */
    private final int[] childrenByBucket = new int[BUCKETS];

    private final List<Vertex<T>> matched = new ArrayList<>();
    private boolean gaveUp;

    /** Returns the vertices at which the item's paths end, for {@link #remove}. */
    List<Vertex<T>> add(Query.Item item, T owner) {
        Vertex<T> lastTag = root;
        for (String tag : item.tags()) lastTag = child(lastTag, false, tag);
        List<Vertex<T>> ends = new ArrayList<>();
        if (item.types().isEmpty()) ends.add(lastTag);
        for (String type : item.types()) ends.add(child(lastTag, true, type));
        for (Vertex<T> end : ends) {
            // Most have one owner, and a set for it would be larger than the vertex.
            if (end.owners.size() == 1) end.owners = new HashSet<>(end.owners);
            if (end.owners.isEmpty()) end.owners = Set.of(owner);
            else end.owners.add(owner);
        }
        return ends;
    }

    /** Does nothing the second time. */
    void remove(Vertex<T> end, T owner) {
        if (!end.owners.contains(owner)) return;
        if (end.owners.size() == 1) end.owners = Set.of();
        else end.owners.remove(owner);
        for (Vertex<T> at = end; isUnused(at) && at.parent instanceof Vertex<T> parent; at = parent) {
            children.remove(at);
            childrenByBucket[bucketOf(at.hash)]--;
            if (at.isType) parent.typeChildren--;
            else parent.tagChildren--;
        }
    }

    /** Forgets the last matches. Returns the vertices that these batches' events reach, which hold their positions. */
    List<Vertex<T>> match(List<Batch> batches) {
        for (Vertex<T> vertex : matched) {
            vertex.matchCount = 0;
            vertex.lostMatches = false;
            vertex.matches = NO_POSITIONS;
        }
        matched.clear();
        gaveUp = false;
        if (isUnused(root)) return matched;
        var walker = new Walker();
        for (Batch batch : batches) batch.scan(walker);
        walker.finishEvent();
        return matched;
    }

    /** Whether the last {@link #match} may have missed some matches of items with several tags. */
    boolean gaveUp() {
        return gaveUp;
    }

    private Vertex<T> child(Vertex<T> parent, boolean isType, String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        Vertex<T> child = new Vertex<T>().name(isType, bytes, 0, bytes.length, Hashing.of(bytes, 0, bytes.length));
        child.parent = parent;
        if (children.putIfAbsent(child, child) instanceof Vertex<T> known) return known;
        childrenByBucket[bucketOf(child.hash)]++;
        if (isType) parent.typeChildren++;
        else parent.tagChildren++;
        return child;
    }

    private static int bucketOf(long hashOfName) {
        return (int) hashOfName & (BUCKETS - 1);
    }

    private static boolean isUnused(Vertex<?> vertex) {
        return vertex.owners.isEmpty() && vertex.tagChildren == 0 && vertex.typeChildren == 0;
    }

    /** Gathers an event's names, as vertices to look up with, and then walks them. */
    private final class Walker implements Batch.Visitor {
        private final Vertex<T> type = new Vertex<>();
        private final List<Vertex<T>> tags = new ArrayList<>();
        private int tagCount;
        private long eventPosition;
        private int steps;
        private int matchesKept;

        @Override
        public void key(long firstPosition, long lastPosition, byte[] bytes, int offset, int length) {}

        @Override
        public void type(long position, byte[] bytes, int offset, int length) {
            finishEvent();
            eventPosition = position;
            type.name(true, bytes, offset, length, Hashing.of(bytes, offset, length));
        }

        @Override
        public void tag(long position, byte[] bytes, int offset, int length) {
            long hash = Hashing.of(bytes, offset, length);
            if (childrenByBucket[bucketOf(hash)] == 0) return;
            if (tagCount == tags.size()) tags.add(new Vertex<>());
            tags.get(tagCount++).name(false, bytes, offset, length, hash);
        }

        void finishEvent() {
            if (eventPosition > 0) reach(root);
            tagCount = 0;
            steps = 0;
        }

        private void reach(Vertex<T> vertex) {
            if (!vertex.owners.isEmpty()) record(vertex);
            if (vertex.typeChildren > 0) follow(vertex, type);
            if (vertex.tagChildren == 0) return;
            steps += tagCount;
            if (steps > MOST_STEPS_AN_EVENT && vertex.parent != null) gaveUp = true;
            else for (int i = 0; i < tagCount; i++) follow(vertex, tags.get(i));
        }

        private void follow(Vertex<T> from, Vertex<T> name) {
            name.parent = from;
            if (children.get(name) instanceof Vertex<T> child) reach(child);
        }

        private void record(Vertex<T> end) {
            if (end.lostMatches) return;
            if (end.matchCount == 0) matched.add(end);
            if (matchesKept == MOST_MATCHES) {
                // Its room goes to the others, so the busiest items are the likeliest to lose theirs.
                matchesKept -= end.matchCount;
                end.matchCount = 0;
                end.matches = NO_POSITIONS;
                end.lostMatches = true;
                return;
            }
            matchesKept++;
            if (end.matchCount == end.matches.length)
                end.matches = Arrays.copyOf(end.matches, Math.max(2, 2 * end.matchCount));
            end.matches[end.matchCount++] = eventPosition;
        }
    }
}
