package io.kestrel.node.consumer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;

/**
 * Defers the stored messages that a {@linkplain Dispatcher#isClogged clogged} dispatcher has no room to restore. It goes from the last
 * one backwards, so that no open message ever follows a deferred one on its key, wherever a change of leader interrupts it.
 */
final class StoredBacklog {
    private final Dispatcher dispatcher;
    private final Lock lock;
    private final Executor changing;
    /** The starts of the pages that are left. The first is the one that the dispatcher is restoring. */
    private final ArrayDeque<Long> pages = new ArrayDeque<>();

    private boolean hasAllPages;
    private List<StateChanges.Entry> page = new ArrayList<>();
    /** How many of that page's entries are left to look at. */
    private int left;

    /** @param changing runs a change of the deferrals, with the lock */
    StoredBacklog(Dispatcher dispatcher, Lock lock, Executor changing, long currentPage) {
        this.changing = changing;
        this.dispatcher = dispatcher;
        this.lock = lock;
        pages.add(currentPage);
    }

    boolean isDone() {
        return pages.isEmpty() && left == 0;
    }

    /** Reads one page or one message. */
    void step(StateLoader.Store store) {
        if (!hasAllPages) {
            List<StateChanges.Entry> next = store.page(pages.getLast() + StateChanges.PAGE_POSITIONS);
            hasAllPages = next.isEmpty();
            if (!hasAllPages) pages.add(Dispatcher.pageOf(next.getFirst().position()));
        } else if (left == 0) {
            long start = pages.removeLast();
            page = new ArrayList<>(pages.isEmpty() ? Dealer.holding(lock, dispatcher::unrestored) : store.page(start));
            left = page.size();
        } else {
            StateChanges.Entry entry = page.get(--left);
            if (!Dealer.holding(lock, () -> dispatcher.mayDefer(entry))) return;
            MessageOutline message =
                    store.outline(new long[] {entry.position()}).getFirst();
            if (!dispatcher.isOrdered(message)) return;
            page.remove(left);
            changing.execute(() -> dispatcher.deferStored(message, List.copyOf(page)));
        }
    }
}
