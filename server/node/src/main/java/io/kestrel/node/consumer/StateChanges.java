package io.kestrel.node.consumer;

import io.kestrel.model.ParkedMessage;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Takes what has changed in a consumer's durable state. All that one call of {@link Dispatcher#takeChanges} gives must commit together. */
interface StateChanges {
    /** Open messages are stored by the page, since a worker acknowledges neighbours together. */
    int PAGE_POSITIONS = 256;

    /** About what a row takes in a batch, without any text. */
    int ROW_BYTES = 64;

    /**
     * @param held whether a strict consumer has parked it
     * @param dueNanos when the delay of its nack ends
     */
    record Entry(long position, int failures, boolean held, OptionalLong dueNanos) {}

    void progress(ConsumerProgress progress);

    /** All workers that a new leader must hear before it deals. */
    void busyWorkers(List<Long> workers);

    /** All open messages of the page that begins at this position. There may be none. */
    void page(long start, List<Entry> open);

    /** @param position zero if the key is no longer deferred */
    void deferred(String key, long position);

    /**
     * @param message null if it is no longer parked
     * @param duringReplay the {@linkplain ConsumerProgress#replayId replay} that had begun when it was parked, or zero
     */
    void parked(long position, @Nullable ParkedMessage message, long duringReplay);
}
