package io.kestrel.node.api;

import io.kestrel.model.Delivery;
import io.kestrel.model.Matches;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** History and then live events, with no seam. It reads only when asked, so a slow subscriber slows only itself. */
public interface Subscription extends AutoCloseable {
    /** Stands around each read of a page, but not around the waits, so that a caller can make room for the page first. */
    interface PageGate {
        Matches read(Supplier<Matches> page);

        /** Throws if the reader has gone, so that a long search for its next page is ended. */
        default void requireOpen() {}
    }

    /**
     * Blocks until events match, or for about half a second to report progress. Meant for a virtual thread.
     *
     * @throws UnavailableException if the subscription was closed or this node can no longer serve it
     */
    Delivery next(PageGate gate);

    /**
     * While {@link #next} waits, the node may offer new events to {@code shortcut} on a thread of its own, which spares
     * waking the reader's. They are a view of whole batches, and not to be kept. It must not block, and returns whether it has sent the delivery. What it throws, {@code next} throws.
     */
    default void offerTo(Predicate<Delivery> shortcut) {}

    default Delivery next() {
        return next(Supplier::get);
    }

    /** Safe from any thread; wakes a blocked {@link #next()}. Use this and not an interrupt. */
    @Override
    void close();
}
