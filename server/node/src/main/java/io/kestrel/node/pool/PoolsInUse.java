package io.kestrel.node.pool;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.PoolLimits;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.work.Unavailable;
import io.kestrel.sequencer.pick.Chooser;
import io.kestrel.sequencer.pick.PoolState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pools that picks have named in one epoch. It belongs to the commit loop's thread, and never makes that wait.
 *
 * <pre>
 * QUEUED   -> READING    a round has ended. The index is asked for the pool and its rules, once it has reached that round.
 * READING  -> ADDING     the chooser takes in its tags, some in each round
 * ADDING   -> COUNTING   a round has ended. The chooser counts what follows it, and two indexes count what came before.
 * COUNTING -> READY      they agree
 * any      -> FAILED     picks are refused for a moment
 * </pre>
 *
 * A pool is dropped, in any state, when it or a rule on its tags changes. The next pick loads it again.
 */
public final class PoolsInUse {
    private static final int MOST_LOADING = 16;

    /** Beyond so many entries, those that are briefly idle go, and a token's names must prove to be pools before it adds more. */
    private static final int CROWDED = Chooser.MOST_POOLS / 4 * 3;

    private static final int MOST_UNPROVEN_IF_CROWDED = 2 * PoolLimits.POOLS_PER_PICK;

    /** While any pool is in use, every tag that commits is looked up among theirs. */
    private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(5);
    /** Where room is short. Those who have waited for a pool have been served by then. */
    private static final long BRIEFLY_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** What rests on one index is soon put to a second again. */
    private static final long ON_ONE_INDEX_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long FAILURE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** What a pick's pools come to. */
    public sealed interface Found {}

    public record Ready(List<PoolState> pools) implements Found {}

    public record Missing(String name) implements Found {}

    public record Failed(UnavailableException why) implements Found {}

    public record Loading() implements Found {}

    private enum State {
        QUEUED,
        READING,
        ADDING,
        COUNTING,
        READY,
        FAILED
    }

    private final class Entry {
        final String name;
        /** Of the pick that named it first. */
        final long token;

        final PoolMemory.Grant grant = loader.memory.new Grant();
        final List<RuleChange> changesWhileReading = new ArrayList<>(0);
        State state = State.QUEUED;

        /** From ADDING on, unless there is no such pool. */
        @Nullable
        PoolState pool;

        UnavailableException failure = Unavailable.overloaded();
        long usedNanos;
        OptionalLong endNanos = OptionalLong.empty();
        volatile boolean isDropped;

        Entry(String name, long token) {
            this.name = name;
            this.token = token;
        }
    }

    private final PoolLoader loader;
    private final Chooser chooser;
    private final BooleanSupplier hasEpochEnded;
    private final Consumer<Runnable> toCommitLoop;

    /** The longest unused comes first. */
    private final SequencedMap<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    /** By token. They are served in rotation. */
    private final SequencedMap<Long, Queue<Entry>> queued = new LinkedHashMap<>();

    /** By token, its entries that have no pool, or none yet. Anyone who may append can make those up. */
    private final Map<Long, Integer> unproven = new HashMap<>();

    private final Queue<Entry> adding = new ArrayDeque<>();
    /** Dropped, and still known to the chooser. */
    private final Queue<Entry> leaving = new ArrayDeque<>();

    private int loading;

    /** @param toCommitLoop runs a task in the next round, after which waiting picks may try again */
    public PoolsInUse(
            PoolLoader loader, Chooser chooser, BooleanSupplier hasEpochEnded, Consumer<Runnable> toCommitLoop) {
        this.loader = loader;
        this.chooser = chooser;
        this.hasEpochEnded = hasEpochEnded;
        this.toCommitLoop = toCommitLoop;
    }

    /** It begins to load those that are not in use. */
    public Found find(List<String> names, long token, long nowNanos) {
        List<PoolState> pools = new ArrayList<>(names.size());
        Found obstacle = null;
        for (String name : names) {
            if (!(entryOf(name, token, nowNanos) instanceof Entry entry)) return new Failed(Unavailable.overloaded());
            if (entry.state == State.FAILED) return new Failed(entry.failure);
            if (entry.state != State.READY) obstacle = new Loading();
            else if (entry.pool != null) pools.add(entry.pool);
            else if (obstacle == null) obstacle = new Missing(name);
        }
        return obstacle == null ? new Ready(pools) : obstacle;
    }

    /** Null if there is no room for another. */
    private @Nullable Entry entryOf(String name, long token, long nowNanos) {
        Entry entry = entries.get(name);
        if (entry != null && entry.endNanos.isPresent() && nowNanos - entry.endNanos.getAsLong() > 0) drop(entry);
        if (entry == null || entry.isDropped) {
            if (entries.size() + leaving.size() >= Chooser.MOST_POOLS) return null;
            if (entries.size() > CROWDED && unproven.getOrDefault(token, 0) >= MOST_UNPROVEN_IF_CROWDED) return null;
            entry = new Entry(name, token);
            entries.put(name, entry);
            addUnproven(token, 1);
            queued.computeIfAbsent(token, _ -> new ArrayDeque<>()).add(entry);
        }
        entry.usedNanos = nowNanos;
        return entry;
    }

    private void addUnproven(long token, int more) {
        if (unproven.merge(token, more, Integer::sum) == 0) unproven.remove(token);
    }

    public void onPoolChanged(String name) {
        if (entries.get(name) instanceof Entry entry) drop(entry);
    }

    public void onRuleChanged(RuleChange change) {
        for (Entry entry : List.copyOf(entries.values())) {
            if (entry.state == State.READING) entry.changesWhileReading.add(change);
            else if (entry.pool != null && entry.pool.layout().mayBeChangedBy(change)) drop(entry);
        }
    }

    public boolean hasWork() {
        return !adding.isEmpty() || !leaving.isEmpty() || (!queued.isEmpty() && loading < MOST_LOADING);
    }

    /** @param tip of the log as it has been sequenced, which must be the end of a batch */
    public void endRound(ChainHead tip, long nowNanos) {
        dropIdle(nowNanos, loader.memory.comfortableBytes());
        while (leaving.peek() instanceof Entry entry && chooser.tryToRemove(Objects.requireNonNull(entry.pool)))
            leaving.remove().grant.release();

        while (adding.peek() instanceof Entry entry
                && (entry.isDropped || entry.pool == null || chooser.tryToAdd(entry.pool))) {
            if (!adding.remove().isDropped) count(entry, tip);
        }
        while (loading < MOST_LOADING && !queued.isEmpty()) {
            Map.Entry<Long, Queue<Entry>> next = queued.pollFirstEntry();
            Entry entry = next.getValue().remove();
            if (!next.getValue().isEmpty()) queued.putLast(next.getKey(), next.getValue());
            if (!entry.isDropped) read(entry, tip);
        }
    }

    private void read(Entry entry, ChainHead tip) {
        entry.state = State.READING;
        loading++;
        var reading = loader.survey.read(entry.name, tip, entry.grant).thenApply(found -> found.map(PoolState::new));
        afterwards(entry, reading, found -> {
            PoolState pool = found.orElse(null);
            if (pool != null && entry.changesWhileReading.stream().anyMatch(pool.layout()::mayBeChangedBy)) {
                drop(entry);
                return;
            }
            entry.changesWhileReading.clear();
            entry.pool = pool;
            if (pool != null) addUnproven(entry.token, -1);
            entry.state = State.ADDING;
            adding.add(entry);
        });
    }

    private void count(Entry entry, ChainHead tip) {
        entry.state = State.COUNTING;
        PoolState pool = entry.pool;
        if (pool != null) pool.followFromHere();
        BooleanSupplier isCurrent = () -> !entry.isDropped && !hasEpochEnded.getAsBoolean();
        afterwards(entry, loader.count(entry.name, pool == null ? null : pool.layout(), tip, isCurrent), counted -> {
            if (pool != null) pool.addEarlier(counted.balances());
            settle(entry, State.READY);
            if (!counted.isAgreed()) entry.endNanos = OptionalLong.of(entry.usedNanos + ON_ONE_INDEX_NANOS);
        });
    }

    private <T> void afterwards(Entry entry, CompletableFuture<T> step, Consumer<T> next) {
        var _ = step.whenComplete((result, failure) -> {
            UnavailableException why =
                    failure == null ? null : loader.workers.failures().explain(failure);
            toCommitLoop.accept(() -> {
                if (entry.isDropped) return;
                if (why == null) next.accept(result);
                else fail(entry, why);
            });
        });
    }

    private void fail(Entry entry, UnavailableException why) {
        entry.failure = why;
        settle(entry, State.FAILED);
        entry.endNanos = OptionalLong.of(entry.usedNanos + FAILURE_NANOS);
        if (entry.pool == null) entry.grant.release();
        if (entry.grant.hasRefused() && !entry.grant.canNeverFit()) dropIdle(entry.usedNanos, 0);
    }

    private void settle(Entry entry, State last) {
        if (isLoading(entry)) loading--;
        entry.state = last;
        entry.usedNanos = loader.workers.env().nanoTime();
        if (!entry.isDropped) entries.putLast(entry.name, entry);
    }

    private static boolean isLoading(Entry entry) {
        return entry.state == State.READING || entry.state == State.ADDING || entry.state == State.COUNTING;
    }

    private void dropIdle(long nowNanos, long mostBytes) {
        if (entries.isEmpty()) return;
        long excessBytes = loader.memory.usedBytes() - mostBytes;
        for (Entry entry : leaving) excessBytes -= entry.grant.bytes();
        while (entries.firstEntry() instanceof Map.Entry<String, Entry> first) {
            Entry oldest = first.getValue();
            boolean isShort = excessBytes > 0 || entries.size() > CROWDED;
            boolean isAwaited = isLoading(oldest) || oldest.state == State.QUEUED;
            if (isAwaited || nowNanos - oldest.usedNanos < (isShort ? BRIEFLY_IDLE_NANOS : IDLE_NANOS)) return;
            excessBytes -= oldest.grant.bytes();
            drop(oldest);
        }
    }

    private void drop(Entry entry) {
        entry.isDropped = true;
        entries.remove(entry.name);
        settle(entry, State.FAILED);
        if (entry.pool == null) {
            addUnproven(entry.token, -1);
            entry.grant.release();
        } else {
            entry.pool.drop();
            leaving.add(entry);
        }
    }

    /** Its chooser is thrown away with it. */
    public void close() {
        List.copyOf(entries.values()).forEach(this::drop);
        leaving.forEach(entry -> entry.grant.release());
    }
}
