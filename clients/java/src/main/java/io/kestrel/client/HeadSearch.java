package io.kestrel.client;

import io.kestrel.client.flow.Promise;
import io.kestrel.model.Causes;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.ReadResult;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The fresh reads that a client makes for its subscriptions, one at a time however many they are. */
final class HeadSearch {
    static final Duration TIMEOUT = Duration.ofMillis(900);

    /** One may come from a stray address, which the next search avoids. */
    private static final int OTHER_HISTORIES_TO_BELIEVE = 3;

    private final Route route;
    private long nextAtTick;
    private Position head = Position.END;
    private long headSoughtAtTick;

    // How often it has met another history since it last succeeded, and the latest such answer.
    private int otherHistories;
    private @Nullable InvalidRequestException otherHistory;
    private long otherHistorySoughtAtTick;

    HeadSearch(Route route) {
        this.route = route;
    }

    /** A subscription stands still. Only a fresh head can tell a quiet log from a node that is cut off. */
    void begin() {
        long soughtAtTick = route.loop.ticks();
        if (!route.triesAgain() || soughtAtTick < nextAtTick) return;
        nextAtTick = soughtAtTick + Loop.ticksIn((int) TIMEOUT.toMillis());
        Promise<ReadResult> found = new Promise<>();
        route.admit(ReadCall.empty(route, Consistency.FRESH, Route.deadline(TIMEOUT), found));
        found.whenComplete((fresh, failure) -> {
            if (failure == null) {
                head = fresh.head();
                headSoughtAtTick = soughtAtTick;
                otherHistories = 0;
            } else if (Failures.isOtherHistory(failure)) {
                otherHistories++;
                otherHistory = (InvalidRequestException) Causes.unwrap(failure);
                otherHistorySoughtAtTick = soughtAtTick;
            }
        });
    }

    /** The client has moved to a later history. */
    void startOver() {
        otherHistories = 0;
    }

    /** What it last found, if it began to look after this tick, and otherwise {@code Position.END}. */
    Position headFoundSince(long tick) {
        return headSoughtAtTick > tick ? head : Position.END;
    }

    /** Set if it keeps finding a cluster of another history, and last began to look after this tick. */
    @Nullable
    InvalidRequestException otherHistoryFoundSince(long tick) {
        return otherHistories >= OTHER_HISTORIES_TO_BELIEVE && otherHistorySoughtAtTick > tick ? otherHistory : null;
    }
}
