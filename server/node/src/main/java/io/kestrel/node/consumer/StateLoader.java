package io.kestrel.node.consumer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link Dispatcher} the state that an earlier leader stored, which may be far more than this one has room for.
 *
 * <p>The open messages come first, in order, and more as those are settled. The deferrals come all at once if they fit. While they do
 * not, it makes passes over them in the index, and lends the dispatcher a few at a time, whose messages are worked off.
 *
 * <p>The keys that a strict consumer's parked messages hold may never be freed. If those crowd the dispatcher, it {@linkplain HeldMessages
 * evicts} them, and the deferrals go back to the index. The frontier then moves on, with a look-up of each key that it meets.
 *
 * <p>For one thread, which reads without the lock. Only that thread changes deferrals.
 */
final class StateLoader {
    /** Beyond this, a step lends only the keys of the messages that it has found. */
    private static final int LENT_BYTES = 64 << 10;

    private static final int MOST_LENT_FREED_KEYS = 256;
    private static final int MOST_AWAITED_KEYS = 64;
    private static final int FEW_KEYS = 16;

    /** @param isLast whether no key follows these */
    record Deferrals(SequencedMap<String, Long> from, boolean isLast) {}

    /** The log and the index, for one step. */
    interface Store {
        /** The open messages of the first page that begins here or later. Empty if there is none. */
        List<StateChanges.Entry> page(long start);

        /** The messages at the first few of these positions. */
        List<MessageOutline> outline(long[] positions);

        /** Whether the deferrals and the pages can be read as they were last {@linkplain #record recorded}. */
        boolean hasCurrentDeferrals();

        /** Those after a key, up to so much heap, but at least one. */
        Deferrals deferrals(String afterKey, long mostBytes);

        /** Zero if it is not deferred. */
        long deferredFrom(String key);

        MessageFinder.Found search(String key, long after, long through, int mostEvents);

        /** The next messages. Null at the end of the log. */
        MessageFinder.@Nullable Found searchAfter(long frontier);

        boolean isParked(long position);

        /** Takes the dispatcher's changes for the log. It is called with the lock. */
        void record();

        boolean isTimeUp();
    }

    private enum Stage {
        MESSAGES,
        DEFERRALS,
        DONE
    }

    private final Dispatcher dispatcher;
    private final FreedKeys freed;
    private final Lock lock;
    private Stage stage = Stage.MESSAGES;
    private long nextPage;
    /** Null until the dispatcher is first clogged. */
    private @Nullable StoredBacklog backlog;

    private final List<Predicate<Store>> tasks = List.of(this::refillFreedKeys, this::pass, this::advance);
    private int lastTask;
    /** Whether it has seen that the deferrals do not fit, or evicted them. */
    private boolean hasLeftDeferrals;

    /** The last key that this pass has dealt with. Null between passes. */
    private @Nullable String passed;
    // Another pass is of use only once one of these differs.
    private boolean hasChangedDeferrals = true;
    private long departuresAtPass;
    private long roomAtPass;

    /** Whether a deferral has changed since they were last evicted. The commit loop may have taken the change meanwhile. */
    private boolean isIndexStale;

    /** By a message's position, the index of the key that it last waited for. It only says which key to look at first. */
    private final Map<Long, Integer> awaitedKeys = new HashMap<>();

    StateLoader(Dispatcher dispatcher, Lock lock) {
        this.dispatcher = dispatcher;
        this.freed = dispatcher.freedKeys();
        this.lock = lock;
        this.nextPage = Dispatcher.pageOf(dispatcher.progress().settledThrough());
    }

    boolean hasAllMessages() {
        return stage != Stage.MESSAGES;
    }

    boolean isDone() {
        return stage == Stage.DONE;
    }

    /** Returns whether it could go on at once. */
    boolean step(Store store) {
        if (locked(dispatcher::takeUnparkedEvicted) || (stage == Stage.DONE && wantsToEvict())) {
            leaveDeferralsToIndex(store);
            return true;
        }
        return switch (stage) {
            case MESSAGES -> store.hasCurrentDeferrals() && restoreMessages(store);
            case DEFERRALS -> store.hasCurrentDeferrals() && workFromIndex(store);
            case DONE -> false;
        };
    }

    /** Nothing is refilled until the index has all that has changed, and so shows which messages are parked. */
    private void leaveDeferralsToIndex(Store store) {
        if (stage == Stage.DONE) {
            change(dispatcher::giveUpDeferrals);
            stage = Stage.DEFERRALS;
            hasLeftDeferrals = true;
            // The frontier comes next, or the deferrals could return before it has passed what stopped it.
            lastTask = tasks.size() - 2;
        }
        isIndexStale = true;
        evictDeferrals(store);
    }

    private boolean wantsToEvict() {
        return locked(dispatcher::wantsToEvict);
    }

    /** Whether the frontier must not wait for the deferrals to fit. */
    private boolean hasStuckKeys() {
        return locked(dispatcher::hasParkedKeys);
    }

    /** The tasks take turns, since each may leave the index stale for the next. */
    private boolean workFromIndex(Store store) {
        if (wantsToEvict() || (hasStuckKeys() && locked(dispatcher::isClogged))) {
            makeRoom();
            evictDeferrals(store);
            return true;
        }
        for (int tried = 0; tried < tasks.size(); tried++) {
            lastTask = (lastTask + 1) % tasks.size();
            if (tasks.get(lastTask).test(store)) return true;
        }
        return false;
    }

    private void makeRoom() {
        change(wantsToEvict() ? dispatcher::evictParked : dispatcher::unclog);
    }

    private boolean restoreMessages(Store store) {
        if (backlog != null && !backlog.isDone()) return unclog(store);
        do {
            long[] positions = locked(dispatcher::unrestored).stream()
                    .mapToLong(StateChanges.Entry::position)
                    .toArray();
            if (positions.length > 0) {
                if (!locked(dispatcher::hasRoomToRestore))
                    return (locked(dispatcher::isClogged) || wantsToEvict()) && unclog(store);
                List<MessageOutline> outlines = store.outline(positions);
                change(() -> dispatcher.reopen(outlines));
                continue;
            }
            List<StateChanges.Entry> page = store.page(nextPage);
            change(() -> dispatcher.restore(page));
            if (page.isEmpty()) {
                change(dispatcher::restoredAllMessages);
                stage = Stage.DEFERRALS;
                return step(store);
            }
            nextPage = Dispatcher.pageOf(page.getFirst().position()) + StateChanges.PAGE_POSITIONS;
        } while (!store.isTimeUp());
        return true;
    }

    /** The ends of the stuck keys' lines are still in the index, so those are deferred first. */
    private boolean unclog(Store store) {
        if (backlog == null)
            backlog = new StoredBacklog(dispatcher, lock, this::change, nextPage - StateChanges.PAGE_POSITIONS);
        try {
            while (!backlog.isDone()) {
                backlog.step(store);
                if (store.isTimeUp() || locked(dispatcher::unrecordedBytes) >= LENT_BYTES) return true;
            }
            makeRoom();
            return true;
        } finally {
            evictDeferrals(store);
        }
    }

    private void evictDeferrals(Store store) {
        change(() -> {
            if (isIndexStale || dispatcher.hasUnrecordedDeferrals()) {
                isIndexStale = false;
                hasChangedDeferrals = true;
                store.record();
            }
            dispatcher.evictDeferrals();
        });
    }

    private boolean pass(Store store) {
        return passed == null ? beginPass(store) : goOnWithPass(passed, store);
    }

    private boolean beginPass(Store store) {
        long room = locked(dispatcher::roomForStoredDeferrals);
        long departures = locked(dispatcher::departures);
        boolean hasLostKeys = locked(freed::hasLostSome);
        if (!hasLostKeys && !hasChangedDeferrals && departures == departuresAtPass && room < 2 * roomAtPass)
            return false;
        boolean hasStuckKeys = hasStuckKeys();
        Deferrals all = store.deferrals(
                "",
                hasStuckKeys && hasLeftDeferrals
                        ? Math.min(LENT_BYTES, locked(dispatcher::roomForEvictedDeferrals))
                        : room);
        hasLeftDeferrals = !all.isLast();
        hasChangedDeferrals = false;
        departuresAtPass = departures;
        roomAtPass = room;
        if (all.isLast()) {
            change(() -> dispatcher.restoreDeferrals(all.from(), true));
            stage = Stage.DONE;
        } else if (!hasStuckKeys || hasLostKeys) {
            change(freed::clear);
            passed = "";
        }
        return true;
    }

    private boolean goOnWithPass(String afterKey, Store store) {
        if (!locked(dispatcher::hasRoomToRefill)) return false;
        Deferrals next = store.deferrals(afterKey, LENT_BYTES);
        Set<String> lent = new HashSet<>(next.from().keySet());
        try {
            change(() -> dispatcher.restoreDeferrals(next.from(), false));
            boolean mustStop = false;
            for (String key : next.from().keySet()) {
                if (mustStop) return true;
                change(() -> dispatcher.refillIfFree(key));
                while (locked(() -> dispatcher.wantsRefill(key))) {
                    if (mustStop) return true;
                    refill(key, lent, store);
                    mustStop = store.isTimeUp()
                            || lent.size() > 2 * next.from().size()
                            || !locked(dispatcher::hasRoomToRefill);
                }
                passed = key;
            }
            if (next.isLast()) passed = null;
            return true;
        } finally {
            evictDeferrals(store);
        }
    }

    private boolean refillFreedKeys(Store store) {
        if (locked(() -> freed.isEmpty() || !dispatcher.hasRoomToRefill())) return false;
        Set<String> lent = new HashSet<>();
        try {
            while (locked(() -> Optional.ofNullable(freed.poll())).orElse(null) instanceof String key) {
                lend(List.of(key), lent, store);
                change(() -> dispatcher.refillIfFree(key));
                do {
                    if (locked(() -> dispatcher.wantsRefill(key))) refill(key, lent, store);
                    if (store.isTimeUp() || lent.size() > MOST_LENT_FREED_KEYS || !locked(dispatcher::hasRoomToRefill))
                        return true;
                } while (locked(() -> dispatcher.wantsRefill(key)));
            }
            return true;
        } finally {
            evictDeferrals(store);
        }
    }

    private boolean advance(Store store) {
        if (!hasLeftDeferrals || !hasStuckKeys() || !locked(dispatcher::hasRoomToAdvance)) return false;
        if (!(store.searchAfter(dispatcher.frontier()) instanceof MessageFinder.Found found)) return false;
        Set<String> deferred = keysOf(found).stream()
                .filter(key -> store.deferredFrom(key) != 0)
                .collect(Collectors.toSet());
        change(() -> dispatcher.advance(found.messages(), found.searchedThrough(), deferred));
        evictDeferrals(store);
        return true;
    }

    /** For a key that wants a refill. Returns false, and it wants none any more, if its next message is parked. */
    boolean mayRefill(String key, Store store) {
        long from = dispatcher.deferredFrom(key);
        boolean isHeld = locked(dispatcher::hasParkedKeys)
                && store.isParked(from)
                && store.outline(new long[] {from}).getFirst().orderKeys().contains(key);
        if (isHeld) Dealer.runHolding(lock, () -> dispatcher.skipRefill(key));
        return !isHeld;
    }

    /** The key's next few deferred messages. */
    MessageFinder.Found findDeferred(String key, Store store) {
        return store.search(
                key, dispatcher.deferredFrom(key) - 1, dispatcher.frontier(), locked(() -> dispatcher.refillSize(key)));
    }

    /** @param lent the keys of which the dispatcher knows better than the index */
    private void refill(String key, Set<String> lent, Store store) {
        if (!mayRefill(key, store)) return;
        MessageFinder.Found found = findDeferred(key, store);
        if (!found.messages().isEmpty() && awaitsAnotherKey(found.messages().getFirst(), key, lent, store)) {
            MessageOutline first = found.messages().getFirst();
            change(() -> dispatcher.refill(key, List.of(first), first.last()));
            return;
        }
        lend(keysOf(found), lent, store);
        change(() -> dispatcher.refill(key, found.messages(), found.searchedThrough()));
    }

    /** It lends no key beyond the first that shows it. Otherwise a pass would read all keys of a wide message for each of them. */
    private boolean awaitsAnotherKey(MessageOutline message, String key, Set<String> lent, Store store) {
        List<String> keys = message.orderKeys();
        int first = awaitedKeys.getOrDefault(message.first(), 0);
        for (int tried = 0; tried < keys.size(); tried++) {
            int index = (first + tried) % keys.size();
            String other = keys.get(index);
            lend(List.of(other), lent, store);
            if (other.equals(key) || dispatcher.deferredFrom(other) == message.first()) continue;
            // Narrow messages are cheap without it, and would crowd the wide ones out.
            if (tried > FEW_KEYS) {
                if (awaitedKeys.size() == MOST_AWAITED_KEYS) awaitedKeys.clear();
                awaitedKeys.put(message.first(), index);
            }
            return true;
        }
        return false;
    }

    private void lend(List<String> keys, Set<String> lent, Store store) {
        Map<String, Long> stored = new LinkedHashMap<>();
        for (String key : keys) {
            if (lent.add(key)) stored.put(key, store.deferredFrom(key));
        }
        change(() -> dispatcher.restoreDeferrals(stored, false));
    }

    private static List<String> keysOf(MessageFinder.Found found) {
        return found.messages().stream()
                .flatMap(message -> message.orderKeys().stream())
                .distinct()
                .toList();
    }

    private <T> T locked(Supplier<T> work) {
        return Dealer.holding(lock, work);
    }

    private void change(Runnable work) {
        Dealer.runHolding(lock, () -> {
            work.run();
            isIndexStale |= dispatcher.hasUnrecordedDeferrals();
        });
    }
}
