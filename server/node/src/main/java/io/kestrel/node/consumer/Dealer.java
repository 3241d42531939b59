package io.kestrel.node.consumer;

import static io.kestrel.model.Invariants.check;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Causes;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Nack;
import io.kestrel.model.Receipt;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.ReceiptJudge;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of all consumers, for one epoch. It deals out positions and judges receipts.
 *
 * <p>One lock guards every {@link Dispatcher}, and nobody waits for a disk or a peer while holding it. Calls change a dispatcher on their
 * own threads. The commit loop collects all changes just before it seals a batch, so an acknowledgement that came with an append shares
 * that append's batch. No answer is given until the log has committed what it rests on, or the leader has been confirmed.
 */
public final class Dealer {
    /** For all consumers together. */
    private static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private static final long SHORTEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A call that does not wait still gets what a search of this length finds. */
    private static final long LONGEST_SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** With so many changes waiting for a batch, nothing more is found or parked. That bounds the batch. */
    private static final int MOST_UNRECORDED_ROWS = 2048;

    /** What the dealer needs of its node. */
    public record Host(Consensus consensus, LocalState state, Workers workers) {}

    private final Lock lock = new ReentrantLock();
    private final Host host;
    private final ChainHead start;
    private final Runnable wakeCommitLoop;
    private final Loop loop;
    private final ChangeLog changes = new ChangeLog();
    private final ChangeLog.Barrier swept = changes.new Barrier();
    private final Map<String, StoredConsumer> defined = new HashMap<>();
    private final Map<String, ActiveConsumer> active = new LinkedHashMap<>();
    /** Completes once {@link #defined} is as the log had it at the start. */
    private final CompletableFuture<Void> opened = new CompletableFuture<>();

    private boolean maySweep = true;
    private volatile boolean hasChanges;
    private volatile boolean ended;
    /** Whether the batch that is being gathered has an append with a receipt. For the commit loop's thread. */
    private boolean owesChanges;

    /** @param start a head that the log has reached in this epoch */
    public Dealer(Host host, ChainHead start, Runnable wakeCommitLoop) {
        this.host = host;
        this.start = start;
        this.wakeCommitLoop = wakeCommitLoop;
        this.loop = new Loop("consumers", this::turn, host.workers().onFatal());
        loop.start();
    }

    CompletableFuture<Boolean> put(ConsumerDefinition definition) {
        return change(() -> {
            StoredConsumer before = defined.get(definition.name());
            StoredConsumer after = before == null ? create(definition) : before.changedTo(definition);
            if (after.equals(before)) return false;
            defined.put(definition.name(), after);
            changes.add(ConsumerRows.define(after));
            adjustDispatchers();
            return true;
        });
    }

    private StoredConsumer create(ConsumerDefinition definition) {
        long head = host.state().applied().head().position();
        if (definition.after().value() > head)
            throw new InvalidRequestException(new AppendResult.Invalid(
                    AppendResult.Invalid.Kind.BEYOND_HEAD,
                    "after",
                    "is %s, but the log ends at %d".formatted(definition.after(), head)));
        if (defined.size() >= ConsumerLimits.CONSUMERS)
            throw InvalidRequestException.tooLarge(
                    "name", "a cluster may have " + ConsumerLimits.CONSUMERS + " consumers; delete some first");
        var consumer = new StoredConsumer(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE), definition);
        new ConsumerRows(consumer.id())
                .writer(changes::add)
                .progress(ConsumerProgress.startingAfter(definition.after().value()));
        return consumer;
    }

    CompletableFuture<Boolean> delete(String name) {
        return change(() -> {
            if (!(defined.remove(name) instanceof StoredConsumer consumer)) return false;
            ConsumerRows.delete(consumer).forEach(changes::add);
            maySweep = true;
            swept.raise();
            if (active.remove(name) instanceof ActiveConsumer gone) gone.failCalls(StoredConsumer.unknown(name));
            return true;
        });
    }

    /** A deposed leader must not deliver what its successor has had acknowledged, so this too is confirmed. */
    CompletableFuture<List<Dealt>> receive(String name, int max, long mostBytes, long waitNanos) {
        long untilNanos = System.nanoTime() + waitNanos;
        return call(() -> activate(name).receive(max, mostBytes, untilNanos))
                .thenComposeAsync(
                        dealt -> dealt.isEmpty()
                                ? CompletableFuture.completedFuture(dealt)
                                : confirmed().thenApply(_ -> dealt),
                        host.workers().answers());
    }

    /** Gives the numbers, in the list, of the receipts that had ended. */
    CompletableFuture<BitSet> settle(String name, List<Lease> leases, @Nullable Nack nack) {
        return change(() -> {
            if (nack != null && nack.failed() && isBacklogged()) throw Unavailable.overloaded();
            var stale = new BitSet();
            Dispatcher dispatcher = activate(name).dispatcher();
            long nowNanos = System.nanoTime();
            for (int i = 0; i < leases.size(); i++) {
                Lease lease = leases.get(i);
                stale.set(
                        i,
                        dispatcher == null
                                || !(nack == null
                                        ? dispatcher.acknowledge(lease)
                                        : dispatcher.giveBack(lease, nack, nowNanos)));
            }
            return stale;
        });
    }

    /** @param position zero to replay all */
    CompletableFuture<Long> unpark(String name, long position, boolean discards) {
        return call(() -> activate(name).unpark(position, discards))
                .thenCompose(count -> recorded().thenApply(_ -> count));
    }

    /** For the commit loop. No receipt is used or ended by anyone else while {@code judging} runs. */
    public <T> T withReceipts(Function<ReceiptJudge, T> judging) {
        owesChanges = true;
        return changing(() -> judging.apply(new ReceiptJudge() {
            @Override
            public boolean holds(Receipt receipt) {
                return dispatcherOf(receipt) instanceof Dispatcher dispatcher
                        && dispatcher.holds(Lease.parse(receipt.token()));
            }

            @Override
            public void acknowledge(Receipt receipt) {
                check(
                        dispatcherOf(receipt) instanceof Dispatcher dispatcher
                                && dispatcher.acknowledge(Lease.parse(receipt.token())),
                        "an append was accepted with a receipt that has ended");
            }
        }));
    }

    private @Nullable Dispatcher dispatcherOf(Receipt receipt) {
        return active.get(receipt.consumer()) instanceof ActiveConsumer consumer ? consumer.dispatcher() : null;
    }

    public boolean hasChanges() {
        return hasChanges;
    }

    /** For the commit loop, just before it seals. It waits for the lock only if the batch's verdicts depend on the changes. */
    public void addChangesTo(BatchWriter draft) {
        if (owesChanges) lock.lock();
        else if (!hasChanges || !lock.tryLock()) return;
        try {
            active.values().forEach(this::collectChanges);
            changes.moveTo(draft);
            hasChanges = false;
            owesChanges = false;
        } finally {
            lock.unlock();
        }
    }

    private void collectChanges(ActiveConsumer consumer) {
        if (!(consumer.dispatcher() instanceof Dispatcher dispatcher) || !dispatcher.hasChangesToRecord()) return;
        List<OpenMessage> settled = dispatcher.takeChanges(consumer.rows.writer(changes::add));
        changes.onCommit(() -> {
            dispatcher.committed(settled);
            consumer.deal();
        });
    }

    public void onSealed(ChainHead head) {
        changes.onSealed(head);
    }

    /** Does not block. */
    public void onApplied(ChainHead head) {
        if (!changes.awaits(head)) return;
        host.workers().answers().execute(() -> {
            changing(() -> {
                changes.committedThrough(head);
                return head;
            });
            loop.wake();
        });
    }

    public void onIndexed() {
        loop.wake();
    }

    /** Does not block. */
    public void end() {
        ended = true;
        host.workers().answers().execute(() -> {
            loop.closeWithin(Duration.ZERO);
            holding(lock, () -> {
                changes.abandon(Unavailable.leaderChanged());
                active.values().forEach(consumer -> consumer.failCalls(Unavailable.leaderChanged()));
                return opened.completeExceptionally(Unavailable.leaderChanged());
            });
        });
    }

    private long turn() {
        long beganNanos = System.nanoTime();
        long head = host.state().applied().head().position();
        if (changing(this::isBacklogged)) return SHORTEST_REST_NANOS;
        IndexView view = host.state().indexed().current();
        boolean more = view != null && !view.end().chain().isBefore(start) && step(view);
        // A search that began after a call, and reached the end of the log, has found all that the call may expect.
        boolean isAtTheEnd = !more && view != null && view.head() >= head;
        long restNanos = changing(() -> {
            long soonest = LONGEST_REST_NANOS;
            for (ActiveConsumer consumer : active.values())
                soonest = Math.min(
                        soonest,
                        consumer.onTime(
                                System.nanoTime(), isAtTheEnd ? beganNanos : beganNanos - LONGEST_SEARCH_NANOS));
            return soonest;
        });
        return more ? Loop.AGAIN : Math.max(SHORTEST_REST_NANOS, restNanos);
    }

    private boolean step(IndexView view) {
        boolean more = false;
        try {
            if (!opened.isDone()) open(view);
            sweep(view);
        } catch (RuntimeException failure) {
            host.workers().failures().explain(failure);
        }
        for (ActiveConsumer consumer : holding(lock, this::adjustDispatchers)) {
            try {
                more |= consumer.step(view);
            } catch (RuntimeException failure) {
                UnavailableException why = host.workers().failures().explain(failure);
                holding(lock, () -> {
                    consumer.failCalls(why);
                    return why;
                });
            }
        }
        return more;
    }

    private void open(IndexView view) {
        List<StoredConsumer> stored = ConsumerRows.all(view);
        holding(lock, () -> {
            stored.forEach(consumer -> defined.put(consumer.definition().name(), consumer));
            return opened.complete(null);
        });
    }

    private void sweep(IndexView view) {
        if (!holding(lock, () -> maySweep && swept.isPassedBy(view))) return;
        List<ControlRecord> removals = ConsumerRows.sweep(view);
        changing(() -> {
            removals.forEach(changes::add);
            if (!removals.isEmpty()) swept.raise();
            maySweep = !swept.isPassedBy(view);
            return maySweep;
        });
    }

    private ActiveConsumer activate(String name) {
        if (!(defined.get(name) instanceof StoredConsumer consumer)) throw StoredConsumer.unknown(name);
        return active.computeIfAbsent(
                name, _ -> new ActiveConsumer(consumer, lock, host.state().applied(), changes));
    }

    /** Gives each its definition and its share of the memory, and returns them all. */
    private List<ActiveConsumer> adjustDispatchers() {
        active.forEach((name, consumer) -> {
            if (consumer.dispatcher() instanceof Dispatcher dispatcher)
                dispatcher.adjust(
                        Objects.requireNonNull(defined.get(name)).definition(), MEMORY_BYTES / defined.size());
        });
        return List.copyOf(active.values());
    }

    private <T> CompletableFuture<T> change(Supplier<T> work) {
        return call(() -> {
            T result = work.get();
            return recorded().thenApplyAsync(_ -> result, host.workers().answers());
        });
    }

    /** A request is Invalid only by what the log has committed, so such an answer waits too. */
    private <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> work) {
        return opened.thenCompose(_ -> {
                    CompletableFuture<T> answer = changing(
                            () -> ended ? CompletableFuture.failedFuture(Unavailable.leaderChanged()) : work.get());
                    loop.wake();
                    return answer;
                })
                .exceptionallyCompose(failure -> Causes.unwrap(failure) instanceof InvalidRequestException
                        ? recorded().thenCompose(_ -> CompletableFuture.<T>failedFuture(failure))
                        : CompletableFuture.failedFuture(failure));
    }

    /** Completes once all changes so far have committed, and this epoch is known to have lasted until now. */
    private CompletableFuture<Void> recorded() {
        return changing(() -> isChanged()
                ? changes.nextCommit()
                : changes.lastCommit()
                        .thenComposeAsync(_ -> confirmed(), host.workers().answers()));
    }

    private CompletableFuture<Void> confirmed() {
        return host.consensus().confirmLeadership().handle((_, failure) -> {
            if (failure != null || ended) throw Unavailable.leaderChanged();
            return null;
        });
    }

    private boolean isBacklogged() {
        int rows = 0;
        for (ActiveConsumer consumer : active.values()) {
            if (consumer.dispatcher() instanceof Dispatcher dispatcher && dispatcher.hasChangesToRecord())
                rows += dispatcher.unrecordedRows();
        }
        return rows >= MOST_UNRECORDED_ROWS;
    }

    private boolean isChanged() {
        for (ActiveConsumer consumer : active.values()) {
            if (consumer.dispatcher() instanceof Dispatcher dispatcher && dispatcher.hasChangesToRecord()) return true;
        }
        return !changes.isEmpty();
    }

    private <T> T changing(Supplier<T> work) {

        T result = holding(lock, () -> {
            T done = work.get();
            hasChanges = isChanged();
            return done;
        });
        if (hasChanges) wakeCommitLoop.run();
        return result;
    }

    static <T> T holding(Lock lock, Supplier<T> work) {
        lock.lock();
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }
}
