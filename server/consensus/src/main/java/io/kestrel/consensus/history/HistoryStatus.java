package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * All that a voter tells a node of another history.
 *
 * @param lineage null if this history has no parent, or the node has yet to hear of one
 * @param acceptsLoss whether an operator has told it to, since it last had a leader
 * @param canLead whether its log is readable, is known to be its own, and names it as a voter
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
    /** The way from that history to this one, if a node can take it with its folder. */
    @Nullable
    Fork forkFrom(UUID other) {
        return lineage == null ? null : lineage.forkFrom(other);
    }

    boolean descendsFrom(UUID other) {
        return forkFrom(other) != null;
    }

    boolean hasCommitted() {
        return incarnation.standing() == Standing.CONFIRMED;
    }

    /** Its log shows that a majority has entered its history, though this process may not have seen it commit. */
    boolean hasHadALeader() {
        return lineage != null && lastEntry.isAfter(lineage.base());
    }

    boolean lacksBase() {
        return lineage != null && !lineage.allowsToLead(lastEntry);
    }

    byte[] toBytes() {
        Encoder out = new Encoder().text(id).uuid(history).flag(lineage != null);
        if (lineage != null) lineage.writeStartTo(out);
        incarnation
                .writeTo(out)
                .number(lastEntry.index())
                .number(lastEntry.term())
                .flag(acceptsLoss)
                .flag(hasLeader)
                .flag(canLead);
        if (lineage != null) lineage.writeTailTo(out);
        return out.toBytes();
    }

    static HistoryStatus parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        String id = in.text();
        UUID history = in.uuid();
        Lineage lineage = in.flag() ? Lineage.readStartFrom(in) : null;
        Incarnation incarnation = Incarnation.readFrom(in);
        var lastEntry = new LogPoint(in.number(), in.number());
        boolean acceptsLoss = in.flag();
        boolean hasLeader = in.flag();
        boolean canLead = in.flag();
        if (lineage != null) lineage = lineage.withTailFrom(in);
        return new HistoryStatus(id, history, lineage, incarnation, lastEntry, acceptsLoss, hasLeader, canLead);
    }
}
