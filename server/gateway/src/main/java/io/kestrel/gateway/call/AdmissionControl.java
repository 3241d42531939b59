package io.kestrel.gateway.call;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Causes;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.EventStore;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node as both servers see it, with the rules for letting a request in. */
public final class AdmissionControl {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
    /** Longer timeouts are cut to this, which also keeps deadlines from overflowing. */
    public static final Duration LONGEST_TIMEOUT = Duration.ofHours(1);
    /** An answer up to this size is always sent; a larger one needs room in the budget. */
    public static final int SMALL_ANSWER_BYTES = 16 << 10;

    /** What a waiting request costs beyond its own bytes: futures, queue entries and object headers. */
    private static final int REQUEST_OVERHEAD_BYTES = 512;

    private static final int BYTES_PER_STREAM = 16 << 10;
    private static final int BYTES_PER_CALL = 2 << 10;
    private static final Duration RETRY_AFTER = Duration.ofMillis(100);
    private static final Logger LOG = LoggerFactory.getLogger(AdmissionControl.class);

    private final EventStore store;
    private final Budget arriving;
    private final Budget backlog;
    private final Budget bytes;
    private final Budget streams;
    private final Budget calls;
    private final PagePool pages;
    private final AtomicLong clients = new AtomicLong();
    private final LongAdder unanswered = new LongAdder();
    private final LongAdder shed = new LongAdder();
    private volatile boolean closing;

    public AdmissionControl(EventStore store, long bytesInFlight) {
        this.store = store;
        this.arriving = new Budget(bytesInFlight);
        this.backlog = new Budget(bytesInFlight / 2);
        this.bytes = new Budget(bytesInFlight);
        this.calls = new Budget(Math.max(4096, bytesInFlight / BYTES_PER_CALL));
        this.pages = new PagePool(bytesInFlight);
        this.streams = new Budget(Math.max(64, bytesInFlight / BYTES_PER_STREAM));
    }

    public EventStore store() {
        return store;
    }

    PagePool pages() {
        return pages;
    }

    public Client newClient() {
        return new Client(
                clients.incrementAndGet(),
                arriving.newShare(),
                backlog.newShare(),
                bytes.newShare(),
                streams.newShare(),
                calls.newShare());
    }

    /** How many requests the servers have refused for overload. */
    public long shed() {
        return shed.sum();
    }

    public void countShed() {
        shed.increment();
    }

    public long bytesInFlight() {
        return arriving.used() + bytes.used();
    }

    /** Returns what the request was charged, to be given to {@link #dismiss} once it is answered. */
    public long admit(Client client, int requestBytes) {
        if (closing) throw new UnavailableException("this node is shutting down; try another", Duration.ZERO);

        long charge = (long) requestBytes + REQUEST_OVERHEAD_BYTES;
        if (!client.bytes().tryHold(charge)) {
            shed.increment();
            throw overloaded();
        }
        unanswered.increment();
        return charge;
    }

    public void dismiss(Client client, long charge) {
        client.bytes().release(charge);
        unanswered.decrement();
    }

    /** Passes if {@code pinned} is null or names this cluster's history. */
    public void requireHistory(@Nullable UUID pinned) {
        if (pinned == null) return;
        UUID history = store.history();
        if (history == null) throw new UnavailableException("this node has not joined a cluster yet", RETRY_AFTER);
        if (history.equals(pinned)) return;
        throw new InvalidRequestException(new AppendResult.Invalid(
                AppendResult.Invalid.Kind.OTHER_HISTORY,
                "history",
                "is %s, but this cluster's is %s. Check the address; after a restore, drop every saved position and connect afresh"
                        .formatted(pinned, history)));
    }

    /** Refuses new requests, and waits a while for the answers to those it has let in. */
    public void drain(Duration patience) {
        closing = true;
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        while (unanswered.sum() > 0 && deadlineNanos - System.nanoTime() > 0) LockSupport.parkNanos(1_000_000);
    }

    /** The store promises that this neither throws nor fails. If it ever does, only Unknown is sure to be true. */
    public CompletableFuture<List<AppendResult>> append(Group group, Caller caller) {
        try {
            return store.append(group, caller);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    public static AppendResult unknownAfter(Throwable failure) {
        LOG.error("An append failed inside the node", failure);
        return new AppendResult.Unknown("the node failed while handling this append; see its log");
    }

    public static UnavailableException overloaded() {
        return new UnavailableException("overloaded: this connection has more than its share in flight", RETRY_AFTER);
    }

    /** The {@link InvalidRequestException} or {@link UnavailableException} that the sender of a failed call gets. */
    public static RuntimeException explain(Throwable failure) {
        return switch (Causes.unwrap(failure)) {
            case InvalidRequestException invalid -> invalid;
            case UnavailableException unavailable -> unavailable;
            case Throwable bug -> {
                LOG.error("A call failed inside the node", bug);
                yield new UnavailableException("the node failed while handling this call; see its log", RETRY_AFTER);
            }
        };
    }
}
