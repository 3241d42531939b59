package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.ReplicatorGroupImpl;
import com.alipay.sofa.jraft.entity.Ballot;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.SegmentList;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.io.ShortSlices;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * JRaft's node, with the private parts that we need. Its public getters all take the node's lock, which a stalled disk can
 * hold for ever. This is why its version is pinned: a change to these names fails at once, in every test.
 */
final class JRaftInternals extends NodeImpl {
    private static final VarHandle LOG_MANAGER = field(NodeImpl.class, "logManager", LogManager.class);
    private static final VarHandle BALLOT_BOX = field(NodeImpl.class, "ballotBox", BallotBox.class);
    private static final VarHandle FSM_CALLER = field(NodeImpl.class, "fsmCaller", FSMCaller.class);
    private static final VarHandle REPLICATORS = field(NodeImpl.class, "replicatorGroup", ReplicatorGroup.class);
    private static final VarHandle IN_MEMORY = field(LogManagerImpl.class, "logsInMemory", SegmentList.class);
    private static final VarHandle CONFIGURATION = field(NodeImpl.class, "conf", ConfigurationEntry.class);
    private static final VarHandle VOTED_FOR = field(NodeImpl.class, "votedId", PeerId.class);
    private static final VarHandle REPLICATOR_OPTIONS =
            field(ReplicatorGroupImpl.class, "commonOptions", ReplicatorOptions.class);
    private static final MethodHandle STEP_DOWN = stepDownMethod();

    /** JRaft's own, once its node has been given another in front of it. */
    private volatile @Nullable LogManager realLog;

    JRaftInternals(String group, PeerId self) {
        super(group, self);
        NodeManager.getInstance().addAddress(self.getEndpoint());
        JRaftResources.provideFor(group);
        losePreVotes();
    }

    /** It starts the threads that take proposals, write the log and apply it. The senders descend from those. */
    @Override
    public boolean init(NodeOptions options) {
        return ShortSlices.forThreadsStartedBy(() -> super.init(options));
    }

    /**
     * Elections begin with a pre-vote of our own. A node whose log names it alone would win JRaft's with no message, and raise
     * its term each time that it is then forbidden to stand.
     */
    private void losePreVotes() {
        try {
            Field ballot = NodeImpl.class.getDeclaredField("prevVoteCtx");
            ballot.setAccessible(true);
            ballot.set(this, new Ballot() {
                @Override
                public boolean isGranted() {
                    return false;
                }
            });
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this is not the JRaft that Kestrel was built for", e);
        }
    }

    /** Once it has started, and before it hears from any peer. */
    void avoidCopies(ReplicatorReads reads) {
        lockedIf(() -> true, () -> {
            LogManager log = logManager();
            realLog = log;
            if (LargeEntryLock.IS_NEEDED) LOG_MANAGER.set((NodeImpl) this, StandIns.forReceiving(log));
            ((ReplicatorOptions) REPLICATOR_OPTIONS.get((ReplicatorGroupImpl) replicators()))
                    .setLogManager(OutgoingEntries.withholdingPayloads(log, reads, getRaftOptions()));
        });
    }

    LogManager logManager() {
        return realLog instanceof LogManager log ? log : (LogManager) LOG_MANAGER.get((NodeImpl) this);
    }

    BallotBox ballotBox() {
        return (BallotBox) BALLOT_BOX.get((NodeImpl) this);
    }

    FSMCaller fsmCaller() {
        return (FSMCaller) FSM_CALLER.get((NodeImpl) this);
    }

    /** The size of the entries that are not yet both synced and applied. */
    long bytesInMemory() {
        return ((SegmentList<?>) IN_MEMORY.get((LogManagerImpl) logManager())).estimatedBytes();
    }

    /** Runs {@code action} under the node's lock, if {@code condition} holds there. */
    boolean lockedIf(BooleanSupplier condition, Runnable action) {
        writeLock.lock();
        try {
            if (!condition.getAsBoolean()) return false;
            action.run();
            return true;
        } finally {
            writeLock.unlock();
        }
    }

    /** Whether this thread has the node's lock, or another keeps it for that long. */
    boolean isHeldUpFor(Duration time) {
        if (((ReentrantReadWriteLock.WriteLock) writeLock).isHeldByCurrentThread()) return true;
        try {
            if (!readLock.tryLock(time.toNanos(), TimeUnit.NANOSECONDS)) return true;
            readLock.unlock();
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return true;
        }
    }

    /** Needs the lock. */
    ReplicatorGroup replicators() {
        return (ReplicatorGroup) REPLICATORS.get((NodeImpl) this);
    }

    /** Needs the lock. */
    void becomeFollower(long term, String reason) {
        try {
            STEP_DOWN.invokeExact((NodeImpl) this, term, false, new Status(RaftError.ERAFTTIMEDOUT, "%s", reason));
        } catch (Throwable e) {
            throw new IllegalStateException("Raft could not step down", e);
        }
    }

    /** Needs the lock. JRaft then grants no other vote in this term. */
    void noteVoteFor(PeerId candidate) {
        VOTED_FOR.set((NodeImpl) this, candidate);
    }

    /**
     * Needs the lock. JRaft lets no node stand whose log has removed it, though that entry may never have committed. Raft
     * itself does (section 4.2.2 of the thesis). The node's own vote and disk still count for nothing, as it is in no group.
     */
    void allowStanding() {
        var latest = (ConfigurationEntry) CONFIGURATION.get((NodeImpl) this);
        PeerId self = getServerId();
        if (latest.isEmpty() || latest.contains(self)) return;
        ConfigurationEntry lenient = new ConfigurationEntry(latest.getId(), latest.getConf(), latest.getOldConf()) {
            @Override
            public boolean contains(PeerId peer) {
                return peer.equals(self) || super.contains(peer);
            }
        };
        CONFIGURATION.set((NodeImpl) this, lenient);
    }

    private static VarHandle field(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this is not the JRaft that Kestrel was built for", e);
        }
    }

    private static MethodHandle stepDownMethod() {
        try {
            return MethodHandles.privateLookupIn(NodeImpl.class, MethodHandles.lookup())
                    .findVirtual(
                            NodeImpl.class,
                            "stepDown",
                            MethodType.methodType(void.class, long.class, boolean.class, Status.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this is not the JRaft that Kestrel was built for", e);
        }
    }
}
