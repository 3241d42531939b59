package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.work.Unavailable;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A real node, with a real log and index at their smallest sizes, on a {@link ScriptedConsensus}. */
final class ScriptedNode implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    final KestrelNode node;
    final ScriptedConsensus consensus;
    final List<Throwable> fatal = new CopyOnWriteArrayList<>();

    /** Runs on the commit loop's thread: as it judges an append with a deadline, or else as it seals the batch. */
    volatile Runnable whenARoundReadsTheClock = () -> {};

    ScriptedNode(Path folder) {
        this(folder, NodeSize.tiny());
    }

    ScriptedNode(Path folder, NodeSize size) {
        this(folder, size, new Member("n1", "127.0.0.1:0", "", "", true));
    }

    ScriptedNode(Path folder, NodeSize size, Member self) {
        NodeConfig config = NodeConfig.of(
                PeerOptions.of("test", self, self.peerAddress()),
                ConsensusOptions.of(folder, Map.of(self.id(), self.peerAddress())));
        AtomicReference<ScriptedConsensus> scripted = new AtomicReference<>();
        node = KestrelNode.start(
                config.withSize(size).withClock(this::wallTime).withOnFatal(fatal::add),
                (_, log, _, _) -> scripted.updateAndGet(_ -> new ScriptedConsensus(log, self)));
        consensus = Objects.requireNonNull(scripted.get());
        await(() -> store().status().ready());
    }

    private Instant wallTime() {
        Instant now = Instant.now();
        if (Thread.currentThread().getName().equals("kestrel-commit")) whenARoundReadsTheClock.run();
        return now;
    }

    ScriptedNode committingAtOnce() {
        consensus.commitsAtOnce = true;
        return this;
    }

    EventStore store() {
        return node.store();
    }

    CompletableFuture<AppendResult> send(Append append) {
        return send(append, PATIENCE);
    }

    CompletableFuture<AppendResult> send(Append append, Duration timeout) {
        return store().append(Group.of(append), Caller.within(1, timeout)).thenApply(List::getFirst);
    }

    /** As the gateway sends one: refused if its connection's share has no room, and charged until it is answered. */
    CompletableFuture<AppendResult> send(Append append, Caller caller, MemoryAccount.Share share) {
        Charge charge = share.tryCharge(
                Charge.ofRequest(append.events().getFirst().data().size(), 0));
        if (charge == null)
            return CompletableFuture.completedFuture(Unavailable.overloaded().asRefusal());
        return store().append(Group.of(append), caller.holding(charge))
                .whenComplete((_, _) -> charge.release())
                .thenApply(List::getFirst);
    }

    Committed commit(Append append) {
        return (Committed) send(append).join();
    }

    ReadResult read(Selection... selections) {
        return store().read(Read.of(selections), caller()).join();
    }

    List<Event> events() {
        return read(Selection.events(Query.ALL)).first().events().stream()
                .map(StoredEvent::event)
                .toList();
    }

    static Caller caller() {
        return Caller.within(1, PATIENCE);
    }

    static void await(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos >= 0) throw new AssertionError("waited too long at " + callers());
            LockSupport.parkNanos(1_000_000);
        }
    }

    /** A run's summary shows a failure's message, but not its stack. */
    private static List<String> callers() {
        return StackWalker.getInstance()
                .walk(frames -> frames.skip(2)
                        .filter(frame -> frame.getClassName().startsWith("io.kestrel.node"))
                        .map(frame -> frame.getFileName() + ":" + frame.getLineNumber())
                        .toList());
    }

    @Override
    public void close() {
        node.close();
        assertThat(fatal).isEmpty();
    }

    /** Repeats a call for as long as the cluster is unavailable. */
    static <T> T answerTo(Supplier<T> call) {
        List<T> answer = new ArrayList<>();
        await(() -> {
            try {
                return answer.add(call.get());
            } catch (UnavailableException _) {
                return false;
            }
        });
        return answer.getFirst();
    }
}
