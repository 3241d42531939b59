package io.kestrel.node.consumer;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The keys that may need a refill while the deferrals are only in the index. They spare a pass over all that are stuck. */
final class FreedKeys {
    private final SequencedSet<String> keys = new LinkedHashSet<>();
    private long heapBytes;
    /** An earlier leader's are unknown. */
    private boolean hasLostSome = true;

    void add(String key, long mostBytes) {
        if (keys.contains(key)) return;
        if (heapBytes >= mostBytes) {
            hasLostSome = true;
        } else {
            keys.add(key);
            heapBytes += OrderKeys.heapBytes(key);
        }
    }

    @Nullable
    String poll() {
        if (keys.isEmpty()) return null;
        String key = keys.removeFirst();
        heapBytes -= OrderKeys.heapBytes(key);
        return key;
    }

    boolean isEmpty() {
        return keys.isEmpty();
    }

    /** Whether only a pass can find them all. */
    boolean hasLostSome() {
        return hasLostSome;
    }

    /** Every deferred key is about to be looked at. */
    void clear() {
        keys.clear();
        heapBytes = 0;
        hasLostSome = false;
    }
}
