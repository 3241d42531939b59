package io.kestrel.node.commit;

import io.kestrel.model.UnavailableException;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.protocol.CallOrder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Holds an append back until the {@link CallOrder predecessors} that it names have been judged in this epoch. If it then commits, so
 * has the whole epoch before it, and their verdicts are final. Only the commit loop's thread uses it.
 */
final class OrderGate {
    /** Its predecessor may have been refused or lost, or judged in an earlier epoch. Its client sends it again. */
    static final long LONGEST_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** At least so many are remembered. By then their clients have the answers, and no longer name them. */
    private static final int JUDGED_KEPT = 16_384;

    private static final String OUT_OF_ORDER = "an earlier append on one of its tags has not been judged yet";

    private record Hold(long predecessor, long sinceNanos) {}

    private final NodeEnvironment env;
    private final SequencedMap<PendingAppend, Hold> held = new LinkedHashMap<>();
    private final Map<Long, Queue<PendingAppend>> byPredecessor = new HashMap<>();
    private final Consumer<PendingAppend> release;
    private Set<Long> judged = new HashSet<>();
    private Set<Long> judgedEarlier = new HashSet<>();

    OrderGate(NodeEnvironment env, Consumer<PendingAppend> release) {
        this.env = env;
        this.release = release;
    }

    /** The verdicts of the last one may have come to nothing. */
    void onNewEpoch() {
        judged.clear();
        judgedEarlier.clear();
    }

    boolean holds(PendingAppend pending) {
        if (!(pending.caller.order() instanceof CallOrder order)) return false;
        for (int i = 0; i < order.predecessorCount(); i++) {
            long predecessor = order.predecessor(i);
            if (judged.contains(predecessor) || judgedEarlier.contains(predecessor)) continue;
            held.put(pending, new Hold(predecessor, env.nanoTime()));
            byPredecessor.computeIfAbsent(predecessor, _ -> new ArrayDeque<>(1)).add(pending);
            return true;
        }
        return false;
    }

    void onJudged(PendingAppend pending) {
        if (!(pending.caller.order() instanceof CallOrder order)) return;
        if (judged.size() == JUDGED_KEPT) {
            judgedEarlier = judged;
            judged = new HashSet<>();
        }
        judged.add(order.number());
        if (!(byPredecessor.remove(order.number()) instanceof Queue<PendingAppend> successors)) return;
        for (PendingAppend successor : successors) {
            held.remove(successor);
            release.accept(successor);
        }
    }

    /** Returns whether any are still held. */
    boolean refuseOverdue(long nowNanos) {
        while (!held.isEmpty() && nowNanos - held.firstEntry().getValue().sinceNanos >= LONGEST_HOLD_NANOS) {
            Map.Entry<PendingAppend, Hold> oldest = held.pollFirstEntry();
            long predecessor = oldest.getValue().predecessor;
            Queue<PendingAppend> successors = Objects.requireNonNull(byPredecessor.get(predecessor));
            successors.remove();
            if (successors.isEmpty()) byPredecessor.remove(predecessor);
            oldest.getKey().giveUp(new UnavailableException(OUT_OF_ORDER, Duration.ZERO));
        }
        return !held.isEmpty();
    }
}
