package io.kestrel.node.api;

import io.kestrel.model.Consistency;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Nack;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.model.ReceivedMessages;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's calls about consumers. They block, and are meant for a virtual thread. Requests must have passed {@code ConsumerLimits}.
 * Each fails only with {@link InvalidRequestException}, or with {@link UnavailableException}, after which it may have taken effect.
 *
 * <p>A call with a key takes effect at most once, and each copy of it gets the same answer.
 */
public interface Consumers {
    /** Comes before any other call. It throws if this node is not ready, or the cluster cannot have consumers yet. */
    void requireAvailable();

    /** Returns whether anything changed. */
    boolean put(ConsumerDefinition consumer, @Nullable String key, Caller caller);

    /** Returns whether it existed. */
    boolean delete(String consumer, @Nullable String key, Caller caller);

    /** Empty if there is none of that name. Unlike the others, this call does not block. */
    CompletableFuture<Optional<ConsumerDefinition>> definition(String consumer, Consistency consistency, Caller caller);

    /** As of a fresh head, in the order of their names. The list decodes each as it is read, so keep only one at a time. */
    List<ConsumerStatus> list(Predicate<Query> wanted, Caller caller);

    /** As of a fresh head. */
    Optional<ConsumerStatus> find(String consumer, Caller caller);

    /**
     * It waits for a fraction of a second at most, so that a caller can find out between calls whether its client is still there. The
     * caller must then {@link #confirmHandOver} or {@link #giveBack}, unless the worker will {@link #confirm}.
     *
     * @param worker its name, or empty
     */
    ReceivedMessages receive(String consumer, String worker, int max, Duration wait, Caller caller);

    default ReceivedMessages receive(String consumer, int max, Duration wait, Caller caller) {
        return receive(consumer, "", max, wait, caller);
    }

    /** @param stale the receipts that have ended */
    record Confirmed(List<String> stale, String echo) {}

    /**
     * The worker has these messages.
     *
     * @param worker its name, and then they are all that it has. Or else empty.
     * @param echo that of the last answer to this worker, or empty
     */
    Confirmed confirm(String consumer, String worker, String echo, List<String> receipts, Caller caller);

    /**
     * This node may have failed to pass on a confirmation, so no worker's silence until now counts. This neither blocks nor fails.
     *
     * @param readable by the token of that call. Consumers that it may not work for are left alone.
     */
    void reportUnheardWorker(TypePatterns readable);

    /** These have been sent to the worker, so its time runs, and they cost an attempt if it runs out. This neither blocks nor fails. */
    void confirmHandOver(String consumer, List<ConsumerMessage> messages);

    /** These will not be sent to the worker. This neither blocks nor fails. */
    void giveBack(String consumer, List<ConsumerMessage> messages);

    /** Whether an append could use the receipt now. It changes nothing. */
    boolean holds(Receipt receipt, Caller caller);

    /**
     * Returns the receipts that had ended.
     *
     * @param nack null to acknowledge
     */
    List<String> settle(String consumer, List<String> receipts, @Nullable Nack nack, Caller caller);

    /** The oldest ones after a position, as of a fresh head. Only an empty list shows the end. */
    default List<ParkedMessage> parked(String consumer, Position after, Caller caller) {
        return parked(consumer, after, Consistency.FRESH, caller);
    }

    List<ParkedMessage> parked(String consumer, Position after, Consistency consistency, Caller caller);

    /**
     * Returns how many messages will be delivered again.
     *
     * @param position null for all that are parked
     */
    long replay(String consumer, @Nullable Position position, @Nullable String key, Caller caller);

    /** Returns 1 if that message was parked, and otherwise 0. */
    long discard(String consumer, Position position, @Nullable String key, Caller caller);
}
