package io.kestrel.consensus;

import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/**
 * A leader's sign of life. It is answered without Raft's locks, so load on the log cannot look like a dead leader.
 *
 * @param commitIndex an entry of this term that is committed, or 0
 */
record Pulse(String leader, String addressee, long term, long commitIndex) {
    /** @param wellPlaced whether a quorum answers this follower promptly */
    record Echo(
            Incarnation incarnation, long term, long durableIndex, Health health, boolean wellPlaced, long awakeNanos) {
        byte[] toBytes() {
            return incarnation
                    .writeTo(new Encoder())
                    .number(term)
                    .number(durableIndex)
                    .choice(health)
                    .flag(wellPlaced)
                    .number(awakeNanos)
                    .toBytes();
        }

        static Echo parse(byte[] bytes) {
            Decoder in = new Decoder(bytes);
            return new Echo(
                    Incarnation.readFrom(in),
                    in.number(),
                    in.number(),
                    in.choice(Health.values()),
                    in.flag(),
                    in.number());
        }
    }

    byte[] toBytes() {
        return new Encoder()
                .text(leader)
                .text(addressee)
                .number(term)
                .number(commitIndex)
                .toBytes();
    }

    static Pulse parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Pulse(in.text(), in.text(), in.number(), in.number());
    }
}
