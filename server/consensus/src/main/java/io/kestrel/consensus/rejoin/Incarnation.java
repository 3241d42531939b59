package io.kestrel.consensus.rejoin;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/**
 * Which process is speaking, and what its word is worth.
 *
 * @param sealedAt if it is {@link Standing#SEALED}: where its log ended when a process on that machine was last confirmed
 * @param floor it votes for no candidate whose log ends before this
 */
public record Incarnation(long boot, Standing standing, LogPoint sealedAt, LogPoint floor) {
    public static final int BYTES = Long.BYTES + 1 + 2 * LogPoint.BYTES;

    private static final Standing[] STANDINGS = Standing.values();

    public Incarnation(long boot, Standing standing) {
        this(boot, standing, LogPoint.START, LogPoint.START);
    }

    Incarnation withStanding(Standing next) {
        return new Incarnation(boot, next, sealedAt, floor);
    }

    public Encoder writeTo(Encoder out) {
        return floor.writeTo(sealedAt.writeTo(out.number(boot).choice(standing)));
    }

    public static Incarnation readFrom(Decoder in) {
        return new Incarnation(in.number(), in.choice(STANDINGS), LogPoint.readFrom(in), LogPoint.readFrom(in));
    }
}
