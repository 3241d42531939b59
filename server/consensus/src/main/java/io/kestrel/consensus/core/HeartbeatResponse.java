package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/**
 * @param reachesFitMajority whether this follower and the fit voters that it reaches are a majority without the leader
 * @param quick false if this follower is much slower than the others, or much further from a majority
 * @param uptimeNanos for how long its process has been running
 * @param stalledInHugeAppend whether it is a suspect because its sequencer took too long for a huge append
 */
public record HeartbeatResponse(
        Incarnation incarnation,
        long term,
        long durableIndex,
        Health health,
        boolean reachesFitMajority,
        boolean quick,
        long uptimeNanos,
        Calls calls,
        boolean stalledInHugeAppend) {
    /** What a follower knows of who can be called. */
    public enum Calls {
        /** Its own calls do, as far as it knows. */
        REACH_LEADER,
        /** They do not, but it makes a majority with the voters that call it and exchange large packets with it. */
        REACH_ONLY_THIS_NODE,
        REACH_NEITHER
    }

    public byte[] toBytes() {
        return incarnation
                .writeTo(new Encoder())
                .number(term)
                .number(durableIndex)
                .choice(health)
                .flag(reachesFitMajority)
                .flag(quick)
                .number(uptimeNanos)
                .choice(calls)
                .flag(stalledInHugeAppend)
                .toBytes();
    }

    public static HeartbeatResponse parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new HeartbeatResponse(
                Incarnation.readFrom(in),
                in.number(),
                in.number(),
                in.choice(Health.values()),
                in.flag(),
                in.flag(),
                in.number(),
                in.choice(Calls.values()),
                in.flag());
    }
}
