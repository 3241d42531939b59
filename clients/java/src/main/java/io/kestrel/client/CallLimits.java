package io.kestrel.client;

import io.kestrel.client.flow.ConcurrencyLimit;
import io.kestrel.client.flow.Task;
import io.kestrel.model.AppendResult.Refused;

/**
 * A client's two limits on calls in flight. Any node serves a read, and only the leader an append, so either kind can be in
 * excess alone, and is then refused alone. A decision counts as a write, with its reads, so that none reads and is then dropped.
 */
final class CallLimits {
    final ConcurrencyLimit writes;
    final ConcurrencyLimit reads;

    /** Of both kinds together, since it bounds the memory. */
    private final int mostCalls;

    CallLimits(int mostCalls, boolean shedsExcess) {
        this.mostCalls = mostCalls;
        this.writes = new ConcurrencyLimit(shedsExcess, System::nanoTime);
        this.reads = new ConcurrencyLimit(shedsExcess, System::nanoTime);
    }

    ConcurrencyLimit of(Task task) {
        return task instanceof ReadCall<?> read && !read.ofADecision ? reads : writes;
    }

    void offer(Task task) {
        if (writes.underWay() + reads.underWay() < mostCalls) {
            ConcurrencyLimit limit = of(task);
            if (limit.equals(reads)) writes.noteAnotherCall();
            limit.offer(task);
        } else {
            String why = "this client already has " + mostCalls + " calls under way";
            task.giveUp(new Refused(why, ConcurrencyLimit.OVERLOADED.retryAfter()));
        }
    }

    long queueNanos() {
        return Math.max(writes.queueNanos(), reads.queueNanos());
    }

    long latencyNanos() {
        return Math.max(writes.latencyNanos(), reads.latencyNanos());
    }

    boolean hasWaiting() {
        return writes.hasWaiting() || reads.hasWaiting();
    }

    void onNewLeader() {
        writes.onNewLeader();
        reads.onNewLeader();
    }

    /** Returns true once in each interval. */
    boolean reviewIfDue() {
        reads.reviewIfDue();
        return writes.reviewIfDue();
    }
}
