package io.kestrel.consensus.rejoin;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/** Which process is speaking, and what its word is worth. */
public record Credentials(long boot, Standing standing) {
    public static final int BYTES = Long.BYTES + 1;

    private static final Standing[] STANDINGS = Standing.values();

    public Encoder writeTo(Encoder out) {
        return out.number(boot).choice(standing);
    }

    public static Credentials readFrom(Decoder in) {
        return new Credentials(in.number(), in.choice(STANDINGS));
    }
}
