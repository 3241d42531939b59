package io.kestrel.consensus.rejoin;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one node knows about old disks. Peers share it so that each tells an operator the same, and none stands against it.
 *
 * @param ownDiskIsOld this process found a seal that names something which its disk lacks
 * @param unsealedStarts for each node, the last barrier which said that it started with no valid seal
 * @param forgotten a seal has proved that this node once stored that entry, though its disk has since lacked it
 * @param abstains it takes no part in this history, for the sake of a later one
 */
public record SealEvidence(
        boolean ownDiskIsOld, Map<String, LogPoint> unsealedStarts, LogPoint forgotten, boolean abstains) {
    public static final SealEvidence NONE = new SealEvidence(false, Map.of(), LogPoint.START);

    public SealEvidence(boolean ownDiskIsOld, Map<String, LogPoint> unsealedStarts, LogPoint forgotten) {
        this(ownDiskIsOld, unsealedStarts, forgotten, false);
    }

    public SealEvidence abstaining(boolean does) {
        return new SealEvidence(ownDiskIsOld, unsealedStarts, forgotten, does);
    }

    public SealEvidence havingForgotten(LogPoint entry) {
        return new SealEvidence(ownDiskIsOld, unsealedStarts, entry, abstains);
    }

    /** Whether that node has run elsewhere since this process, whose log ends there, came to be trusted. */
    public boolean showsExpired(String node, Incarnation process, LogPoint lastEntry) {
        LogPoint since = process.trustedSince();
        if (process.standing() == Standing.SEALED) return lastStartOf(node).isAfter(since);
        return process.standing().trusted()
                && !since.equals(LogPoint.START)
                && lastStartOf(node).isAfter(LogPoint.later(since, lastEntry));
    }

    public LogPoint lastStartOf(String node) {
        return unsealedStarts.getOrDefault(node, LogPoint.START);
    }

    /** Without the last two fields, which go where an earlier release does not look. */
    public Encoder writeTo(Encoder out) {
        out.flag(ownDiskIsOld).number(unsealedStarts.size());
        unsealedStarts.forEach((node, barrier) -> barrier.writeTo(out.text(node)));
        return out;
    }

    public static SealEvidence readFrom(Decoder in) {
        boolean ownDiskIsOld = in.flag();
        Map<String, LogPoint> starts = new TreeMap<>();
        for (long left = in.number(); left > 0; left--) starts.put(in.text(), LogPoint.readFrom(in));
        return new SealEvidence(ownDiskIsOld, starts, LogPoint.START);
    }
}
