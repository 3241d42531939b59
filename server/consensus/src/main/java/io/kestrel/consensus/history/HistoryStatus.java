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
        if (lineage != null) lineage.writeTo(out);
        return incarnation
                .writeTo(out)
                .number(lastEntry.index())
                .number(lastEntry.term())
                .flag(acceptsLoss)
                .flag(hasLeader)
                .flag(canLead)
                .toBytes();
    }

    static HistoryStatus parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new HistoryStatus(
                in.text(),
                in.uuid(),
                in.flag() ? Lineage.readFrom(in) : null,
                Incarnation.readFrom(in),
                new LogPoint(in.number(), in.number()),
                in.flag(),
                in.flag(),
                in.flag());
    }
}
