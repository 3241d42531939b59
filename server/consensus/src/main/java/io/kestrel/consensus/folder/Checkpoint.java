package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * An entry that was applied and synced, and what Raft would have learnt from the log up to there.
 *
 * @param addresses those of the voters that were added since the founding
 * @param unsealedStarts for each node, the last barrier which said that it started with no valid seal
 */
public record Checkpoint(
        long index, long term, Voters voters, Map<String, String> addresses, Map<String, LogPoint> unsealedStarts) {
    public static final Checkpoint START = new Checkpoint(0, 0, Voters.NONE, Map.of(), Map.of());

    Encoder writeTo(Encoder out) {
        voters.writeTo(out.number(index).number(term)).textMap(addresses).number(unsealedStarts.size());
        unsealedStarts.forEach((node, barrier) -> barrier.writeTo(out.text(node)));
        return out;
    }

    static Checkpoint readFrom(Decoder in) {
        return new Checkpoint(in.number(), in.number(), Voters.readFrom(in), in.textMap(), readStarts(in));
    }

    private static Map<String, LogPoint> readStarts(Decoder in) {
        Map<String, LogPoint> starts = new TreeMap<>();
        for (long left = in.hasMore() ? in.number() : 0; left > 0; left--) starts.put(in.text(), LogPoint.readFrom(in));
        return starts;
    }
}
