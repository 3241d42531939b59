package io.kestrel.gateway.grpc;

import io.kestrel.model.Member;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.api.PingResponse;
import io.kestrel.node.work.Unavailable;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.RepliesMessage;
import io.kestrel.protocol.direct.TagRead;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Gathers the replies of one Exchange stream into as few messages as it can. Only its event loop touches it. */
final class ReplyBuffer {
    private static final int MESSAGE_BYTES = 256 << 10;

    private static final byte[] OVERLOADED = Wire.Reply.newBuilder()
            .setRefused(ToWire.refused(Unavailable.overloaded().asRefusal()))
            .build()
            .toByteArray();

    private final GrpcStream stream;
    private final EventStore store;
    private final ClusterNews news;
    /** For the replies that the client has not taken yet. */
    private final Charge unsent;

    private @Nullable RepliesMessage message;

    private boolean pongDue;
    /** Whether the message holds replies that no request has paid for. */
    private boolean unpaid;

    private boolean toldHistory;
    private boolean toldOfOrder;
    private boolean defers;
    private long toldTerm;
    private List<Member> members;

    ReplyBuffer(GrpcStream stream, EventStore store, ClusterNews news, Charge unsent) {
        this.stream = stream;
        this.store = store;
        this.news = news;
        this.unsent = unsent;
        this.members = news.members();
    }

    void add(PendingRequest pending) {
        // A large reply travels alone, so that no message is much larger than the largest reply.
        if (pending.answerBytes() > MESSAGE_BYTES / 2) flush();
        pending.writeReply(message());
        if (message().sizeBytes() >= MESSAGE_BYTES) flush();
    }

    void add(TagRead answered, long head) {
        message().add(answered, head);
        if (message().sizeBytes() >= MESSAGE_BYTES) flush();
    }

    void addOverloaded(long id) {
        message().add(id, OVERLOADED);
        if (message().sizeBytes() >= MESSAGE_BYTES) flush();
    }

    /** Refuses a request that had no room even to wait. If the client does not read either, its stream ends. */
    void addUnpaid(long id) {
        unpaid = true;
        addOverloaded(id);
    }

    /** Pings that arrive together get one pong. */
    void addPong() {
        unpaid = true;
        pongDue = true;
    }

    boolean hasPong() {
        return pongDue;
    }

    void flush() {
        boolean isPong = pongDue;
        if (isPong) writePong(store.ping());
        RepliesMessage full = message;
        message = null;
        if (full == null) return;
        UUID history = toldHistory ? null : store.history();
        if (history != null) {
            full.add(Wire.Replies.newBuilder().setHistory(history.toString()).build());
            toldHistory = true;
        }
        if (!toldOfOrder) {
            full.add(Wire.Replies.newBuilder().setKeepsOrder(true).build());
            toldOfOrder = true;
        }
        long term = store.appliedTerm();
        if (term != toldTerm)
            full.add(Wire.Replies.newBuilder().setAppliedTerm(term).build());
        toldTerm = term;
        if (news.leaderFields() instanceof byte[] leader) full.addFields(leader);
        if (membersHaveChanged() || (!isPong && hasBegunToDefer()))
            full.add(Wire.Replies.newBuilder().setMembersChanged(true).build());
        stream.send(full.finish());
        if (stream.heldBytes() == 0) SpareReplies.giveBack(full);
        long unchargedBytes = stream.heldBytes() - unsent.bytes();
        if (unpaid && !unsent.tryGrow(unchargedBytes)) stream.abort(MessageReader.NO_ROOM);
        else unsent.resize(stream.heldBytes());
        unpaid = false;
    }

    void onSent() {
        unsent.resize(Math.min(unsent.bytes(), stream.heldBytes()));
    }

    void close() {
        unsent.release();
    }

    private void writePong(PingResponse ping) {
        pongDue = false;
        toldHistory = false;
        var pong = Wire.Pong.newBuilder()
                .setReady(ping.ready() && (ping.leads() || !store.defersToOthers()))
                .setIsLeader(ping.leads())
                .setTerm(ping.term());
        message().add(Wire.Replies.newBuilder().setPong(pong).build());
    }

    /** A client that learnt of new members only when it next asked could be left knowing none that still run. */
    private boolean membersHaveChanged() {
        List<Member> before = members;
        members = news.members();
        return !members.equals(before);
    }

    /** The client then pings this node and asks for its status, which both send it elsewhere. */
    private boolean hasBegunToDefer() {
        boolean before = defers;
        defers = store.defersToOthers();
        return defers && !before;
    }

    private RepliesMessage message() {
        if (message == null) message = SpareReplies.take();
        return message;
    }
}
