package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroupFactory;
import com.alipay.sofa.jraft.util.concurrent.FixedThreadsExecutorGroup;
import io.kestrel.consensus.folder.Checkpoint;
import java.time.Duration;
import java.util.List;

/** JRaft's options, and the parts of ours that it is to use. */
record RaftSettings(LogAdapter log, VoteAdapter votes, Checkpoint checkpoint, Runnable whenLogIsOpen)
        implements JRaftServiceFactory {
    /**
     * We time leaders ourselves. JRaft's timeout remains as a backstop, and bounds a handover and a count of votes.
     */
    static final int TIMEOUT_FACTOR = 3;

    private static final int HEARTBEAT_MILLIS = 50;

    /** JRaft would start a pool of two threads a core for replies, which our transport does not use. */
    private static final FixedThreadsExecutorGroup UNUSED_EXECUTORS =
            DefaultFixedThreadsExecutorGroupFactory.INSTANCE.newExecutorGroup(1, "jraft-unused", 16);

    NodeOptions toOptions(
            RaftSender sender, RaftStateMachine applier, List<String> firstVoters, Duration electionTimeout) {
        int timeoutMillis = Math.toIntExact(TIMEOUT_FACTOR * electionTimeout.toMillis());
        NodeOptions options = new RpcPlugin.OptionsWithTransport(sender);
        options.setServiceFactory(this);
        options.setFsm(applier);
        options.setInitialConf(new Configuration(EntryCodec.peers(firstVoters)));
        options.setSnapshotUri("checkpoint");
        options.setSnapshotIntervalSecs(0);
        options.setElectionTimeoutMs(timeoutMillis);
        options.setCatchupMargin(256);
        options.setTimerPoolSize(2);
        options.setRpcProcessorThreadPoolSize(3);
        options.setAppendEntriesExecutors(UNUSED_EXECUTORS);
        options.setRpcDefaultTimeout(Math.max(10_000, timeoutMillis));
        RaftOptions raft = sender.window;
        options.setRaftOptions(raft);
        raft.setMaxElectionDelayMs(timeoutMillis);
        raft.setElectionHeartbeatFactor(Math.max(10, timeoutMillis / HEARTBEAT_MILLIS));
        // A follower that catches up keeps all its messages in flight on the leader's heap.
        // A commit may also queue behind one of them.
        raft.setMaxBodySize(Math.clamp(Runtime.getRuntime().maxMemory() >> 11, 32 << 10, 256 << 10));
        raft.setMaxAppendBufferSize(4 << 20);
        raft.setMaxReplicatorInflightMsgs(32);
        raft.setDisruptorBufferSize(8192);
        raft.setOpenStatistics(false);
        return options;
    }

    @Override
    public LogStorage createLogStorage(String uri, RaftOptions options) {
        return log;
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
        whenLogIsOpen.run();
        return votes;
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
        return new BootSnapshot(checkpoint);
    }

    @Override
    public LogEntryCodecFactory createLogEntryCodecFactory() {
        return LogEntryV2CodecFactory.getInstance();
    }
}
