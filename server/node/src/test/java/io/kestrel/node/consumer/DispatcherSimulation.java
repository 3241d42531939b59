package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Nack;
import io.kestrel.model.ParkedMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One consumer over a made-up log, with a store that commits late and leaders that die. It checks each promise as it goes. */
final class DispatcherSimulation {
    private static final long SECOND = 1_000_000_000;

    private record Commit(List<Runnable> changes, List<OpenMessage> settled, List<Long> acknowledged) {}

    final TreeMap<Long, MessageOutline> log = new TreeMap<>();
    /** As the committed changes have it. */
    final TreeMap<Long, ParkedMessage> parked = new TreeMap<>();
    /** Neither acknowledged nor discarded, by what has committed. */
    final TreeSet<Long> unacknowledged = new TreeSet<>();

    private final Map<String, TreeSet<Long>> unacknowledgedByKey = new HashMap<>();
    private final Set<Long> everParked = new HashSet<>();
    /** Until that has committed. */
    private final Set<Long> replayed = new HashSet<>();

    private final TreeMap<Long, List<StateChanges.Entry>> pages = new TreeMap<>();
    private final TreeMap<String, Long> deferred = new TreeMap<>();
    private final ArrayDeque<Commit> inFlight = new ArrayDeque<>();
    private final Map<Long, Lease> newestLease = new HashMap<>();
    /** How often each message has reached a worker. */
    private final Map<Long, Integer> handOvers = new HashMap<>();
    /** By the nacks that have committed. */
    private final Map<Long, Long> notBeforeNanos = new HashMap<>();

    private List<Runnable> nacks = new ArrayList<>();
    private ConsumerDefinition definition;
    private long mostBytes;
    /** Under this leader. */
    private long largestShare;

    private StateLoader loader;
    private boolean isLoading;
    private @Nullable Commit evicted;
    /** How far beyond twice its share the dispatcher may go. */
    long slackBytes = 2000;

    private ConsumerProgress progress = ConsumerProgress.startingAfter(0);
    private List<Long> acknowledged = new ArrayList<>();
    private List<Long> busyWorkers = List.of();
    private long head;
    private long leaders;
    long nowNanos;
    /** So many other events follow each message. */
    int gap = 1;

    boolean hasSlowReads;
    /** One by one. */
    long deferralsRead;
    /** For deferred messages. */
    long searches;
    /** What those have read. */
    long messagesSearched;

    Dispatcher dispatcher;

    DispatcherSimulation(ConsumerDefinition definition, long mostBytes) {
        this.definition = definition;
        this.mostBytes = mostBytes;
        changeLeader();
    }

    long append(int events, boolean goesAlone, String... keys) {
        long[] positions = LongStream.rangeClosed(head + 1, head + events).toArray();
        head += events + gap;
        log.put(
                positions[0],
                new MessageOutline(new EventPositions(positions), List.of(keys), goesAlone, 100 * events));
        unacknowledged.add(positions[0]);
        for (String key : keys)
            unacknowledgedByKey.computeIfAbsent(key, _ -> new TreeSet<>()).add(positions[0]);
        return positions[0];
    }

    /** What has not committed is lost. */
    void changeLeader() {
        inFlight.clear();
        newestLease.clear();
        replayed.clear();
        nacks = new ArrayList<>();
        largestShare = mostBytes;
        acknowledged = new ArrayList<>();
        dispatcher = new Dispatcher(definition, progress, mostBytes, ++leaders << 32);
        dispatcher.awaitWorkers(busyWorkers, nowNanos);
        loader = new StateLoader(dispatcher, new ReentrantLock());
        evicted = null;
        isLoading = loader.step(new Stored(1000));
    }

    void changeToALeaderWith(long bytes) {
        mostBytes = bytes;
        changeLeader();
    }

    void growShareTo(long bytes) {
        resizeShare(Math.max(mostBytes, bytes));
    }

    void resizeShare(long bytes) {
        mostBytes = bytes;
        largestShare = Math.max(largestShare, bytes);
        dispatcher.adjust(definition, mostBytes, 0);
    }

    void allowAttempts(int most) {
        definition = definition.maxAttempts(most);
        dispatcher.adjust(definition, mostBytes, 0);
    }

    private final class Stored implements StateLoader.Store {
        private final int most;

        Stored(int most) {
            this.most = most;
        }

        @Override
        public List<StateChanges.Entry> page(long start) {
            return pages.tailMap(start).values().stream()
                    .filter(page -> !page.isEmpty())
                    .findFirst()
                    .orElse(List.of());
        }

        @Override
        public List<MessageOutline> outline(long[] positions) {
            return LongStream.of(positions)
                    .limit(most)
                    .mapToObj(position -> Objects.requireNonNull(log.get(position)))
                    .toList();
        }

        @Override
        public boolean hasCurrentDeferrals() {
            return !inFlight.contains(evicted);
        }

        @Override
        public StateLoader.Deferrals deferrals(String afterKey, long roomBytes) {
            var some = new LinkedHashMap<String, Long>();
            // Without the slack, so that a few short keys are enough not to fit.
            long left = roomBytes - MemoryShare.SLACK_BYTES;
            for (var next : deferred.tailMap(afterKey, false).entrySet()) {
                left -= OrderKeys.heapBytes(next.getKey());
                if (left < 0 && !some.isEmpty()) return new StateLoader.Deferrals(some, false);
                some.put(next.getKey(), next.getValue());
            }
            return new StateLoader.Deferrals(some, true);
        }

        @Override
        public long deferredFrom(String key) {
            deferralsRead++;
            return deferred.getOrDefault(key, 0L);
        }

        @Override
        public MessageFinder.Found search(String key, long after, long through, int mostEvents) {
            int limit = Math.min(most, mostEvents);
            var found = log.tailMap(after + 1).values().stream()
                    .takeWhile(message -> message.first() <= through)
                    .filter(message -> message.orderKeys().contains(key))
                    .limit(limit)
                    .toList();
            searches++;
            messagesSearched += found.size();
            return new MessageFinder.Found(
                    found, found.size() < limit ? through : found.getLast().last());
        }

        @Override
        public MessageFinder.@Nullable Found searchAfter(long frontier) {
            if (frontier >= head) return null;
            var found = log.tailMap(frontier + 1).values().stream().limit(most).toList();
            return new MessageFinder.Found(
                    found, found.size() < most ? head : found.getLast().last());
        }

        @Override
        public boolean isParked(long position) {
            return parked.containsKey(position);
        }

        @Override
        public void record() {
            propose();
            evicted = inFlight.getLast();
        }

        @Override
        public boolean isTimeUp() {
            return most < 3 || hasSlowReads;
        }
    }

    void feed(int most) {
        var stored = new Stored(most);
        if (log.get(dispatcher.awaitingKeys()) instanceof MessageOutline whole) dispatcher.giveKeys(whole);
        for (long at = dispatcher.handlerAwaitingKeys(); at != 0; at = dispatcher.handlerAwaitingKeys())
            dispatcher.giveHandlerKeys(at, log.get(at));
        isLoading = loader.step(stored);
        if (loader.isDone()) dispatcher.unclog();
        if (dispatcher.keyToRefill() instanceof String key && loader.mayRefill(key, stored)) {
            var found = loader.findDeferred(key, stored);
            dispatcher.refill(key, found.messages(), found.searchedThrough());
        }
        if (dispatcher.wantsMore()) {
            List<MessageOutline> found = new ArrayList<>();
            for (var next = log.higherEntry(dispatcher.frontier());
                    next != null && found.size() < most;
                    next = log.higherEntry(next.getKey())) found.add(next.getValue());
            dispatcher.advance(
                    found, found.size() < most ? head : found.getLast().last());
        }
        dispatcher.onTime(nowNanos);
        assertThat(dispatcher.heapBytes()).isLessThan(2 * largestShare + slackBytes);
    }

    List<Dealt> deal(int most) {
        List<Dealt> dealt = offer(most, Long.MAX_VALUE);
        dealt.forEach(one -> handOver(one.lease(), true));
        return dealt;
    }

    void handOver(Lease lease, boolean leaderHears) {
        handOvers.merge(lease.position(), 1, Integer::sum);
        if (leaderHears) dispatcher.renew(lease, true, nowNanos);
    }

    /** To a node, which may never hand them on. */
    List<Dealt> offer(int most, long largestBytes) {
        return offer(most, largestBytes, RunningHandlers.NO_WORKER);
    }

    List<Dealt> offer(int most, long largestBytes, long worker) {
        List<Dealt> dealt = dispatcher.deal(new Demand(most, Long.MAX_VALUE, largestBytes, worker), true, nowNanos);
        for (Dealt one : dealt) {
            long position = one.positions()[0];
            assertThat(unacknowledged.contains(position))
                    .as("%d is dealt after its acknowledgement", position)
                    .isTrue();
            if (definition.strict() && !replayed.contains(position))
                assertThat(parked).as("dealt while it is parked").doesNotContainKey(position);
            assertThat(one.attempt()).isBetween(1, definition.maxAttempts());
            assertThat(one.attempt() - 1)
                    .as("attempts at %d", position)
                    .isLessThanOrEqualTo(handOvers.getOrDefault(position, 0));
            assertThat((long) one.eventBytes()).isLessThanOrEqualTo(largestBytes);
            assertThat(nowNanos)
                    .as("the delay of %d", position)
                    .isGreaterThanOrEqualTo(notBeforeNanos.getOrDefault(position, 0L));
            if (!mayBePassed(position)) requireItsTurn(Objects.requireNonNull(log.get(position)));
            newestLease.put(position, one.lease());
        }
        return dealt;
    }

    boolean mayBePassed(long position) {
        return !definition.strict() && everParked.contains(position);
    }

    private void requireItsTurn(MessageOutline message) {
        for (String key : message.orderKeys())
            assertThat(Objects.requireNonNull(unacknowledgedByKey.get(key)).headSet(message.first()))
                    .as("before %d on %s", message.first(), key)
                    .allMatch(this::mayBePassed);
        if (message.goesAlone())
            assertThat(unacknowledged.headSet(message.first())).allMatch(this::mayBePassed);
    }

    boolean acknowledge(Lease lease) {
        return onAcknowledged(lease, dispatcher.acknowledge(lease));
    }

    boolean acknowledgeByAppend(Lease lease) {
        return onAcknowledged(lease, dispatcher.acknowledgeByAppend(lease));
    }

    private boolean onAcknowledged(Lease lease, boolean held) {
        if (held) {
            assertThat(newestLease.remove(lease.position()))
                    .as("a stale receipt")
                    .isEqualTo(lease);
            acknowledged.add(lease.position());
        }
        return held;
    }

    void fail(Lease lease, Duration delay) {
        if (!dispatcher.giveBack(lease, Nack.failed("no", delay), nowNanos)) return;
        assertThat(newestLease.remove(lease.position())).isEqualTo(lease);
        long dueNanos = nowNanos + delay.toNanos();
        nacks.add(() -> notBeforeNanos.put(lease.position(), dueNanos));
    }

    void pass(long seconds) {
        nowNanos += seconds * SECOND;
        dispatcher.onTime(nowNanos);
    }

    void propose() {
        List<Runnable> changes = nacks;
        nacks = new ArrayList<>();
        var settled = dispatcher.takeChanges(new StateChanges() {
            @Override
            public void progress(ConsumerProgress next) {
                changes.add(() -> progress = next);
            }

            @Override
            public void busyWorkers(List<Long> workers) {
                changes.add(() -> busyWorkers = workers);
            }

            @Override
            public void page(long start, List<StateChanges.Entry> open) {
                changes.add(() -> pages.put(start, open));
            }

            @Override
            public void deferred(String key, long position) {
                changes.add(() -> deferred.compute(key, (_, _) -> position == 0 ? null : position));
            }

            @Override
            public void parked(long position, @Nullable ParkedMessage message, long duringReplay) {
                changes.add(() -> parked.compute(position, (_, _) -> message));
                if (message != null) assertThat(message.attempts()).isBetween(1, handOvers.getOrDefault(position, 0));
                changes.add(() -> notBeforeNanos.remove(position));
                changes.add(() -> everParked.add(position));
                changes.add(() -> replayed.remove(position));
            }
        });
        inFlight.add(new Commit(changes, settled, acknowledged));
        acknowledged = new ArrayList<>();
    }

    void commitOne() {
        if (!(inFlight.poll() instanceof Commit commit)) return;
        commit.changes().forEach(Runnable::run);
        for (long position : commit.acknowledged()) {
            assertThat(unacknowledged.remove(position))
                    .as("%d is acknowledged twice", position)
                    .isTrue();
            Objects.requireNonNull(log.get(position))
                    .orderKeys()
                    .forEach(key ->
                            Objects.requireNonNull(unacknowledgedByKey.get(key)).remove(position));
        }
        dispatcher.committed(commit.settled());
        assertThat(progress.parked()).isEqualTo(parked.size());
    }

    void commitAll() {
        if (dispatcher.hasChangesToRecord()) propose();
        while (!inFlight.isEmpty()) commitOne();
    }

    void unparkOne(boolean replay) {
        commitAll();
        if (!parked.isEmpty() && dispatcher.hasRoomToReplay()) unpark(parked.firstKey(), replay);
    }

    void unpark(long position, boolean replay) {
        MessageOutline message = Objects.requireNonNull(log.get(position));
        if (replay) {
            if (dispatcher.replay(message)) replayed.add(position);
        } else if (dispatcher.discard(message)) {
            acknowledged.add(position);
        }
    }

    void requireHonestProgress() {
        var left = unacknowledged.headSet(progress.frontier(), true).stream()
                .filter(position -> definition.strict() || !parked.containsKey(position))
                .toList();
        assertThat(progress.unsettledEvents())
                .isEqualTo(left.stream()
                        .mapToLong(position -> Objects.requireNonNull(log.get(position))
                                .events()
                                .count())
                        .sum());
        assertThat(left).allMatch(position -> position > progress.settledThrough());
    }

    /** Acknowledges all that it is dealt, except what the filter rejects, until nothing moves. No time passes. */
    void workOff(LongPredicate wanted) {
        for (int idleRounds = 0; idleRounds < 2; ) {
            long frontier = dispatcher.frontier();
            feed(1000);
            List<Dealt> dealt = deal(1000);
            dealt.stream()
                    .filter(one -> wanted.test(one.positions()[0]))
                    .forEach(one -> assertThat(acknowledge(one.lease())).isTrue());
            commitAll();
            boolean moved = isLoading
                    || !dealt.isEmpty()
                    || frontier != dispatcher.frontier()
                    || dispatcher.keyToRefill() != null;
            idleRounds = moved ? 0 : idleRounds + 1;
        }
    }

    ConsumerProgress progress() {
        return progress;
    }
}
