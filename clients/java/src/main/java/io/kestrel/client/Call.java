package io.kestrel.client;

import io.kestrel.model.AppendResult;
import io.kestrel.protocol.direct.Answer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request and its caller's deadline. It is encoded once, so every attempt sends the very same request. */
abstract class Call<T> {
    enum Kind {
        APPEND,
        READ
    }

    final CompletableFuture<T> answer = new CompletableFuture<>();
    final Kind kind;
    final byte[] request;
    final long deadlineNanos;

    /** Counts the attempts so far. Only the latest may ask for another. */
    int attempts;

    /** For the read of a decision: the position that it must reach, or the largest number if it is fresh. Otherwise 0. */
    long hurriedTo;

    /** The append of a decision, whose read would be wasted and go stale if it waited behind new calls. */
    boolean finishesEarlierWork;

    // For the Throttle: whether it has let the call go, and since when the call has been waiting or in flight.
    boolean inFlight;
    long sinceNanos;

    /** Why the last attempt failed, and how long its node asked us to wait. */
    AppendResult.Refused setback = new AppendResult.Refused("no node answered in time", Duration.ZERO);

    Call(Kind kind, byte[] request, long deadlineNanos) {
        this.request = request;
        this.kind = kind;
        this.deadlineNanos = deadlineNanos;
    }

    /** The final answer in this reply, or null if it takes another attempt. */
    abstract @Nullable T interpret(Answer reply);

    /** The furthest position that the answer proves to be committed. */
    abstract long reach(T value);

    /** Answers with the best that is known. */
    abstract void giveUp();

    /** An attempt was handed to the network. Until it is answered it may have arrived. */
    void sent() {}

    final void setBack(String reason) {
        setback = new AppendResult.Refused(reason, Duration.ZERO);
    }
}
