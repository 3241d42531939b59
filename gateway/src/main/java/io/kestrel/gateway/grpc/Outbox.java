package io.kestrel.gateway.grpc;

import io.grpc.ServerCall;
import io.kestrel.gateway.door.Budget;
import io.kestrel.gateway.door.Desk;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.EventStore;
import io.kestrel.protocol.Wire;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Gathers the replies of one Exchange stream into as few messages as it can. Only its event loop touches it. */
final class Outbox {
    private static final int MESSAGE_BYTES = 256 << 10;
    private static final long MEMBERS_CHECK_NANOS = 50_000_000;

    private final ServerCall<byte[], Wire.Replies> call;
    private final EventStore store;
    private final String nodeId;
    private final Budget.Share share;

    private Wire.Replies.@Nullable Builder message;
    private int messageBytes;
    private long heldBytes;
    private boolean toldHistory;
    private List<Member> members;
    private long membersCheckedNanos = System.nanoTime();

    Outbox(ServerCall<byte[], Wire.Replies> call, EventStore store, String nodeId, Budget.Share share) {
        this.call = call;
        this.store = store;
        this.nodeId = nodeId;
        this.share = share;
        this.members = store.members();
    }

    /** A large reply is charged to the connection until it has been written, so a slow reader cannot pile them up. */
    void add(Ticket ticket) {
        Wire.Reply reply = ticket.reply();
        int bytes = reply.getSerializedSize();
        if (bytes > Desk.SMALL_ANSWER_BYTES || !call.isReady()) {
            if (share.tryHold(bytes)) heldBytes += bytes;
            else reply = ticket.shortReply();
        }
        add(reply);
    }

    void add(Wire.Reply reply) {
        int bytes = reply.getSerializedSize();
        if (messageBytes + bytes > MESSAGE_BYTES) flush();
        message().addReplies(reply);
        messageBytes += bytes;
    }

    void addPong(NodeStatus status) {
        flush();
        toldHistory = false;
        message()
                .setPong(Wire.Pong.newBuilder()
                        .setReady(status.ready())
                        .setIsLeader(status.role() == NodeStatus.Role.LEADER)
                        .setTerm(status.term()));
    }

    void flush() {
        Wire.Replies.Builder full = message;
        if (full == null) return;
        message = null;
        messageBytes = 0;
        UUID history = toldHistory ? null : store.history();
        if (history != null) {
            full.setHistory(history.toString());
            toldHistory = true;
        }
        Member leader = store.leader();
        if (leader != null && !leader.id().equals(nodeId)) {
            full.setLeader(Wire.Leader.newBuilder().setId(leader.id()).setGrpcAddress(leader.grpcAddress()));
        }
        if (membersHaveChanged()) full.setMembersChanged(true);
        call.sendMessage(full.build());
    }

    /** A client that learnt of new members only when it next asked could be left knowing none that still run. */
    private boolean membersHaveChanged() {
        long now = System.nanoTime();
        if (now - membersCheckedNanos < MEMBERS_CHECK_NANOS) return false;
        membersCheckedNanos = now;
        List<Member> before = members;
        members = store.members();
        return !members.equals(before);
    }

    /** The transport has written what it was given, or never will. */
    void releaseWritten() {
        if (heldBytes == 0) return;
        share.release(heldBytes);
        heldBytes = 0;
    }

    private Wire.Replies.Builder message() {
        if (message == null) message = Wire.Replies.newBuilder();
        return message;
    }
}
