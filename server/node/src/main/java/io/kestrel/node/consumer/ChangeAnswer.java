package io.kestrel.node.consumer;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.AppendResult;
import io.kestrel.model.InvalidRequestException;
import org.jspecify.annotations.Nullable;

/**
 * How a call that creates, deletes, replays or discards ended. Its bytes are part of the log's format.
 *
 * @param count of the consumers or the messages that it changed
 * @param refusal kept too, or a late copy could succeed once the reason has gone
 */
record ChangeAnswer(long count, AppendResult.@Nullable Invalid refusal) {
    static ChangeAnswer decode(byte[] bytes) {
        var in = new Decoder(bytes);
        return new ChangeAnswer(
                in.number(),
                in.hasMore()
                        ? new AppendResult.Invalid(in.choice(AppendResult.Invalid.Kind.values()), in.text(), in.text())
                        : null);
    }

    byte[] encode() {
        var out = new Encoder().number(count);
        if (refusal != null) out.choice(refusal.kind()).text(refusal.field()).text(refusal.message());
        return out.toBytes();
    }

    long countOrThrow() {
        if (refusal != null) throw new InvalidRequestException(refusal);
        return count;
    }
}
