package io.kestrel.consensus.rejoin;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/**
 * Which process is speaking, and what its word is worth.
 *
 * @param trustedSince if it is trusted: it answers for all that its node had promised up to this entry. That is its own
 *     barrier, its history's base, or where the log ended when its machine's seal was made.
 * @param floor it votes for no candidate whose log ends before this
 */
public record Incarnation(long boot, Standing standing, LogPoint trustedSince, LogPoint floor) {
    public static final int BYTES = Long.BYTES + 1 + 2 * LogPoint.BYTES;

    private static final Standing[] STANDINGS = Standing.values();

    public Incarnation(long boot, Standing standing) {
        this(boot, standing, LogPoint.START, LogPoint.START);
    }

    Incarnation withStanding(Standing next) {
        return new Incarnation(boot, next, trustedSince, floor);
    }

    public Encoder writeTo(Encoder out) {
        return floor.writeTo(trustedSince.writeTo(out.number(boot).choice(standing)));
    }

    public static Incarnation readFrom(Decoder in) {
        return new Incarnation(in.number(), in.choice(STANDINGS), LogPoint.readFrom(in), LogPoint.readFrom(in));
    }
}
