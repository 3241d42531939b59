package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.Map;

/**
 * An entry that was applied and synced, and what Raft would have learnt from the log up to there.
 *
 * @param addresses those of the voters that were added since the founding
 */
public record Checkpoint(long index, long term, Voters voters, Map<String, String> addresses) {
    public static final Checkpoint START = new Checkpoint(0, 0, Voters.NONE, Map.of());

    Encoder writeTo(Encoder out) {
        return voters.writeTo(out.number(index).number(term)).textMap(addresses);
    }

    static Checkpoint readFrom(Decoder in) {
        return new Checkpoint(in.number(), in.number(), Voters.readFrom(in), in.textMap());
    }
}
