package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * All that a voter tells a node of another history.
 *
 * @param lineage null unless this history began with an accepted loss
 * @param acceptsLoss whether an operator has told it to, since it last had a leader
 * @param canLead whether its log is readable and names it as a voter
 */
public record HistoryStatus(
        String id,
        UUID history,
        @Nullable Lineage lineage,
        Incarnation incarnation,
        LogPoint lastEntry,
        boolean acceptsLoss,
        boolean hasLeader,
        boolean canLead) {
    boolean descendsFrom(UUID other) {
        return lineage != null && lineage.parent().equals(other);
    }

    boolean lacksBase() {
        return lineage != null && !lineage.allowsToLead(lastEntry);
    }

    byte[] toBytes() {
        Encoder out = new Encoder().text(id).uuid(history).flag(lineage != null);
        if (lineage != null) lineage.writeWithoutHeadTo(out);
        incarnation
                .writeTo(out)
                .number(lastEntry.index())
                .number(lastEntry.term())
                .flag(acceptsLoss)
                .flag(hasLeader)
                .flag(canLead);
        if (lineage != null) lineage.writeHeadTo(out);
        return out.toBytes();
    }

    static HistoryStatus parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        String id = in.text();
        UUID history = in.uuid();
        Lineage lineage = in.flag() ? Lineage.readWithoutHeadFrom(in) : null;
        Incarnation incarnation = Incarnation.readFrom(in);
        var lastEntry = new LogPoint(in.number(), in.number());
        boolean acceptsLoss = in.flag();
        boolean hasLeader = in.flag();
        boolean canLead = in.flag();
        if (lineage != null) lineage = lineage.withHeadFrom(in);
        return new HistoryStatus(id, history, lineage, incarnation, lastEntry, acceptsLoss, hasLeader, canLead);
    }
}
