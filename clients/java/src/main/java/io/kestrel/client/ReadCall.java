package io.kestrel.client;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.direct.Answer;
import io.kestrel.protocol.direct.RequestsMessage;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** A read or a key look-up. It changes nothing, so it can be tried anywhere, any number of times. */
abstract class ReadCall<T> extends Call<T> {
    /** What its caller asked for, and no less than this client has seen. */
    final Consistency consistency;

    /** A buyer waits for it, and should not sit out a read replica's pause or lag. */
    final boolean ofADecision;

    /** An empty read that followed attempt {@code probedAttempt} to its node. */
    private @Nullable ReadCall<?> probe;

    private int probedAttempt;

    private ReadCall(Route route, Consistency wanted, boolean ofADecision, long deadlineNanos) {
        super(route, Kind.READ, deadlineNanos);
        this.consistency = route.notGoingBack(wanted);
        this.ofADecision = ofADecision;
    }

    static ReadCall<ReadResult> of(Route route, Read read, boolean ofADecision, long deadlineNanos) {
        Limits.validate(read);
        return new ReadCall<>(route, read.consistency(), ofADecision, deadlineNanos) {
            @Override
            void writeTo(RequestsMessage message, long id, int timeoutMillis, int attempt) {
                message.addRead(id, timeoutMillis, read.selections(), consistency);
            }

            @Override
            @Nullable
            ReadResult interpret(Answer reply, int attempt) {
                return reply instanceof Answer.ToRead found ? found.result() : failed(reply);
            }

            @Override
            Position furthestGiven() {
                return furthestIn(read.selections(), read.consistency());
            }

            @Override
            boolean mayBeCostly() {
                return read.selections().stream()
                        .map(selection -> selection.query().items())
                        .anyMatch(items -> items.size() > 1
                                || items.stream().anyMatch(item -> item.tags().size() > 1));
            }

            @Override
            protected void addTagsTo(List<String> tags) {
                read.selections().forEach(selection -> addTags(selection.query(), tags));
            }

            @Override
            long reach(ReadResult result) {
                return result.head().value();
            }
        };
    }

    static ReadCall<KeyLookup> of(Route route, String key, Consistency wanted, long deadlineNanos) {
        Limits.validateKey(key);
        return new ReadCall<>(route, wanted, false, deadlineNanos) {
            @Override
            void writeTo(RequestsMessage message, long id, int timeoutMillis, int attempt) {
                message.addLookUp(id, timeoutMillis, key, consistency);
            }

            @Override
            @Nullable
            KeyLookup interpret(Answer reply, int attempt) {
                return reply instanceof Answer.ToLookUp found ? found.found() : failed(reply);
            }

            @Override
            Position furthestGiven() {
                return furthestIn(List.of(), wanted);
            }

            @Override
            long reach(KeyLookup found) {
                return found.head().value();
            }
        };
    }

    static Position furthestIn(List<Selection> selections, Consistency consistency) {
        Position wanted = consistency instanceof Consistency.AtLeast atLeast ? atLeast.position() : Position.START;
        return selections.stream().map(Selection::after).reduce(wanted, BinaryOperator.maxBy(Position::compareTo));
    }

    /** Whether a node may have to walk the index for it. */
    boolean mayBeCostly() {
        return false;
    }

    /**
     * For an overdue attempt. Another node would take as long over a costly read, so it stays where an empty read is
     * answered. That proves nothing of the node's disk, so it stays for only half of its time.
     */
    final boolean isLikelyAtWork(Route route, Exchange exchange) {
        long nowNanos = System.nanoTime();
        if (!mayBeCostly() || nowNanos - startedNanos > deadlineNanos - nowNanos) return false;
        if (probe == null || probedAttempt != attempts) {
            ReadCall<?> empty = of(route, Read.of().with(consistency), false, deadlineNanos);
            empty.internal = true;
            empty.startedNanos = nowNanos;
            answer.whenComplete((value, failure) -> empty.answer.cancel(false));
            exchange.send(empty);
            probe = empty;
            probedAttempt = attempts;
        }
        return probe.attempts == 1;
    }

    /** Whether a node that has reached this position need not wait to answer it. */
    final boolean isSatisfiedBy(long position) {
        return consistency instanceof Consistency.AtLeast atLeast
                && atLeast.position().value() <= position;
    }

    final @Nullable T failed(Answer reply) {
        if (!(reply instanceof Answer.ToAnyCall any)) return null;
        if (any.result() instanceof AppendResult.Invalid invalid) throw new InvalidRequestException(invalid);
        if (any.result() instanceof AppendResult.Refused refused) setback = refused;
        return null;
    }

    @Override
    final void answerAnyway() {
        answer.completeExceptionally(new UnavailableException(setback.reason(), setback.retryAfter()));
    }
}
