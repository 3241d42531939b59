package io.kestrel.node.importing;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyRange;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds a key that has been used before, in the way of the commit path. Many threads look keys up in the index as of some
 * head, and one thread finishes the check among the keys that it has taken since that head.
 */
final class KeyCheck {
    /** No append begins here. */
    static final long UNUSED = 0;

    private record Taken(String key, long position) {}

    private final Map<String, Taken> recent = new HashMap<>();
    private final ArrayDeque<Taken> inOrder = new ArrayDeque<>();

    /** For each event, where the index has an append with its key. Any thread may ask. */
    static long[] lookUp(List<? extends SourceLine> events, IndexView view) {
        long[] positions = new long[events.size()];
        for (int i = 0; i < positions.length; i++) {
            if (events.get(i) instanceof SourceEvent event
                    && event.key() instanceof String key
                    && view.lookUp(key) instanceof KeyRange used) positions[i] = used.first();
        }
        return positions;
    }

    /** Every look-up that is still to be finished must have been made as of this head or a later one. */
    void forgetThrough(long indexHead) {
        while (inOrder.peek() instanceof Taken oldest && oldest.position() <= indexHead)
            recent.remove(inOrder.remove().key());
    }

    /** Returns where the key was taken before, if that has not been forgotten. */
    long take(String key, long position) {
        var taken = new Taken(key, position);
        if (recent.putIfAbsent(key, taken) instanceof Taken earlier) return earlier.position();
        inOrder.add(taken);
        return UNUSED;
    }
}
