package io.kestrel.node.commit;

import io.kestrel.node.admission.LoadShedder;
import io.kestrel.node.work.Unavailable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.atomic.LongAdder;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * The appends that a front has yet to resolve. In an overload the excess waits here, where it has cost the least and can still be
 * Refused. Clients are then served in rotation. Any thread may add to it, and only the front's takes from it.
 */
final class FrontQueue {
    /** An HTTP connection carries one append at a time, and a gRPC connection all of an application server's. */
    private static final int APPENDS_OF_A_CLIENT = 4;

    /** About a millisecond of look-ups. */
    static final int MOST_APPENDS = 128;

    /** So many may arrive at once and still be served in their order. */
    private static final int MOST_UNSORTED = 4 * MOST_APPENDS;

    private record Waiting(PendingAppend pending, long stamp) {}

    /** The memory account bounds both. */
    private final Queue<PendingAppend> arrivals = new MpscUnboundedArrayQueue<>(1024);

    /** In the order in which they are served. No queue is empty. */
    private final SequencedMap<Long, ArrayDeque<Waiting>> byClient = new LinkedHashMap<>();

    private final LoadShedder shedder = new LoadShedder();
    private final LongAdder shed = new LongAdder();

    void add(PendingAppend pending) {
        arrivals.add(pending);
    }

    boolean isEmpty() {
        return byClient.isEmpty() && arrivals.isEmpty();
    }

    /** How many have been refused for waiting too long. */
    long shed() {
        return shed.sum();
    }

    /** The next bundle, which is empty unless there is room for one. It ends with the append that takes it to that weight. */
    List<PendingAppend> take(long roomBytes, long nowNanos) {
        List<PendingAppend> bundle = new ArrayList<>();
        int arrived = arrivals.size();
        long stamp = arrived == 0 ? 0 : shedder.onArrival(nowNanos);
        long bytes = 0;

        boolean areFew = byClient.isEmpty() && arrived <= MOST_UNSORTED;
        if (areFew && roomBytes > 0) arrived = Math.min(arrived, MOST_APPENDS);
        for (; arrived > 0 && arrivals.poll() instanceof PendingAppend next; arrived--) {
            if (!areFew || bytes >= roomBytes) {
                enqueue(new Waiting(next, stamp), nowNanos);
            } else if (!next.isOver(nowNanos)) {
                bundle.add(next);
                bytes += next.weightBytes;
            }
        }

        while (bytes < roomBytes && bundle.size() < MOST_APPENDS && !byClient.isEmpty()) {
            Map.Entry<Long, ArrayDeque<Waiting>> client = byClient.pollFirstEntry();
            ArrayDeque<Waiting> queue = client.getValue();
            for (int taken = 0; taken < APPENDS_OF_A_CLIENT && bytes < roomBytes; taken++) {
                dropOverdue(queue, nowNanos);
                if (queue.isEmpty()) break;
                bundle.add(remove(queue));
                bytes += bundle.getLast().weightBytes;
            }
            if (!queue.isEmpty()) byClient.putLast(client.getKey(), queue);
        }
        return bundle;
    }

    /** The memory account may outlive this queue. */
    void refuseAll() {
        while (arrivals.poll() instanceof PendingAppend next) next.giveUp(Unavailable.stopping());
        for (ArrayDeque<Waiting> queue : byClient.values()) {
            while (!queue.isEmpty()) remove(queue).giveUp(Unavailable.stopping());
        }
        byClient.clear();
    }

    private void enqueue(Waiting next, long nowNanos) {
        ArrayDeque<Waiting> queue = byClient.computeIfAbsent(next.pending.caller.client(), _ -> new ArrayDeque<>(4));
        dropOverdue(queue, nowNanos);
        // An append that times out is answered at once, but stays here until it is the oldest of its client's.
        next.pending.caller.charge().retain();
        queue.add(next);
    }

    private void dropOverdue(ArrayDeque<Waiting> queue, long nowNanos) {
        while (queue.peek() instanceof Waiting(PendingAppend oldest, long stamp)) {
            if (!oldest.isOver(nowNanos)) {
                if (!shedder.sheds(stamp, queue.size() - 1)
                        && !shedder.isTooLate(stamp, oldest.caller.nanosLeft(nowNanos))) return;
                shed.increment();
                oldest.giveUp(Unavailable.overloaded());
            }
            remove(queue);
        }
    }

    private static PendingAppend remove(ArrayDeque<Waiting> queue) {
        PendingAppend oldest = queue.remove().pending;
        oldest.caller.charge().release();
        return oldest;
    }
}
