package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.io.LargeEntryLock;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives committed entries to the listener, on JRaft's applying thread. */
final class RaftStateMachine extends StateMachineAdapter {
    /** The task of a barrier that someone waits for. */
    record Awaited(CompletableFuture<Long> applied) implements Closure {
        @Override
        public void run(Status status) {
            if (!status.isOk()) applied.completeExceptionally(Raft.unavailable(status));
        }
    }

    private record Waiter(long index, CompletableFuture<Long> applied) {}

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** As long as anybody waits at the {@link LargeEntryLock}, so that a hung disk stops nobody for good. */
    private static final int MOST_LOOKS_AT_DISK = 4_000;

    private final CommitListener listener;
    private final DurableIndexTracker durability;
    private final Rejoin<?> rejoin;
    private final AddressBook addresses;
    private final RaftHost raftHost;
    private final Consumer<Throwable> onFatal;
    /** Held while the listener runs, so that stopping can wait for its last call. */
    private final Object listening = new Object();

    private final PriorityQueue<Waiter> waiters = new PriorityQueue<>(Comparator.comparingLong(Waiter::index));
    private volatile long appliedIndex;
    private volatile long startedTerm;
    private volatile boolean stopped;
    private volatile boolean leading;

    RaftStateMachine(
            CommitListener listener,
            long bootIndex,
            DurableIndexTracker durability,
            Rejoin<?> rejoin,
            AddressBook addresses,
            RaftHost raftHost,
            Consumer<Throwable> onFatal) {
        this.listener = listener;
        this.durability = durability;
        this.rejoin = rejoin;
        this.addresses = addresses;
        this.raftHost = raftHost;
        this.onFatal = onFatal;
        appliedIndex = bootIndex;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    /** The last term in which this node, as leader, applied everything from earlier ones. */
    long startedTerm() {
        return startedTerm;
    }

    CompletableFuture<Long> whenApplied(long index) {
        synchronized (waiters) {
            if (stopped) return CompletableFuture.failedFuture(Raft.unavailable("this node is stopping"));
            if (index <= appliedIndex) return CompletableFuture.completedFuture(index);
            Waiter waiter = new Waiter(index, new CompletableFuture<>());
            waiters.add(waiter);
            return waiter.applied;
        }
    }

    @Override
    public void onApply(Iterator entries) {
        for (; entries.hasNext(); entries.next()) {
            long index = entries.getIndex();
            if (!applyInTurn(new LogPoint(index, entries.getTerm()), entries.getData())) {
                entries.setErrorAndRollback(1, new Status(RaftError.ESHUTDOWN, "this node is stopping"));
                return;
            }
            if (entries.done() instanceof Awaited awaited) awaited.applied.complete(index);
            else if (entries.done() != null) entries.done().run(Status.OK());
        }
    }

    /** The listener keeps a batch until the disk has it. So a large one waits for the disk, and is let go within its turn. */
    private boolean applyInTurn(LogPoint entry, ByteBuffer data) {
        if (!EntryCodec.isOffHeap(data)) return apply(entry, data);
        for (int look = 0; look < MOST_LOOKS_AT_DISK && !stopped && !durability.isSynced(entry); look++)
            LockSupport.parkNanos(LOOK_NANOS);
        try (var _ = EntryCodec.turnFor(data)) {
            return apply(entry, data) && tell(listener::onDurable);
        }
    }

    private boolean apply(LogPoint entry, ByteBuffer data) {
        byte[] payload = EntryCodec.payload(data);
        Barrier barrier = Barrier.isOne(payload) ? Barrier.parse(payload) : null;
        int format = barrier != null ? barrier.format() : EntryFormat.ofBatch(payload);
        Witness contents = barrier != null && barrier.boots().isEmpty() ? null : Witness.of(entry.index(), payload);
        if (!apply(entry.index(), entry.term(), format, barrier != null ? null : payload, contents)) return false;
        if (barrier != null) rejoin.onApplied(barrier, entry);
        return true;
    }

    /** JRaft has applied through this index. It keeps changes of membership to itself, so the last may be news. */
    void onRunApplied(long index, LongUnaryOperator termAt) {
        if (index > appliedIndex && !stopped) apply(index, termAt.applyAsLong(index), EntryFormat.OLDEST, null, null);
        raftHost.onApplied(index);
    }

    private boolean apply(long index, long term, int format, byte @Nullable [] batch, @Nullable Witness contents) {
        boolean told = tell(() -> {
            raftHost.format().raiseTo(format);
            raftHost.sealer().onCommitted(new LogPoint(index, term), contents);
            listener.onApply(index, term, batch);
        });
        if (!told) return false;
        durability.onApplied(index, term);
        appliedIndex = index;
        for (Waiter waiter; (waiter = takeWaiterThrough(index)) != null; ) waiter.applied.complete(waiter.index);
        return true;
    }

    private @Nullable Waiter takeWaiterThrough(long index) {
        synchronized (waiters) {
            Waiter first = waiters.peek();
            return first != null && first.index <= index ? waiters.poll() : null;
        }
    }

    @Override
    public void onConfigurationCommitted(Configuration voters) {
        addresses.learnVoters(voters.getPeers().stream().map(PeerId::getIp).toList(), appliedIndex + 1);
    }

    @Override
    public void onLeaderStart(long term) {
        onLeaderStop(Status.OK());
        leading = true;
        startedTerm = term;
        tell(() -> listener.onLeaderStart(term));
    }

    @Override
    public void onLeaderStop(Status status) {
        if (leading) tell(listener::onLeaderStop);
        leading = false;
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        return true; // The listener is at the checkpoint already.
    }

    @Override
    public void onError(RaftException error) {
        onFatal.accept(new IllegalStateException("Raft has stopped: " + error.getStatus(), error));
    }

    private boolean tell(Runnable call) {
        synchronized (listening) {
            try {
                if (stopped) return false;
                call.run();
                return true;
            } catch (RuntimeException | Error e) {
                stopped = true;
                onFatal.accept(e);
                return false;
            }
        }
    }

    /** The listener hears nothing after this returns. */
    void stop() {
        stopped = true;
        synchronized (listening) {
            leading = false;
        }
        for (Waiter waiter; (waiter = takeWaiterThrough(Long.MAX_VALUE)) != null; ) {
            waiter.applied.completeExceptionally(Raft.unavailable("this node is stopping"));
        }
    }
}
