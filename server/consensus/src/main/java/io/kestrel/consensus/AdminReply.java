package io.kestrel.consensus;

import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.InvalidRequestException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Carries the end of an operator's request from the node that did the work to the node that was asked. */
final class AdminReply {
    private enum Kind {
        DONE,
        INVALID,
        UNAVAILABLE
    }

    private AdminReply() {}

    /** Runs {@code work}, which may block, and encodes how it ended. */
    static CompletableFuture<byte[]> of(Runnable work, Executor pool) {
        return CompletableFuture.runAsync(work, pool).handle((_, wrapped) -> {
            Encoder out = new Encoder();
            if (wrapped == null) return out.choice(Kind.DONE).toBytes();
            Throwable failure = Objects.requireNonNullElse(wrapped.getCause(), wrapped);
            if (failure instanceof InvalidRequestException invalid) {
                return out.choice(Kind.INVALID)
                        .text(invalid.answer().field())
                        .text(invalid.answer().message())
                        .toBytes();
            }
            return out.choice(Kind.UNAVAILABLE)
                    .text(Objects.requireNonNullElse(failure.getMessage(), failure.toString()))
                    .toBytes();
        });
    }

    /** Blocks. */
    static byte[] bytesOf(String node, CompletableFuture<byte[]> call) {
        try {
            return call.join();
        } catch (CompletionException e) {
            throw Raft.unavailable("%s did not answer (%s)"
                    .formatted(node, Objects.requireNonNullElse(e.getCause(), e).getMessage()));
        }
    }

    /** Blocks, and throws what the work threw at {@code node}. */
    static void await(String node, CompletableFuture<byte[]> call) {
        var in = new Decoder(bytesOf(node, call));
        switch (in.choice(Kind.values())) {
            case DONE -> {}
            case INVALID -> throw InvalidRequestException.malformed(in.text(), in.text());
            case UNAVAILABLE -> throw Raft.unavailable(in.text());
        }
    }
}
