package io.kestrel.node.read;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleList;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Snapshot;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.Readiness;
import io.kestrel.node.work.ColdLookUps;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Workers;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds a view of the index that reaches far enough, and answers from it. */
public final class Reads {
    /** An answer in one piece stays well within a message. It is held several times over, which a small heap cannot afford. */
    private static final int ANSWER_BYTES = Runtime.getRuntime().maxMemory() < 128 << 20 ? 256 << 10 : 3 << 20;

    private static final int MOST_POINT_SELECTIONS = 16;

    private final Readiness readiness;
    private final AppliedLog applied;
    private final IndexedLog indexed;
    private final ReadIndex readIndex;
    private final FairPool pool;
    private final ColdLookUps coldLookUps;
    private final Failures failures;
    private final BalanceReads balances;
    private final Queue<Runnable> awaitingNextView = new ConcurrentLinkedQueue<>();

    public Reads(Readiness readiness, AppliedLog applied, IndexedLog indexed, ReadIndex readIndex, Workers workers) {
        this.readiness = readiness;
        this.applied = applied;
        this.indexed = indexed;
        this.readIndex = readIndex;
        this.pool = workers.reads();
        this.coldLookUps = workers.coldLookUps();
        this.failures = workers.failures();
        this.balances = new BalanceReads(this, readiness, indexed, pool);
        indexed.onAdvance(this::signalNextView);
    }

    /** Null while this node may not answer reads. */
    public @Nullable IndexView viewInMemory() {
        return readiness.isReady() && indexed.current() instanceof IndexView view ? view.withoutFileReads() : null;
    }

    /** These gather on the leader too, where each would otherwise begin a round of heartbeats. */
    public CompletableFuture<FreshHead> freshHead() {
        return readIndex.joinNextQuestion();
    }

    public void onNextView(Runnable signal) {
        awaitingNextView.add(signal);
    }

    /** Those who sign up again meanwhile wait for the next view. There is one for each event loop, so counting them is cheap. */
    private void signalNextView() {
        for (int left = awaitingNextView.size(); left > 0 && awaitingNextView.poll() instanceof Runnable signal; left--)
            signal.run();
    }

    public CompletableFuture<ReadResult> read(Read read, Caller caller) {
        try {
            if (isPointRead(read) && fromMemory(read) instanceof ReadResult result)
                return CompletableFuture.completedFuture(result);
        } catch (OutOfTimeException miss) {
            var cold = new Cold(this, read, caller, new CompletableFuture<>());
            if (coldLookUps.offer(miss, caller, cold)) return cold.answer;
        }
        return readInPool(read, caller);
    }

    private record Cold(Reads reads, Read read, Caller caller, CompletableFuture<ReadResult> answer)
            implements ColdLookUps.Request {
        @Override
        public void tryAgain() {
            try {
                if (reads.fromMemory(read) instanceof ReadResult result) answer.complete(result);
                else goToPool(caller);
            } catch (OutOfTimeException miss) {
                throw miss;
            } catch (RuntimeException failure) {
                answer.completeExceptionally(reads.failures.explain(failure));
            }
        }

        @Override
        public void goToPool(Caller hurried) {
            reads.readInPool(read, caller).whenComplete((result, failure) -> {
                if (failure == null) answer.complete(result);
                else answer.completeExceptionally(failure);
            });
        }
    }

    private CompletableFuture<ReadResult> readInPool(Read read, Caller caller) {
        return inPool(
                read.consistency(), caller, view -> answer(read, view, new PageReader(view, applied, ANSWER_BYTES)));
    }

    /** The shape of a decision's read: the counts or latest events of a few tags. Handing it to another thread costs more than it does. */
    private static boolean isPointRead(Read read) {
        if (read.selections().size() > MOST_POINT_SELECTIONS) return false;
        for (int i = 0; i < read.selections().size(); i++) {
            Selection selection = read.selections().get(i);
            if (!selection.times().isAlways()) return false;
            List<Query.Item> items = selection.query().items();
            if (items.size() != 1
                    || items.getFirst().tags().size() > 1
                    || items.getFirst().types().size() > MOST_POINT_SELECTIONS) return false;
            if (selection.mode().returnsEvents() && selection.limit() > 1) return false;
        }
        return true;
    }

    /**
     * Null if it would have to wait for a head. Failures too are left to the usual way.
     *
     * @throws OutOfTimeException if it would have to wait for the disk, or for a long walk
     */
    private @Nullable ReadResult fromMemory(Read read) {
        if (!(read.consistency() instanceof Consistency.AtLeast(Position least))
                || !readiness.isReady()
                || !(indexed.current() instanceof IndexView view)
                || view.head() < least.value()) return null;
        try {
            return TimeLimit.briefly(() -> answer(read, view, PageReader.fromMemory(view, applied)));
        } catch (DamagedIndexException | IndexClosedException _) {
            return null;
        }
    }

    private static ReadResult answer(Read read, IndexView view, PageReader reader) {
        Matches[] matches = new Matches[read.selections().size()];
        for (int i = 0; i < matches.length; i++)
            matches[i] = reader.select(read.selections().get(i));
        return new ReadResult(Position.of(view.head()), List.of(matches));
    }

    public CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency, Caller caller) {
        return inPool(consistency, caller, view -> {
            AppendResult earlier = new IndexHistory(view).lookUp(key);
            return new KeyLookup(
                    Position.of(view.head()),
                    earlier instanceof AppendResult.Committed committed ? committed : null,
                    earlier instanceof AppendResult.Declined declined ? declined : null);
        });
    }

    public CompletableFuture<RuleList> rules(String afterName, Consistency consistency, Caller caller) {
        return inPool(consistency, caller, view -> RuleReads.list(view, afterName));
    }

    public BalanceReads balances() {
        return balances;
    }

    public CompletableFuture<RuleViolations> checkRule(Rule rule, String afterTag, Caller caller) {
        return inPool(Consistency.FRESH, caller, view -> RuleReads.check(view, rule, afterTag));
    }

    /** The events at these committed positions, one append's after another's. */
    public CompletableFuture<List<StoredEvent>> appends(List<long[]> positions, Caller caller) {
        long furthest =
                positions.stream().mapToLong(own -> own[own.length - 1]).max().orElse(0);
        return inPool(
                Consistency.atLeast(Position.of(furthest)),
                caller,
                view -> new PageReader(view, applied, ANSWER_BYTES).appends(positions));
    }

    public CompletableFuture<Snapshot> snapshot(Consistency consistency, Caller caller) {
        return reach(consistency, caller).thenApply(view -> new LogSnapshot(view, applied, pool, failures));
    }

    public CompletableFuture<IndexView> reach(Consistency consistency, Caller caller) {
        if (!readiness.isReady()) return CompletableFuture.failedFuture(readiness.refusal());
        return switch (consistency) {
            case Consistency.AtLeast(Position position) -> indexed.reach(position.value(), caller);
            case Consistency.Fresh() ->
                readIndex
                        .get(caller)
                        .thenCompose(
                                head -> indexed.reach(head.position(), head.timestampMillis(), caller.deadlineNanos()));
        };
    }

    /** Takes the view only when the work begins: the newer a decision's head, the fewer its conflicts. */
    public <T> CompletableFuture<T> inPool(Consistency consistency, Caller caller, Function<IndexView, T> answer) {
        return reach(consistency, caller)
                .thenCompose(_ -> pool.submit(caller, () -> answer.apply(readiness.require())));
    }
}
