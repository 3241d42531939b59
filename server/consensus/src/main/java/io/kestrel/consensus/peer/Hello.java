package io.kestrel.consensus.peer;

import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Member;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The first frame each way. Every release must be able to read every other's, so fields are only ever added at its end.
 * Its service byte is the sender's newest protocol.
 *
 * @param formatInUse the newest entry format that the sender knows its cluster to have agreed on
 * @param leaderZone the zone in which the sender would have the leader; empty for any
 */
record Hello(
        String cluster,
        @Nullable UUID history,
        Member member,
        Lane lane,
        Versions versions,
        int formatInUse,
        String leaderZone) {
    private static final int MAX_BYTES = 4096;

    Hello on(Lane other) {
        return new Hello(cluster, history, member, other, versions, formatInUse, leaderZone);
    }

    Frame toFrame() {
        Encoder out =
                new Encoder().text(cluster).optionalUuid(history).member(member).choice(lane);
        out.text(versions.release())
                .number(versions.oldestProtocol())
                .number(versions.newestFormat())
                .number(formatInUse);
        out.text(member.zone()).text(leaderZone);
        return new Frame(Frame.Type.HELLO, versions.newestProtocol(), 0, out.toBytes());
    }

    static Hello readFrom(InputStream stream) throws IOException {
        Frame frame = Frame.readFrom(stream, MAX_BYTES, () -> {});
        if (frame.type() != Frame.Type.HELLO) throw new ProtocolException("the peer did not introduce itself");
        try {
            Decoder in = new Decoder(frame.payload());
            String cluster = in.text();
            UUID history = in.optionalUuid();
            Member member = in.member();
            Lane lane = in.choice(Lane.values());
            if (frame.service() <= Versions.BEFORE_RANGES.newestProtocol())
                return new Hello(cluster, history, member, lane, Versions.BEFORE_RANGES, EntryFormat.OLDEST, "");
            var versions = new Versions(in.text(), (int) in.number(), frame.service(), (int) in.number());
            int formatInUse = (int) in.number();
            if (!in.hasMore()) return new Hello(cluster, history, member, lane, versions, formatInUse, "");
            return new Hello(cluster, history, member.withZone(in.text()), lane, versions, formatInUse, in.text());
        } catch (MalformedException e) {
            throw new ProtocolException("the peer's introduction is malformed: " + e.getMessage());
        }
    }

    /** Why the sender of this is too old to work with the sender of {@code other}, or null if it is not. */
    @Nullable
    String tooOldFor(Hello other) {
        String lack;
        if (versions.newestProtocol() < other.versions.oldestProtocol()) {
            lack = "speaks protocol %d at most, and %s needs %d"
                    .formatted(versions.newestProtocol(), other.member.id(), other.versions.oldestProtocol());
        } else if (versions.newestFormat() < other.formatInUse) {
            lack = "reads entry format %d at most, and the cluster writes %d"
                    .formatted(versions.newestFormat(), other.formatInUse);
        } else {
            return null;
        }
        return "%s (release %s) is too old for this cluster: it %s. Start it with release %s, and no --max-entry-format."
                .formatted(member.id(), versions.release(), lack, other.versions.release());
    }

    /** Says so, if the sender keeps its cluster at a format in which this release serves nothing. */
    @Nullable
    String whyHeldTooLow() {
        if (versions.newestFormat() >= EntryFormat.LEAST_SERVED) return null;
        return ("%s is held at entry format %d, and a rolling upgrade needs format %d. Restart every voter without "
                        + "--max-entry-format before you upgrade it, or stop all nodes and start them with this release.")
                .formatted(member.id(), versions.newestFormat(), EntryFormat.LEAST_SERVED);
    }

    /** Why a node of this cluster and history must not talk to the sender, or null if it may. */
    @Nullable
    String objection(String ownCluster, @Nullable UUID ownHistory) {
        if (!cluster.equals(ownCluster))
            return "%s belongs to cluster %s, not %s".formatted(member.id(), cluster, ownCluster);
        if (history == null || ownHistory == null || history.equals(ownHistory)) return null;
        return "%s holds history %s, not %s".formatted(member.id(), history, ownHistory);
    }
}
