package io.kestrel.client;

import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limits;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.RequestCodec;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A read or a key look-up. It changes nothing, so it can be tried anywhere, any number of times. */
final class ReadCall<T> extends Call<T> {

    private final Function<Wire.Reply, T> decoder;
    private final ToLongFunction<T> head;

    private ReadCall(long deadlineNanos, byte[] request, Function<Wire.Reply, T> decoder, ToLongFunction<T> head) {
        super(Kind.READ, request, deadlineNanos);
        this.decoder = decoder;
        this.head = head;
    }

    static ReadCall<ReadResult> of(Read read, long deadlineNanos) {
        Limits.validate(read);

        return new ReadCall<>(
                deadlineNanos,
                RequestCodec.read(read),
                reply -> FromWire.readResult(reply.getRead()),
                result -> result.head().value());
    }

    static ReadCall<KeyLookup> of(String key, Consistency consistency, long deadlineNanos) {
        Limits.validateKey(key);

        return new ReadCall<>(
                deadlineNanos,
                RequestCodec.lookUp(key, consistency),
                reply -> FromWire.keyLookup(reply.getLookUp()),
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
    T interpret(Wire.Reply reply) {
        if (reply.hasInvalid()) throw new InvalidRequestException(FromWire.invalid(reply.getInvalid()));
        if (reply.hasRead() || reply.hasLookUp()) return decoder.apply(reply);
        setback = FromWire.refused(reply.getRefused());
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
