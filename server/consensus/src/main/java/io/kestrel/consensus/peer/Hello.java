package io.kestrel.consensus.peer;

import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.model.Member;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The first frame each way. Its service byte is the protocol version, so that a later version can change the rest. */
record Hello(String cluster, @Nullable UUID history, Member member, Lane lane) {
    static final int PROTOCOL_VERSION = 1;

    private static final int MAX_BYTES = 4096;

    Frame toFrame() {
        Encoder out =
                new Encoder().text(cluster).optionalUuid(history).member(member).choice(lane);
        return new Frame(Frame.Type.HELLO, PROTOCOL_VERSION, 0, out.toBytes());
    }

    static Hello readFrom(InputStream stream) throws IOException {
        Frame frame = Frame.readFrom(stream, MAX_BYTES, () -> {});
        if (frame.type() != Frame.Type.HELLO) throw new ProtocolException("the peer did not introduce itself");
        if (frame.service() != PROTOCOL_VERSION) {
            throw new ProtocolException(
                    "the peer speaks protocol " + frame.service() + ", and this node " + PROTOCOL_VERSION);
        }
        try {
            Decoder in = new Decoder(frame.payload());
            return new Hello(in.text(), in.optionalUuid(), in.member(), in.choice(Lane.values()));
        } catch (MalformedException e) {
            throw new ProtocolException("the peer's introduction is malformed: " + e.getMessage());
        }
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
