package io.kestrel.client;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limits;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.direct.Answer;
import io.kestrel.protocol.direct.RequestCodec;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A read or a key look-up. It changes nothing, so it can be tried anywhere, any number of times. */
final class ReadCall<T> extends Call<T> {

    private final Function<Answer, @Nullable T> decoder;
    private final ToLongFunction<T> head;

    private ReadCall(
            long deadlineNanos, byte[] request, Function<Answer, @Nullable T> decoder, ToLongFunction<T> head) {
        super(Kind.READ, request, deadlineNanos);
        this.decoder = decoder;
        this.head = head;
    }

    static ReadCall<ReadResult> of(Read read, long deadlineNanos) {
        Limits.validate(read);

        return new ReadCall<>(
                deadlineNanos,
                RequestCodec.read(read),
                reply -> reply instanceof Answer.ToRead found ? found.result() : null,
                result -> result.head().value());
    }

    static ReadCall<KeyLookup> of(String key, Consistency consistency, long deadlineNanos) {
        Limits.validateKey(key);

        return new ReadCall<>(
                deadlineNanos,
                RequestCodec.lookUp(key, consistency),
                reply -> reply instanceof Answer.ToLookUp found ? found.found() : null,
                found -> found.head().value());
    }

    ReadCall<T> hurriedTo(Consistency floor) {
        hurriedTo = floor instanceof Consistency.AtLeast atLeast
                ? atLeast.position().value()
                : Long.MAX_VALUE;
        return this;
    }

    @Override
    @Nullable
    T interpret(Answer reply) {
        if (!(reply instanceof Answer.ToAnyCall any)) return decoder.apply(reply);
        if (any.result() instanceof AppendResult.Invalid invalid) throw new InvalidRequestException(invalid);
        if (any.result() instanceof AppendResult.Refused refused) setback = refused;
        return null;
    }

    @Override
    long reach(T value) {
        return head.applyAsLong(value);
    }

    @Override
    void giveUp() {
        answer.completeExceptionally(new UnavailableException(setback.reason(), setback.retryAfter()));
    }
}
