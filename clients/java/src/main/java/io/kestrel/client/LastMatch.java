package io.kestrel.client;

import io.kestrel.model.Causes;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TimeRange;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The last event that a subscription received. After a vouch no disk can prove that the base's last events are those that
 * committed. But a leader stamped this one, so a log that has it at the same position has the same events before it.
 */
final class LastMatch {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    enum Comparison {
        PENDING,
        SAME,
        DIFFERENT
    }

    private final Route route;
    private final Query query;
    private final Position start;
    private final TimeRange times;
    private @Nullable StoredEvent event;
    private @Nullable CompletableFuture<ReadResult> read;
    private @Nullable UUID readIn;

    LastMatch(Route route, Query query, Position start, TimeRange times) {
        this.times = times;
        this.route = route;
        this.query = query;
        this.start = start;
    }

    void note(List<StoredEvent> received) {
        if (!received.isEmpty()) event = received.get(received.size() - 1);
    }

    /** Whether only {@link #compare} can tell if the subscription may carry on from that position of that history. */
    boolean decides(@Nullable UUID history, Position through) {
        Lineage lineage = route.pin.lineage();
        return history != null
                && lineage.isUnproved(history, through)
                && (event != null || !lineage.isUnproved(history, start));
    }

    /** Why a comparison will never end, or null. */
    @Nullable
    InvalidRequestException refusal() {
        if (read == null || !read.isCompletedExceptionally()) return null;
        Throwable failure =
                Causes.unwrap(read.handle((answer, thrown) -> thrown).join());
        return failure instanceof InvalidRequestException invalid ? invalid : null;
    }

    /** With the last match up to that position in the pinned history. It is asked until it is no longer pending. */
    Comparison compare(Position through) {
        if (read == null || read.isCompletedExceptionally() || !route.pin.isPinned(readIn)) {
            readIn = route.history();
            Position after =
                    event == null ? start : Position.of(event.position().value() - 1);
            read = route.readFromOwnPositions(
                    Read.of(Selection.latest(query)
                            .startingAt(through)
                            .after(after)
                            .during(times)),
                    TIMEOUT);
            return Comparison.PENDING;
        }
        if (!read.isDone()) return Comparison.PENDING;
        List<StoredEvent> found = read.join().matches().get(0).events();
        return found.equals(event == null ? List.of() : List.of(event)) ? Comparison.SAME : Comparison.DIFFERENT;
    }
}
