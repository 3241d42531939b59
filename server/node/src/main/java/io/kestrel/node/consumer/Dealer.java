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
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.TypePatterns;
import io.kestrel.node.delay.DelayClock;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.ReceiptJudge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiPredicate;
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

    /** What the dealer needs of its node. */
    public record Host(Consensus consensus, LocalState state, Workers workers) {}

    private final Lock lock = new ReentrantLock();
    private final Host host;
    private final ChainHead start;
    private final DelayClock delays;
    private final Runnable wakeCommitLoop;
    private final Loop loop;
    private final ChangeLog changes = new ChangeLog();
    private final ChangeLog.Barrier swept = changes.new Barrier();
    private final ChangeQueue queue = new ChangeQueue(lock, changes);
    /** Without their queries. */
    private final Map<String, StoredConsumer> defined = new HashMap<>();
    /** The one that has waited longest for a step comes first. */
    private final SequencedMap<String, ActiveConsumer> active = new LinkedHashMap<>();
    /** Completes once {@link #defined} is as the log had it at the start. */
    private final CompletableFuture<Void> opened = new CompletableFuture<>();

    private boolean maySweep = true;
    private volatile boolean hasChanges;
    private volatile boolean ended;
    /** What the tokens read whose confirmations have failed since the last turn. */
    private final Set<TypePatterns> unheard = ConcurrentHashMap.newKeySet();
    /** Whether the batch that is being gathered has an append with a receipt. For the commit loop's thread. */
    private boolean owesChanges;

    /** @param start a head that the log has reached in this epoch */
    public Dealer(Host host, ChainHead start, DelayClock delays, Runnable wakeCommitLoop) {
        this.host = host;
        this.start = start;
        this.delays = delays;
        this.wakeCommitLoop = wakeCommitLoop;
        this.loop = new Loop("consumers", this::turn, host.workers().onFatal());
        loop.start();
    }

    /** Gives 1 if anything changed. */
    CompletableFuture<Long> put(byte[] encoded, ChangeQueue.Origin origin) {
        return enqueue(origin, encoded.length, view -> {
            ConsumerDefinition definition = StoredConsumer.decode(encoded);
            StoredConsumer before = ConsumerRows.named(definition.name(), view).orElse(null);
            return () -> {
                StoredConsumer after = before == null ? create(definition) : before.changedTo(definition);
                if (after.equals(before)) return 0;
                defined.put(definition.name(), after.withoutQuery());
                if (active.get(definition.name()) instanceof ActiveConsumer consumer) adjust(consumer);
                changes.add(ConsumerRows.define(after));
                // Second, so that whoever finds the progress finds the query too.
                if (before == null)
                    new ConsumerRows(after.id())
                            .writer(changes::add, delays)
                            .progress(ConsumerProgress.startingAfter(
                                    definition.after().value()));
                return 1;
            };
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
        return new StoredConsumer(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE), definition);
    }

    /** Gives 1 if it existed. */
    CompletableFuture<Long> delete(String name, ChangeQueue.Origin origin) {
        return enqueue(origin, 0, _ -> () -> {
            if (!(defined.remove(name) instanceof StoredConsumer consumer)) return 0;
            ConsumerRows.delete(consumer).forEach(changes::add);
            maySweep = true;
            swept.raise();
            if (active.remove(name) instanceof ActiveConsumer gone) gone.failCalls(StoredConsumer.unknown(name));
            return 1;
        });
    }

    /** A deposed leader must not deliver what its successor has had acknowledged, so this too is confirmed. */
    CompletableFuture<Offer> receive(String name, Demand demand, long waitNanos, long deadlineNanos) {
        long untilNanos = System.nanoTime() + waitNanos;
        return call(() -> activate(name).receive(demand, untilNanos, deadlineNanos))
                .thenComposeAsync(
                        offer -> offer.dealt().isEmpty()
                                ? CompletableFuture.completedFuture(offer)
                                : confirmed().thenApply(_ -> unlessLate(name, offer, deadlineNanos)),
                        host.workers().answers());
    }

    private Offer unlessLate(String name, Offer offer, long deadlineNanos) {
        if (System.nanoTime() - deadlineNanos < 0) return offer;
        host.workers().answers().execute(() -> settle(name, Dealt.leases(offer.dealt()), Nack.UNHANDLED));
        throw Unavailable.timedOut();
    }

    /** Gives the numbers, in the list, of the receipts that had ended. */
    CompletableFuture<BitSet> settle(String name, List<Lease> leases, @Nullable Nack nack) {
        return change(() -> {
            if (nack != null && nack.failed() && isBacklogged()) throw Unavailable.overloaded();
            long nowNanos = System.nanoTime();
            return use(
                    name,
                    leases,
                    (dispatcher, lease) ->
                            nack == null ? dispatcher.acknowledge(lease) : dispatcher.giveBack(lease, nack, nowNanos));
        });
    }

    /** See {@link Dispatcher#renew}. It answers as {@link #settle} does. Nobody waits for the answer about what has been handed over. */
    CompletableFuture<BitSet> renew(String name, List<Lease> leases, boolean areHandedOver) {
        Supplier<BitSet> renewal = () ->
                use(name, leases, (dispatcher, lease) -> dispatcher.renew(lease, areHandedOver, System.nanoTime()));
        return areHandedOver ? call(() -> CompletableFuture.completedFuture(renewal.get())) : change(renewal);
    }

    /** See {@link Dispatcher#confirm}. The worker begins on the answer, so by then every later leader must know that it is busy. */
    CompletableFuture<Confirmation> confirm(String name, long worker, long echo, List<Lease> leases) {
        return change(() -> activate(name).dispatcher() instanceof Dispatcher dispatcher
                ? dispatcher.confirm(worker, echo, leases, System.nanoTime())
                : new Confirmation(use(name, leases, (_, _) -> false), Confirmation.NO_SERIAL));
    }

    /** See {@link RunningHandlers#excuseSilence}. It takes no lock, since an event loop may call it. */
    void excuseSilence(TypePatterns readable) {
        unheard.add(readable);
    }

    private void excuseTheUnheard(@Nullable IndexView view) {
        List<TypePatterns> scopes = List.copyOf(unheard);
        if (scopes.isEmpty()) return;
        scopes.forEach(unheard::remove);
        for (ActiveConsumer consumer : holding(lock, () -> List.copyOf(active.values()))) {
            if (!mayBeWorkedForByOneOf(scopes, consumer, view)) continue;
            runHolding(lock, () -> {
                if (consumer.dispatcher() instanceof Dispatcher dispatcher) dispatcher.excuseSilence();
            });
        }
    }

    /** In doubt it may, since a needless excuse costs only time. */
    private boolean mayBeWorkedForByOneOf(
            List<TypePatterns> scopes, ActiveConsumer consumer, @Nullable IndexView view) {
        if (view == null || scopes.stream().anyMatch(TypePatterns::isAll)) return true;
        try {
            Query query = consumer.query(view);
            return scopes.stream().anyMatch(readable -> readable.confines(query));
        } catch (RuntimeException failure) {
            host.workers().failures().explain(failure);
            return true;
        }
    }

    private BitSet use(String name, List<Lease> leases, BiPredicate<Dispatcher, Lease> use) {
        var stale = new BitSet();
        Dispatcher dispatcher = activate(name).dispatcher();
        for (int i = 0; i < leases.size(); i++)
            stale.set(i, dispatcher == null || !use.test(dispatcher, leases.get(i)));
        return stale;
    }

    /** Changes nothing. */
    CompletableFuture<Boolean> holds(Receipt receipt) {
        return change(() -> isCurrent(receipt));
    }

    private boolean isCurrent(Receipt receipt) {
        return dispatcherOf(receipt) instanceof Dispatcher dispatcher && dispatcher.holds(Lease.parse(receipt.token()));
    }

    /** @param position zero to replay all */
    CompletableFuture<Long> unpark(String name, long position, boolean discards, ChangeQueue.Origin origin) {
        return enqueue(origin, 0, view -> {
            if (holding(lock, () -> defined.containsKey(name)))
                return holding(lock, () -> activate(name)).prepareUnpark(position, discards, view);
            return () -> {
                throw StoredConsumer.unknown(name);
            };
        });
    }

    private CompletableFuture<Long> enqueue(ChangeQueue.Origin origin, int heldBytes, ChangeQueue.Change change) {
        return call(() -> queue.add(origin, heldBytes, change))
                .thenCompose(answer -> recorded()
                        .thenApplyAsync(
                                _ -> answer.countOrThrow(), host.workers().answers()));
    }

    /** For the commit loop. No receipt is used or ended by anyone else while {@code judging} runs. */
    public <T> T withReceipts(Function<ReceiptJudge, T> judging) {
        owesChanges = true;
        return changing(() -> judging.apply(new ReceiptJudge() {
            @Override
            public boolean holds(Receipt receipt) {
                return isCurrent(receipt);
            }

            @Override
            public void acknowledge(Receipt receipt) {
                check(
                        dispatcherOf(receipt) instanceof Dispatcher dispatcher
                                && dispatcher.acknowledgeByAppend(Lease.parse(receipt.token())),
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
        if (consumer.dispatcher() instanceof Dispatcher dispatcher && dispatcher.hasChangesToRecord())
            consumer.record(dispatcher);
    }

    public void onBatch(CompletableFuture<ChainHead> sealed) {
        changes.onBatch(sealed);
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
                queue.failAll(Unavailable.leaderChanged());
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
        // While calls are refused before they come here, no worker is silent or late.
        boolean isReachable =
                host.state().log().hasRoom() && host.state().readiness().isReady();
        excuseTheUnheard(view);
        long restNanos = changing(() -> {
            long soonest = LONGEST_REST_NANOS;
            for (ActiveConsumer consumer : active.values()) {
                soonest = Math.min(
                        soonest,
                        consumer.onTime(
                                System.nanoTime(),
                                isReachable && !isBacklogged(),
                                isAtTheEnd ? beganNanos : beganNanos - LONGEST_SEARCH_NANOS));
            }
            return soonest;
        });
        return more ? Loop.AGAIN : Math.max(SHORTEST_REST_NANOS, restNanos);
    }

    private boolean step(IndexView view) {
        boolean more = false;
        try {
            if (!opened.isDone() && delays.load(view)) open(view);
            sweep(view);
        } catch (RuntimeException failure) {
            host.workers().failures().explain(failure);
        }
        if (opened.isDone()) more = queue.step(view);
        var turn = new DealerTurn(System.nanoTime());
        for (ActiveConsumer consumer : holding(lock, () -> List.copyOf(active.values()))) {
            if (!turn.admits(consumer.isQuick, System.nanoTime())) {
                more = true;
                continue;
            }
            // Costly consumers must not keep anyone from deleting them.
            if (host.state().indexed().current() instanceof IndexView newest
                    && !newest.end().chain().isBefore(start)) more |= queue.step(newest);
            if (changing(this::isBacklogged)) return true;
            if (!holding(lock, () -> beginStep(consumer))) continue;
            try {
                boolean searches = consumer.dispatcher() != null;
                long beganNanos = System.nanoTime();
                more |= consumer.step(view);
                consumer.isQuick = searches && System.nanoTime() - beganNanos < 2 * MessageFinder.STEP_NANOS;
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
        List<StoredConsumer> stored = new ArrayList<>();
        for (String name = "";
                ConsumerRows.after(name, view) instanceof StoredConsumer next;
                name = next.definition().name()) stored.add(next.withoutQuery());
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
                name,
                _ -> new ActiveConsumer(
                        consumer, lock, host.state().applied(), delays, changes, this::hasNoLoneAttemptOut));
    }

    private boolean hasNoLoneAttemptOut() {
        return active.values().stream()
                .noneMatch(
                        each -> each.dispatcher() instanceof Dispatcher dispatcher && dispatcher.hasLoneAttemptOut());
    }

    /** Returns false if it has been deleted. */
    private boolean beginStep(ActiveConsumer consumer) {
        if (!consumer.equals(active.get(consumer.name))) return false;
        active.putLast(consumer.name, consumer);
        adjust(consumer);
        return true;
    }

    /**
     * Gives it its definition and its share of the memory. Others may hold more than their share, from when there were fewer consumers.
     * So it may also grow by no more than its part of what is left of twice the memory.
     */
    private void adjust(ActiveConsumer consumer) {
        if (!(consumer.dispatcher() instanceof Dispatcher own)) return;
        long heldBytes = 0;
        for (ActiveConsumer each : active.values()) {
            if (each.dispatcher() instanceof Dispatcher dispatcher) heldBytes += dispatcher.heapBytes();
        }
        long growthBytes = Math.max(0, 2 * MEMORY_BYTES - heldBytes) / defined.size();
        own.adjust(
                Objects.requireNonNull(defined.get(consumer.name)).definition(),
                Math.min(MEMORY_BYTES / defined.size(), own.heapBytes() + growthBytes),
                Math.max(0, MEMORY_BYTES - heldBytes));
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
        long bytes = changes.bytes();
        for (ActiveConsumer consumer : active.values()) {
            if (consumer.dispatcher() instanceof Dispatcher dispatcher && dispatcher.hasChangesToRecord())
                bytes += dispatcher.unrecordedBytes();
        }
        return bytes >= ChangeLog.BACKLOG_BYTES;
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

    static void runHolding(Lock lock, Runnable work) {
        holding(lock, () -> {
            work.run();
            return work;
        });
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
