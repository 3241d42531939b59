package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * Where a history came from, if it began when an operator accepted a loss.
 *
 * @param base the last entry that it took over from its parent
 * @param willingBoots the processes that agreed to it. They are older than the history, so have forgotten none of it.
 *     Any other may be on a machine that its node has left since, whatever its seal says.
 */
public record Lineage(UUID history, UUID parent, LogPoint base, Set<Long> willingBoots) {
    public Lineage {
        willingBoots = Set.copyOf(willingBoots);
    }

    /** Whether the base's log holds all that was committed in a log that ends at {@code last}. */
    public boolean covers(LogPoint last) {
        return last.compareTo(base) <= 0;
    }

    /** A leader with less than the base would overwrite entries that other voters have applied. */
    public boolean allowsToLead(LogPoint last) {
        return last.compareTo(base) >= 0;
    }

    public Encoder writeTo(Encoder out) {
        out.uuid(history).uuid(parent).number(base.index()).number(base.term()).number(willingBoots.size());
        willingBoots.stream().sorted().forEach(out::number);
        return out;
    }

    public static Lineage readFrom(Decoder in) {
        UUID history = in.uuid();
        UUID parent = in.uuid();
        LogPoint base = new LogPoint(in.number(), in.number());
        Set<Long> boots = new HashSet<>();
        for (long left = in.number(); left > 0; left--) boots.add(in.number());
        return new Lineage(history, parent, base, boots);
    }
}
