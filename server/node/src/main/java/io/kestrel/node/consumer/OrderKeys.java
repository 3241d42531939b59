package io.kestrel.node.consumer;

import static io.kestrel.model.Invariants.check;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Who waits for whom on one consumer's order keys.
 *
 * <p>A key may be <i>deferred</i> from a position: its messages from there to the frontier are not in memory, and none of them is
 * settled. The index finds them again once the key's line is empty. So a stuck key costs one number, however many messages follow it.
 * All keys of a deferred message are deferred, from its position or an earlier one.
 */
final class OrderKeys {
    /** The entries in two maps, a string and a short queue. */
    private static final int KEY_BYTES = 200;

    private final Map<String, ArrayDeque<OpenMessage>> lines = new HashMap<>();
    private Map<String, Long> deferredFrom = new HashMap<>();
    /** How many keys are deferred from each position. */
    private final TreeMap<Long, Integer> deferrals = new TreeMap<>();
    /** Deferred keys with an empty line. One that is missing here waits for another key of its first deferred message. */
    private LinkedHashSet<String> toRefill = new LinkedHashSet<>();

    private final Set<String> changed = new LinkedHashSet<>();
    private long changedBytes;
    private long deferredBytes;

    static long heapBytes(String key) {
        return KEY_BYTES + 2L * key.length();
    }

    void join(OpenMessage message) {
        for (String key : message.outline.orderKeys()) {
            ArrayDeque<OpenMessage> line = lines.computeIfAbsent(key, _ -> new ArrayDeque<>(1));
            if (!line.isEmpty()) message.keysAwaited++;
            line.add(message);
        }
    }

    /** @param onFirst hears of each message that this makes the first on all of its keys */
    void leave(OpenMessage message, Consumer<OpenMessage> onFirst) {
        for (String key : message.outline.orderKeys()) {
            ArrayDeque<OpenMessage> line = Objects.requireNonNull(lines.get(key));
            check(line.remove().equals(message), "a message was settled out of its turn");
            if (line.peek() instanceof OpenMessage next) {
                if (--next.keysAwaited == 0) onFirst.accept(next);
            } else {
                lines.remove(key);
                if (isDeferred(key)) toRefill.add(key);
            }
        }
    }

    /** Takes a waiting message out of its lines. Returns false, and does nothing, if another stands behind it. */
    boolean withdraw(OpenMessage message) {
        for (String key : message.outline.orderKeys()) {
            if (!Objects.requireNonNull(lines.get(key)).getLast().equals(message)) return false;
        }
        for (String key : message.outline.orderKeys()) {
            ArrayDeque<OpenMessage> line = Objects.requireNonNull(lines.get(key));
            line.removeLast();
            if (line.isEmpty()) lines.remove(key);
        }
        return true;
    }

    int lineLength(String key) {
        return lines.get(key) instanceof ArrayDeque<OpenMessage> line ? line.size() : 0;
    }

    boolean isDeferred(String key) {
        return deferredFrom.containsKey(key);
    }

    /** Zero if it is not deferred. */
    long deferredFrom(String key) {
        return deferredFrom.getOrDefault(key, 0L);
    }

    /** @param position zero to end the deferral */
    void deferFrom(String key, long position) {
        if (deferredFrom(key) == position) return;
        set(key, position);
        if (changed.add(key)) changedBytes += StateChanges.ROW_BYTES + 3L * key.length();
    }

    /** Takes a deferral as the log has it. */
    void restore(String key, long position) {
        set(key, position);
    }

    void refillIfFree(String key) {
        wantRefill(key, isDeferred(key) && lineLength(key) == 0);
    }

    /**
     * Leaves them to the log, which must have them all.
     *
     * @param onWanted hears of each key that wanted a refill
     */
    void evictDeferrals(Consumer<String> onWanted) {
        check(changed.isEmpty(), "a deferral would be forgotten before it is recorded");
        toRefill.forEach(onWanted);
        deferredFrom = new HashMap<>();
        toRefill = new LinkedHashSet<>();
        deferrals.clear();
        deferredBytes = 0;
    }

    private void set(String key, long position) {
        Long before = position == 0 ? deferredFrom.remove(key) : deferredFrom.put(key, position);
        if (before != null) {
            deferrals.computeIfPresent(before, (_, keys) -> keys == 1 ? null : keys - 1);
            deferredBytes -= heapBytes(key);
        }
        if (position != 0) {
            deferrals.merge(position, 1, Integer::sum);
            deferredBytes += heapBytes(key);
        }
    }

    /** {@link Long#MAX_VALUE} if no key is deferred. */
    long firstDeferred() {
        return deferrals.isEmpty() ? Long.MAX_VALUE : deferrals.firstKey();
    }

    int deferredCount() {
        return deferredFrom.size();
    }

    long deferredBytes() {
        return deferredBytes;
    }

    void wantRefill(String key, boolean wanted) {
        if (wanted) toRefill.add(key);
        else toRefill.remove(key);
    }

    @Nullable
    String nextToRefill() {
        return toRefill.isEmpty() ? null : toRefill.getFirst();
    }

    boolean wantsRefill(String key) {
        return toRefill.contains(key);
    }

    long unrecordedBytes() {
        return changedBytes;
    }

    void takeChanges(StateChanges sink) {
        changed.forEach(key -> sink.deferred(key, deferredFrom(key)));
        changed.clear();
        changedBytes = 0;
    }
}
