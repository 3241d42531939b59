package io.kestrel.client;

import io.kestrel.client.flow.Receiver;
import io.kestrel.client.flow.Task;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.protocol.direct.Answer;
import io.kestrel.protocol.direct.RequestsMessage;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One request and its caller's deadline. The request is immutable, and each attempt encodes it straight into a message. */
abstract class Call<T> extends Task {
    enum Kind {
        APPEND,
        READ
    }

    private static final Refused NO_ANSWER = new Refused("no node answered in time", Duration.ZERO);

    final Receiver<T> receiver;
    final Kind kind;
    final Route route;

    /** The client has itself seen the positions in it, so they hold in any history that it moves to. */
    private boolean hasOwnPositions;

    /** If it is set, the call is sent to no other history. */
    @Nullable
    UUID onlyIn;

    /** The {@code applied_term} of the reply that is being settled. */
    long answerTerm;

    /** The client makes it for itself, and no caller sees the answer. */
    boolean internal;

    /** Counts the attempts so far. Only the latest may ask for another. */
    int attempts;

    long startedNanos;

    /** When the latest attempt was made. */
    long attemptTick;

    /** Why the last attempt failed, and how long its node asked us to wait. */
    Refused setback = NO_ANSWER;

    Call(Route route, Kind kind, long deadlineNanos, Receiver<T> receiver) {
        super(route, deadlineNanos);
        this.receiver = receiver;
        this.route = route;
        this.kind = kind;
    }

    final Call<T> withOwnPositions() {
        hasOwnPositions = true;
        return this;
    }

    /** Before each attempt. Returns why its caller's positions may not be sent to the client's present history, or null. */
    final @Nullable Invalid convertPositions() {
        try {
            if (!hasOwnPositions) convertPositions(route.pin.lineage());
            return null;
        } catch (InvalidRequestException lost) {
            return lost.answer();
        }
    }

    /** Checked here as well as in the node, since one oversized message would end the stream for every call on it. */
    abstract void validate();

    /** Hands an attempt to the network. Until it is answered it may have arrived. */
    abstract void writeTo(RequestsMessage message, long id, int timeoutMillis, int attempt);

    /** The final answer in this reply to this attempt, or null if it takes another. */
    abstract @Nullable T interpret(Answer reply, int attempt);

    /** The furthest position that the answer proves to be committed. */
    abstract long reach(T value);

    /** Always from the request as it was given, since a cursor may be of a history that the client has only now heard of. */
    abstract void convertPositions(Lineage lineage);

    abstract T handOut(Lineage lineage, T value);

    /** Answers with the best that is known. */
    abstract void answerAnyway();

    /** An attempt counts as sent, although it never left. */
    void countAsSent() {}

    /** The stream of an attempt that had left has ended. */
    void onAttemptLost() {}

    void reject(InvalidRequestException invalid) {
        receiver.onFailure(invalid);
    }

    void answer(T value) {
        receiver.onAnswer(value);
    }

    /** If not, it has been answered. */
    final boolean isValid() {
        try {
            validate();
            return true;
        } catch (InvalidRequestException invalid) {
            reject(invalid);
            return false;
        }
    }

    /** Returns false if the reply is not final. The first final reply to any attempt is the answer. */
    final boolean settle(Answer reply, int attempt) {
        if (isDone()) return true;
        T value;
        try {
            value = interpret(reply, attempt);
        } catch (InvalidRequestException invalid) {
            if (end()) reject(invalid);
            return true;
        }
        if (value == null) return false;
        route.succeeded(this, reach(value));
        if (end()) answer(handOut(route.pin.lineage(), value));
        return true;
    }

    @Override
    public final void start() {
        startedNanos = System.nanoTime();
        route.counters.count(kind == Kind.APPEND ? Counters.Of.APPENDS : Counters.Of.READS);
        route.start(this);
    }

    @Override
    public final void giveUp(@Nullable Refused why) {
        if (why != null) setback = why;
        else if (setback.retryAfter().isZero()) setback = new Refused(setback.reason(), RETRY_AFTER_A_TIMEOUT);
        if (end()) answerAnyway();
    }

    final void setBack(String reason) {
        setback = new Refused(reason, Duration.ZERO);
    }
}
