package io.kestrel.node.api;

import io.kestrel.model.Delivery;
import io.kestrel.model.Matches;
import java.util.function.Supplier;

/** History and then live events, with no seam. It reads only when asked, so a slow subscriber slows only itself. */
public interface Subscription extends AutoCloseable {
    /** Stands around each read of a page, but not around the waits, so that a caller can make room for the page first. */
    interface PageGate {
        Matches read(Supplier<Matches> page);

        /** Throws if the reader has gone, so that a long search for its next page is ended. */
        default void requireOpen() {}

        /** Whether the reader can unpack the log's blocks by itself. */
        default boolean takesBlocks() {
            return false;
        }
    }

    /** Takes live events on the node's own thread, which spares waking the reader's. It must not block. */
    interface Shortcut {
        /**
         * Returns whether it has taken the delivery, whose events are a view of whole batches and not to be kept for long. What it
         * throws, {@link #next} throws.
         */
        boolean offer(Delivery delivery);

        /** Follows an offer that was taken, once all subscribers have had theirs and before {@link #next} can return. */
        default void flush() {}

        /** Whether what was flushed still waits for the thread that sends it. A slow reader is no such wait. */
        default boolean awaitsItsThread() {
            return false;
        }
    }

    /**
     * Blocks until events match, or for about half a second to report progress. Meant for a virtual thread.
     *
     * @throws UnavailableException if the subscription was closed or this node can no longer serve it
     */
    Delivery next(PageGate gate);

    /** Leaves out the appends before this time, which may lie in the future. It comes before any other call. */
    void beginAt(long sinceMillis);

    /** The node may use it while {@link #next} waits. */
    default void offerTo(Shortcut shortcut) {}

    default Delivery next() {
        return next(Supplier::get);
    }

    /** Safe from any thread; wakes a blocked {@link #next()}. Use this and not an interrupt. */
    @Override
    void close();
}
