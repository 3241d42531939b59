package io.kestrel.consensus.rejoin;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one node knows about old disks. Peers share it so that each tells an operator the same. No rule relies on it.
 *
 * @param ownDiskIsOld this process found a seal that names something which its disk lacks
 * @param unsealedStarts for each node, the last barrier which said that it started with no valid seal
 */
public record SealEvidence(boolean ownDiskIsOld, Map<String, LogPoint> unsealedStarts) {
    public static final SealEvidence NONE = new SealEvidence(false, Map.of());

    public boolean showsExpired(String node, Incarnation process) {
        return UnsealedStarts.showExpired(unsealedStarts, node, process);
    }

    public Encoder writeTo(Encoder out) {
        out.flag(ownDiskIsOld).number(unsealedStarts.size());
        unsealedStarts.forEach((node, barrier) -> barrier.writeTo(out.text(node)));
        return out;
    }

    public static SealEvidence readFrom(Decoder in) {
        boolean ownDiskIsOld = in.flag();
        Map<String, LogPoint> starts = new TreeMap<>();
        for (long left = in.number(); left > 0; left--) starts.put(in.text(), LogPoint.readFrom(in));
        return new SealEvidence(ownDiskIsOld, starts);
    }
}
