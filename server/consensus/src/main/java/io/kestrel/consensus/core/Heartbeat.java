package io.kestrel.consensus.core;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/**
 * A leader's sign of life. It is answered without Raft's locks, so load on the log cannot look like a dead leader.
 *
 * @param commitIndex an entry of this term that is committed, or 0
 * @param resigning this is the leader's last, so that nobody waits out an election timeout
 */
public record Heartbeat(String leader, String addressee, long term, long commitIndex, boolean resigning) {
    public byte[] toBytes() {
        return new Encoder()
                .text(leader)
                .text(addressee)
                .number(term)
                .number(commitIndex)
                .flag(resigning)
                .toBytes();
    }

    public static Heartbeat parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Heartbeat(in.text(), in.text(), in.number(), in.number(), in.flag());
    }
}
