package io.kestrel.node.consumer;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link Dispatcher} the state that an earlier leader stored, which may be far more than this one has room for.
 *
 * <p>The open messages come first, in order, and more as those are settled. The deferrals come all at once if they fit. While they do
 * not, it makes passes over them in the index, and lends the dispatcher a few at a time, whose messages are worked off.
 *
 * <p>For one thread, which reads without the lock. Only that thread changes deferrals.
 */
final class StateLoader {
    /** Beyond this, a step lends only the keys of the messages that it has found. */
    private static final int LENT_BYTES = 64 << 10;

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

        MessageFinder.Found search(String key, long after, long through);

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
    private final Lock lock;
    private Stage stage = Stage.MESSAGES;
    private long nextPage;
    /** Null until the dispatcher is first clogged. */
    private @Nullable StoredBacklog backlog;

    /** The last key that this pass has dealt with. Null between passes. */
    private @Nullable String passed;
    // Another pass is of use only once one of these differs.
    private boolean hasChangedDeferrals = true;
    private long departuresAtPass;
    private long roomAtPass;

    /** Whether a deferral has changed since they were last evicted. The commit loop may have taken the change meanwhile. */
    private boolean isIndexStale;

    StateLoader(Dispatcher dispatcher, Lock lock) {
        this.dispatcher = dispatcher;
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
        return switch (stage) {
            case MESSAGES -> store.hasCurrentDeferrals() && restoreMessages(store);
            case DEFERRALS ->
                store.hasCurrentDeferrals() && (passed == null ? beginPass(store) : goOnWithPass(passed, store));
            case DONE -> false;
        };
    }

    private boolean restoreMessages(Store store) {
        if (backlog != null && !backlog.isDone()) return unclog(store);
        do {
            long[] positions = locked(dispatcher::unrestored).stream()
                    .mapToLong(StateChanges.Entry::position)
                    .toArray();
            if (positions.length > 0) {
                if (!locked(dispatcher::hasRoomToRestore)) return locked(dispatcher::isClogged) && unclog(store);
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
            change(dispatcher::unclog);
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

    private boolean beginPass(Store store) {
        long room = locked(dispatcher::roomForStoredDeferrals);
        long departures = locked(dispatcher::departures);
        if (!hasChangedDeferrals && departures == departuresAtPass && room < 2 * roomAtPass) return false;
        Deferrals all = store.deferrals("", room);
        hasChangedDeferrals = false;
        departuresAtPass = departures;
        roomAtPass = room;
        if (all.isLast()) {
            change(() -> dispatcher.restoreDeferrals(all.from(), true));
            stage = Stage.DONE;
        } else {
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

    /** @param lent the keys of which the dispatcher knows better than the index */
    private void refill(String key, Set<String> lent, Store store) {
        MessageFinder.Found found = store.search(key, dispatcher.deferredFrom(key) - 1, dispatcher.frontier());
        Map<String, Long> others = new LinkedHashMap<>();
        for (MessageOutline message : found.messages()) {
            for (String other : message.orderKeys()) {
                if (lent.add(other)) others.put(other, store.deferredFrom(other));
            }
        }
        change(() -> {
            dispatcher.restoreDeferrals(others, false);
            dispatcher.refill(key, found.messages(), found.searchedThrough());
        });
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
