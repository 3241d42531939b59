package io.kestrel.node.importing;

import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.api.KeyState;
import io.kestrel.log.batch.AppendKey;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key that has been used before, in the way of the commit path. Many threads look keys up in the index as of some
 * head, and one thread finishes the check among the keys that it has taken since that head.
 */
final class KeyCheck {
    /** No append begins here. */
    static final long UNUSED = 0;

    /** Stands for the position of a key that was closed. */
    static final long CLOSED = -1;

    /** @param order its position, or for a closed key how many have been closed with it */
    private record Taken(String key, long position, long order) {}

    private final Map<String, Taken> recent = new HashMap<>();
    private final ArrayDeque<Taken> committed = new ArrayDeque<>();
    private final ArrayDeque<Taken> closed = new ArrayDeque<>();
    private long closedKeys;

    /** @param unindexed the log's last batch, if the index lacks it */
    KeyCheck(IndexHead indexed, @Nullable Batch unindexed) {
        closedKeys = indexed.closedKeys();
        if (unindexed == null) return;
        for (AppendKey key : AppendKey.allIn(unindexed)) take(key.key(), key.firstPosition());
        unindexed.forEachControlRecord(record -> {
            if (record instanceof ControlRecord.KeyClosed key) take(key.key(), CLOSED);
        });
    }

    /** For each line, where the index has its key. Any thread may ask. */
    static long[] lookUp(List<? extends SourceLine> lines, IndexView view) {
        long[] positions = new long[lines.size()];
        for (int i = 0; i < positions.length; i++) {
            if (keyOf(lines.get(i)) instanceof String key && view.lookUp(key) instanceof KeyState state)
                positions[i] = state instanceof KeyRange used ? used.first() : CLOSED;
        }
        return positions;
    }

    private static @Nullable String keyOf(SourceLine line) {
        if (line instanceof SourceEvent event) return event.key();
        return line instanceof SourceRecord record && record.content() instanceof ControlRecord.KeyClosed closed
                ? closed.key()
                : null;
    }

    /** Every look-up that is still to be finished must have been made as of this head or a later one. */
    void forgetThrough(IndexHead head) {
        forget(committed, head.chain().position());
        forget(closed, head.closedKeys());
    }

    private void forget(ArrayDeque<Taken> inOrder, long through) {
        while (inOrder.peek() instanceof Taken oldest && oldest.order() <= through)
            recent.remove(inOrder.remove().key());
    }

    /** Returns where the key was taken before, if that has not been forgotten. */
    long take(String key, long position) {
        var taken = new Taken(key, position, position == CLOSED ? closedKeys + 1 : position);
        if (recent.putIfAbsent(key, taken) instanceof Taken earlier) return earlier.position();
        if (position == CLOSED) closedKeys++;
        (position == CLOSED ? closed : committed).add(taken);
        return UNUSED;
    }

    long closedKeys() {
        return closedKeys;
    }
}
