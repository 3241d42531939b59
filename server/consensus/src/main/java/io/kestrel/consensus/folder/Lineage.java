package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a history came from, if it began when an operator accepted a loss.
 *
 * @param base the last entry that it took over from its parent
 * @param willingBoots the processes that agreed to it. They are older than the history, so have forgotten none of it.
 *     Any other may be on a machine that its node has left since, whatever its seal says.
 * @param baseHead the last batch up to the base; null if an earlier release began the history or passed it on
 */
public record Lineage(
        UUID history,
        UUID parent,
        LogPoint base,
        Set<Long> willingBoots,
        @Nullable ChainHead baseHead) {
    public Lineage {
        willingBoots = Set.copyOf(willingBoots);
    }

    public Lineage(UUID history, UUID parent, LogPoint base, Set<Long> willingBoots) {
        this(history, parent, base, willingBoots, null);
    }

    /** Whether the base's log ranks at least as high as one that ends at {@code last}. */
    public boolean covers(LogPoint last) {
        return last.compareTo(base) <= 0;
    }

    /** A leader of old disks may have lacked commits, so a later term does not prove that the base's log has them. */
    public boolean endsBefore(ChainHead head) {
        return baseHead != null && baseHead.isBefore(head);
    }

    /** A leader with less than the base would overwrite entries that other voters have applied. */
    public boolean allowsToLead(LogPoint last) {
        return last.compareTo(base) >= 0;
    }

    public Encoder writeTo(Encoder out) {
        return writeHeadTo(writeWithoutHeadTo(out));
    }

    /** It must come last, where an earlier release does not look. */
    public Encoder writeHeadTo(Encoder out) {
        return baseHead == null
                ? out
                : out.number(baseHead.position())
                        .number(baseHead.hash().high())
                        .number(baseHead.hash().low())
                        .number(baseHead.timestampMillis());
    }

    public Encoder writeWithoutHeadTo(Encoder out) {
        out.uuid(history).uuid(parent).number(base.index()).number(base.term()).number(willingBoots.size());
        willingBoots.stream().sorted().forEach(out::number);
        return out;
    }

    public static Lineage readFrom(Decoder in) {
        return readWithoutHeadFrom(in).withHeadFrom(in);
    }

    public Lineage withHeadFrom(Decoder in) {
        if (!in.hasMore()) return this;
        var head = new ChainHead(in.number(), new ChainHash(in.number(), in.number()), in.number());
        return new Lineage(history, parent, base, willingBoots, head);
    }

    public static Lineage readWithoutHeadFrom(Decoder in) {
        UUID history = in.uuid();
        UUID parent = in.uuid();
        LogPoint base = new LogPoint(in.number(), in.number());
        Set<Long> boots = new HashSet<>();
        for (long left = in.number(); left > 0; left--) boots.add(in.number());
        return new Lineage(history, parent, base, boots);
    }
}
