package io.kestrel.consensus.raft;

import static io.kestrel.model.Invariants.check;

import com.alipay.sofa.jraft.closure.TaskClosure;
import com.alipay.sofa.jraft.core.FSMCallerImpl;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.core.ReplicatorType;
import com.alipay.sofa.jraft.entity.Ballot;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.rpc.RpcUtils;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.RecyclableByteBufferList;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.google.protobuf.ByteString;
import io.kestrel.consensus.rejoin.Campaign;
import java.util.stream.Stream;

/** A follower has never run a leader's code, and loading it in the middle of a failover would cost more than the election. */
final class LeaderClassPreloader {
    private LeaderClassPreloader() {}

    static void run(JRaftInternals node) {
        Stream.of(
                        NodeImpl.class,
                        FSMCallerImpl.class,
                        LogManagerImpl.class,
                        LogManager.class,
                        Replicator.class,
                        ReplicatorType.class,
                        Ballot.class,
                        ThreadId.class,
                        ThreadPoolsFactory.class,
                        RpcResponseClosureAdapter.class,
                        TaskClosure.class,
                        EntryMeta.class,
                        OutgoingEntries.class,
                        RecyclableByteBufferList.class,
                        Campaign.class)
                .forEach(LeaderClassPreloader::initialize);
        // JRaft looks for an error in every reply by reflection, which builds protobuf's descriptors.
        Stream.of(
                        AppendEntriesResponse.getDefaultInstance(),
                        RequestVoteResponse.getDefaultInstance(),
                        TimeoutNowResponse.getDefaultInstance())
                .forEach(reply -> check(reply.getAllFields().isEmpty(), "a blank reply has fields"));
        String self = node.getServerId().toString();
        RequestVoteRequest preVote = RequestVoteRequest.newBuilder()
                .setPreVote(true)
                .setGroupId(node.getGroupId())
                .setServerId(self)
                .setPeerId(self)
                .setTerm(0)
                .setLastLogIndex(0)
                .setLastLogTerm(0)
                .build();
        // Our transport answers a pre-vote itself, so nothing leaves the node.
        node.getRpcService().invokeWithDone(node.getServerId().getEndpoint(), preVote, null, -1);
        // A probe that is addressed to nobody goes the whole way, and is turned back before Raft sees it.
        AppendEntriesRequest probe = AppendEntriesRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(self)
                .setPeerId("")
                .setTerm(0)
                .setPrevLogIndex(0)
                .setPrevLogTerm(0)
                .setCommittedIndex(0)
                .setData(ByteString.EMPTY)
                .build();
        node.getRpcService().invokeWithDone(node.getServerId().getEndpoint(), probe, null, -1);
        RpcUtils.runInThread(() -> {});
    }

    /** With all that is nested in it. JRaft is too old to list its nests, so anonymous classes are found by counting. */
    private static void initialize(Class<?> type) {
        int number = 1;
        check(initialize(type.getName()), "a class has vanished");
        while (initialize(type.getName() + "$" + number)) number++;
        Stream.of(type.getDeclaredClasses()).forEach(LeaderClassPreloader::initialize);
    }

    private static boolean initialize(String name) {
        try {
            Class.forName(name);
            return true;
        } catch (ClassNotFoundException e) {
            return false;
        }
    }
}
