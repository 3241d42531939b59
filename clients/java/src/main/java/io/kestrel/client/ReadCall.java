package io.kestrel.client;

import io.kestrel.client.flow.Receiver;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limits;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.direct.Answer;
import io.kestrel.protocol.direct.RequestsMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read or a key look-up. It changes nothing, so it can be tried anywhere, any number of times. */
abstract class ReadCall<T> extends Call<T> {
    /** What its caller asked for, and no less than this client has seen. */
    Consistency consistency;

    private final Consistency wanted;
    private final long seenBefore;

    /** A buyer waits for it, and should not sit out a read replica's pause or lag. */
    final boolean ofADecision;

    /** An empty read that followed attempt {@code probedAttempt} to its node. */
    private @Nullable Call<?> probe;

    private int probedAttempt;

    private ReadCall(Route route, Consistency wanted, boolean ofADecision, long deadlineNanos, Receiver<T> receiver) {
        super(route, Kind.READ, deadlineNanos, receiver);
        this.wanted = wanted;
        this.seenBefore = route.lastSeen();
        this.consistency = Route.notGoingBack(wanted, seenBefore);
        this.ofADecision = ofADecision;
    }

    @Override
    void convertPositions(Lineage lineage) {
        consistency = Route.notGoingBack(GivenPositions.in(lineage, wanted), seenBefore);
    }

    static final class OfEvents extends ReadCall<ReadResult> {
        private final Read read;

        /** With positions of the client's history. */
        List<Selection> selections;

        private final boolean whole;

        /** @param whole whether to fetch the rest of an answer that its node has cut short for its size */
        OfEvents(
                Route route,
                Read read,
                boolean ofADecision,
                boolean whole,
                long deadlineNanos,
                Receiver<ReadResult> receiver) {
            super(route, read.consistency(), ofADecision, deadlineNanos, receiver);
            this.read = read;
            this.selections = read.selections();
            this.whole = whole;
        }

        @Override
        void validate() {
            Limits.validate(read);
        }

        @Override
        void answer(ReadResult result) {
            if (whole) WholeReads.finish(this, result, 0);
            else receiver.onAnswer(result);
        }

        @Override
        void writeTo(RequestsMessage message, long id, int timeoutMillis, int attempt) {
            message.addRead(id, timeoutMillis, selections, consistency);
        }

        @Override
        @Nullable
        ReadResult interpret(Answer reply, int attempt) {
            return reply instanceof Answer.ToRead found
                            && found.result().matches().size()
                                    == read.selections().size()
                    ? found.result()
                    : failed(reply);
        }

        @Override
        void convertPositions(Lineage lineage) {
            super.convertPositions(lineage);
            selections = new ArrayList<>(read.selections());
            selections.replaceAll(selection -> GivenPositions.in(lineage, selection));
        }

        @Override
        ReadResult handOut(Lineage lineage, ReadResult result) {
            return Handouts.of(lineage, result);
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
    }

    static final class OfAKey extends ReadCall<KeyLookup> {
        private final String key;

        OfAKey(Route route, String key, Consistency wanted, long deadlineNanos, Receiver<KeyLookup> receiver) {
            super(route, wanted, false, deadlineNanos, receiver);
            this.key = key;
        }

        @Override
        void validate() {
            Limits.validateKey(key);
        }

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
        KeyLookup handOut(Lineage lineage, KeyLookup found) {
            return Handouts.of(lineage, found);
        }

        @Override
        long reach(KeyLookup found) {
            return found.head().value();
        }
    }

    /** A read of nothing but the head, which the client makes for itself. */
    static ReadCall<ReadResult> empty(
            Route route, Consistency consistency, long deadlineNanos, Receiver<ReadResult> receiver) {
        var call = new OfEvents(route, Read.of().with(consistency), false, false, deadlineNanos, receiver);
        call.internal = true;
        return call;
    }

    /** Whether a node may have to walk the index for it. */
    boolean mayBeCostly() {
        return false;
    }

    /**
     * For an overdue attempt. Another node would take as long over a costly read, so it stays where an empty read is
     * answered. That proves nothing of the node's disk, so it stays for only half of its time.
     */
    final boolean isLikelyAtWork(Exchange exchange) {
        long nowNanos = System.nanoTime();
        if (!mayBeCostly() || nowNanos - startedNanos > deadlineNanos - nowNanos) return false;
        if (probe == null || probedAttempt != attempts) {
            probe = exchange.sendProbe(consistency, deadlineNanos);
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
        receiver.onFailure(new UnavailableException(setback.reason(), setback.retryAfter()));
    }

    @Override
    protected final void answerInDoubt(AppendResult.Unknown why) {
        receiver.onFailure(Failures.unavailable(why.reason()));
    }
}
