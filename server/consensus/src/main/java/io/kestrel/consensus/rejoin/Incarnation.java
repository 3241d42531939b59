package io.kestrel.consensus.rejoin;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/** Which process is speaking, and what its word is worth. */
public record Incarnation(long boot, Standing standing) {
    public static final int BYTES = Long.BYTES + 1;

    private static final Standing[] STANDINGS = Standing.values();

    public Encoder writeTo(Encoder out) {
        return out.number(boot).choice(standing);
    }

    public static Incarnation readFrom(Decoder in) {
        return new Incarnation(in.number(), in.choice(STANDINGS));
    }
}
