package io.kestrel.gateway.grpc;

import io.kestrel.model.Member;
import io.kestrel.node.api.EventStore;
import io.kestrel.protocol.Wire;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What every Exchange stream tells its client about the cluster. It is worked out once for all of them, on any thread. */
final class ClusterNews {
    private static final long MEMBERS_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Leader(Member member, byte @Nullable [] fields) {}

    private record Members(List<Member> list, long checkedNanos) {}

    private final EventStore store;
    private volatile @Nullable Leader leader;
    private volatile Members members;

    ClusterNews(EventStore store) {
        this.store = store;
        this.members = new Members(store.members(), System.nanoTime());
    }

    /** The fields of {@code Replies} that name the leader. Null if none is known, or it is this node. */
    byte @Nullable [] leaderFields() {
        Member current = store.leader();
        if (current == null) return null;
        Leader known = leader;
        if (known == null || !known.member().equals(current)) {
            known = new Leader(current, current.id().equals(store.ping().node()) ? null : encode(current));
            leader = known;
        }
        return known.fields();
    }

    /** The very same list for as long as they do not change, so that comparing costs nothing. */
    List<Member> members() {
        Members known = members;
        long nowNanos = System.nanoTime();
        if (nowNanos - known.checkedNanos() < MEMBERS_CHECK_NANOS) return known.list();
        List<Member> current = store.members();
        known = new Members(current.equals(known.list()) ? known.list() : current, nowNanos);
        members = known;
        return known.list();
    }

    private static byte[] encode(Member leader) {
        return Wire.Replies.newBuilder()
                .setLeader(Wire.Leader.newBuilder().setId(leader.id()).setGrpcAddress(leader.grpcAddress()))
                .build()
                .toByteArray();
    }
}
