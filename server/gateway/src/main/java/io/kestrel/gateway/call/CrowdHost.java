package io.kestrel.gateway.call;

import io.kestrel.gateway.crowd.CrowdGate;
import io.kestrel.index.api.IndexView;
import io.kestrel.model.AppendResult;
import io.kestrel.model.RuleSet;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.api.IndexAccess;
import io.kestrel.protocol.loop.Tick;
import io.kestrel.sequencer.flat.FlatGroup;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Gives the {@link CrowdGate} the store, the real clock and the servers' threads. */
record CrowdHost(EventStore store, LongAdder unanswered) implements CrowdGate.Host {
    /** The store promises that this neither throws nor fails. If it ever does, only Unknown is sure to be true. */
    @Override
    public CompletableFuture<List<AppendResult>> append(FlatGroup group, Caller caller) {
        try {
            return store.append(group, caller);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public RuleSet rules() {
        return store.index() instanceof IndexAccess index && index.view() instanceof IndexView view
                ? view.end().rules()
                : RuleSet.EMPTY;
    }

    @Override
    public @Nullable UUID history() {
        return store.history();
    }

    @Override
    public long unansweredCalls() {
        return unanswered.sum();
    }

    @Override
    public Executor executorOfThisCall() {
        if (!(ThreadExecutorMap.currentExecutor() instanceof Executor loop)) return Thread::startVirtualThread;
        return released -> loop.execute(() -> {
            Tick.ofThisThread().waitedInLine();
            released.run();
        });
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
                .execute(task);
    }
}
