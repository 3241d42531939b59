package io.kestrel.gateway.grpc;

import io.grpc.ServerCall;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Budget;
import io.kestrel.model.Member;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.api.PingResponse;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.Encoded;
import io.kestrel.protocol.direct.RepliesMessage;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Gathers the replies of one Exchange stream into as few messages as it can. Only its event loop touches it. */
final class ReplyBuffer {
    private static final int MESSAGE_BYTES = 256 << 10;
    private static final long MEMBERS_CHECK_NANOS = 50_000_000;

    private final ServerCall<byte[], Encoded> call;
    private final EventStore store;
    private final String nodeId;
    private final Budget.Share share;

    private @Nullable RepliesMessage message;
    private @Nullable Member lastLeader;
    private Wire.Replies leaderNews = Wire.Replies.getDefaultInstance();
    private long heldBytes;
    private boolean toldHistory;
    private List<Member> members;
    private long membersCheckedNanos = System.nanoTime();

    ReplyBuffer(ServerCall<byte[], Encoded> call, EventStore store, String nodeId, Budget.Share share) {
        this.call = call;
        this.store = store;
        this.nodeId = nodeId;
        this.share = share;
        this.members = store.members();
    }

    /** A large reply is charged to the connection until it has been written, so a slow reader cannot pile them up. */
    void add(PendingRequest pending) {
        RepliesMessage replies = message();
        int before = replies.sizeBytes();
        pending.writeReply(replies);
        int bytes = replies.sizeBytes() - before;
        if (before > 0 && before + bytes > MESSAGE_BYTES) {
            // A large reply travels alone, so that no message is much larger than the largest reply.
            replies.cutTo(before);
            flush();
            add(pending);
        } else if (bytes > AdmissionControl.SMALL_ANSWER_BYTES || !call.isReady()) {
            if (share.tryHold(bytes)) {
                heldBytes += bytes;
            } else {
                replies.cutTo(before);
                replies.add(pending.shortReply());
            }
        }
        if (message().sizeBytes() >= MESSAGE_BYTES) flush();
    }

    void add(Wire.Reply reply) {
        if (message().sizeBytes() + reply.getSerializedSize() > MESSAGE_BYTES) flush();
        message().add(reply);
    }

    void addPong(PingResponse presence) {
        flush();
        toldHistory = false;
        var pong = Wire.Pong.newBuilder()
                .setReady(presence.ready())
                .setIsLeader(presence.leads())
                .setTerm(presence.term());
        message().add(Wire.Replies.newBuilder().setPong(pong).build());
    }

    void flush() {
        RepliesMessage full = message;
        message = null;
        if (full == null || full.sizeBytes() == 0) return;
        UUID history = toldHistory ? null : store.history();
        if (history != null) {
            full.add(Wire.Replies.newBuilder().setHistory(history.toString()).build());
            toldHistory = true;
        }
        Member leader = store.leader();
        if (leader != null && !leader.id().equals(nodeId)) full.add(newsOf(leader));
        if (membersHaveChanged())
            full.add(Wire.Replies.newBuilder().setMembersChanged(true).build());
        call.sendMessage(full.finish());
    }

    private Wire.Replies newsOf(Member leader) {
        if (!leader.equals(lastLeader)) {
            lastLeader = leader;
            leaderNews = Wire.Replies.newBuilder()
                    .setLeader(Wire.Leader.newBuilder().setId(leader.id()).setGrpcAddress(leader.grpcAddress()))
                    .build();
        }
        return leaderNews;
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

    private RepliesMessage message() {
        if (message == null) message = new RepliesMessage();
        return message;
    }
}
