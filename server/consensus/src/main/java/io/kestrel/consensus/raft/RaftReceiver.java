package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.io.OffHeap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands peers' requests to JRaft. Each reply begins with this process's credentials from before Raft saw the request. */
final class RaftReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(RaftReceiver.class);
    private static final int MAX_WAITING_REQUESTS = 32;
    /** Of the heap, for entries that wait for the disk or to be applied. One request may come on top. */
    private static final long SHARE_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private static final long MAX_UNAPPLIED_BYTES = Math.min(32 << 20, SHARE_BYTES);

    private final Raft raft;
    private final JRaftInternals node;
    private final RaftHost raftHost;
    private final TermLeaders leaders = new TermLeaders();
    // A stalled disk can hold JRaft's lock for ever. These bound the threads that wait for it.
    private final ReentrantLock appending = new ReentrantLock();
    private final Executor heartbeats;
    private final Executor elections;

    RaftReceiver(Raft raft, JRaftInternals node, RaftHost raftHost) {
        this.raft = raft;
        this.node = node;
        this.raftHost = raftHost;
        heartbeats = oneAtATime(node.getServerId().getIp() + "-heartbeats");
        elections = oneAtATime(node.getServerId().getIp() + "-votes");
    }

    void serveOn(PeerNetwork network) {
        network.serveWithinHistory(ConsensusServices.ENTRIES, new EntriesHandler());
        serve(
                network,
                ConsensusServices.RAFT_HEARTBEAT,
                AppendEntriesRequest.parser(),
                heartbeats,
                (request, answer) -> append(EntriesRequest.of(request), false, answer));
        serve(network, ConsensusServices.VOTE, RequestVoteRequest.parser(), elections, this::onVote);
        serve(network, ConsensusServices.TIMEOUT_NOW, TimeoutNowRequest.parser(), elections, this::onTimeoutNow);
    }

    /** Blocks until Raft has every entry that was let in before this call. */
    @SuppressWarnings("LockNotBeforeTry") // Nothing runs under the lock.
    void awaitEntriesLetIn() {
        appending.lock();
        appending.unlock();
    }

    static void stopServing(PeerNetwork network) {
        List.of(
                        ConsensusServices.ENTRIES,
                        ConsensusServices.RAFT_HEARTBEAT,
                        ConsensusServices.VOTE,
                        ConsensusServices.TIMEOUT_NOW)
                .forEach(network::stopServing);
    }

    private <T> void serve(
            PeerNetwork network, int service, Parser<T> parser, Executor executor, BiConsumer<T, Answer> handler) {
        network.serveWithinHistory(
                service, bytes -> answer(() -> parse(parser, ByteBuffer.wrap(bytes)), executor, handler));
    }

    private final class EntriesHandler implements PeerNetwork.Handler {
        @Override
        public CompletableFuture<byte[]> handle(byte[] bytes) {
            // One that came packed is on the heap, where a large entry must not stay.
            return handleInPlace(
                    bytes.length > LargeEntryLock.SMALL_ENTRY_BYTES ? OffHeap.copyOf(bytes) : ByteBuffer.wrap(bytes));
        }

        /** Before this returns, JRaft has copied each payload that is on the heap. */
        @Override
        public CompletableFuture<byte[]> handleInPlace(ByteBuffer bytes) {
            return answer(
                    () -> bytes.isDirect()
                            ? EntriesRequest.parseInPlace(bytes)
                            : EntriesRequest.of(parse(AppendEntriesRequest.parser(), bytes)),
                    Runnable::run,
                    RaftReceiver.this::onEntries);
        }
    }

    private interface Parsing<T> {
        T run() throws IOException;
    }

    private static <T> T parse(Parser<T> parser, ByteBuffer bytes) throws IOException {
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
        in.enableAliasing(true);
        return parser.parseFrom(in);
    }

    private <T> CompletableFuture<byte[]> answer(Parsing<T> request, Executor executor, BiConsumer<T, Answer> handler) {
        Answer answer = new Answer(raft.rejoin.incarnation());
        executor.execute(() -> {
            try {
                handler.accept(request.run(), answer);
            } catch (IOException | RuntimeException e) {
                answer.bytes.completeExceptionally(e);
            }
        });
        return answer.bytes;
    }

    private void onEntries(EntriesRequest request, Answer answer) {
        if (raft.isFetchingPaused()) throw Raft.unavailable("this follower is copying files");
        // JRaft's own limit on memory would also refuse the entry that a new leader needs in order to commit the rest.
        boolean applyingLags = raft.commitIndex() > raft.appliedIndex() && node.bytesInMemory() > MAX_UNAPPLIED_BYTES;
        if (applyingLags || !appending.tryLock()) throw Raft.unavailable("this follower is busy");
        try {
            boolean isFull = node.bytesInMemory() > SHARE_BYTES;
            if (isFull && raft.isWriting()) throw Raft.unavailable("this follower is busy");
            // What still fills it then waits for a commit, which may take any number of further entries.
            append(request, isFull && LargeEntryLock.IS_NEEDED, answer);
        } finally {
            appending.unlock();
        }
        raft.applyKnownCommit();
    }

    private void append(EntriesRequest incoming, boolean heapIsFull, Answer answer) {
        AppendEntriesRequest request = incoming.message();
        requireAddressee(request.getPeerId());
        requireWellFormed(request, incoming.data().remaining());
        raft.requireToTakePart();
        String sender = EntryCodec.id(request.getServerId());
        if (leaders.rivalOf(sender, request.getTerm()) instanceof String rival)
            LOG.error("{} and {} have both led term {}, so their logs may differ.", rival, sender, request.getTerm());
        Message refusal = DamagePolicy.failingOnDamage(() -> {
                    if (request.getTerm() >= raft.term()) {
                        requireNoFork(request, incoming.data());
                        if (objectionToProbe(request) instanceof Message objection) return Optional.of(objection);
                    }
                    return StandIns.receive(
                            incoming,
                            heapIsFull,
                            shown -> Optional.ofNullable(node.handleAppendEntriesRequest(shown, answer)));
                })
                .orElse(null);
        if (request.getTerm() == raft.term()) raftHost.onLeaderSeen(sender, request.getTerm());
        if (refusal != null) answer.sendResponse(refusal);
        // JRaft would take note of this commit only once these later entries have been synced.
        else raft.commitIfHeld(new LogPoint(request.getCommittedIndex(), request.getTerm()));
    }

    /**
     * JRaft acknowledges an entry unseen if it has applied that index, or holds one of that index and term. Where logs have
     * forked, that would count this disk as a copy of an entry that it does not hold. Healing settles whose log is wrong.
     */
    private void requireNoFork(AppendEntriesRequest request, ByteBuffer payloads) {
        if (request.getEntriesCount() == 0) return;
        long overlap = Math.min(request.getEntriesCount(), raft.lastIndex() - request.getPrevLogIndex());
        long committed = Math.max(Math.max(raft.commitIndex(), raft.appliedIndex()), raft.sealedCommitIndex());
        for (int i = 0, offset = 0; i < overlap; i++) {
            EntryMeta sent = request.getEntries(i);
            long index = request.getPrevLogIndex() + 1 + i;
            ByteBuffer data = payloads.slice(offset, (int) sent.getDataLen());
            offset += data.remaining();
            LogEntry held = node.logManager().getEntry(index);
            boolean sameTerm = held != null && held.getId().getTerm() == sent.getTerm();
            if (!sameTerm && index > committed) return; // An ordinary conflict, which JRaft resolves.
            if (held == null || !sameTerm || !isSame(held, sent, data))
                throw Raft.unavailable("this follower holds a different entry " + index);
        }
    }

    /** Where the terms differ, JRaft objects. */
    private @Nullable Message objectionToProbe(AppendEntriesRequest request) {
        if (!ChainProbe.isOne(request)
                || node.logManager().getTerm(request.getPrevLogIndex()) != request.getPrevLogTerm()) return null;
        return switch (raft.chainProbe.compare(request)) {
            case ChainProbe.Outcome.Proceed _ -> null;
            case ChainProbe.Outcome.StepBack(var response) -> response;
            case ChainProbe.Outcome.Refuse(String reason) -> throw Raft.unavailable(reason);
        };
    }

    private static boolean isSame(LogEntry held, EntryMeta sent, ByteBuffer data) {
        return held.getType() == sent.getType() && (!data.hasRemaining() || data.equals(held.getData()));
    }

    private void onVote(RequestVoteRequest request, Answer answer) {
        requireAddressee(request.getPeerId());
        if (!raftHost.canVote()) throw Raft.unavailable("this voter's disk is stalled");
        raft.requireToTakePart();
        if (raft.awaitsItsArchive()) throw Raft.unavailable("this voter waits for its archive");
        if (request.getTerm() > raft.term()) raftHost.onElection();
        LogPoint theirs = new LogPoint(request.getLastLogIndex(), request.getLastLogTerm());
        RequestVoteResponse response = raft.awaitsRoom()
                ? RequestVoteResponse.newBuilder()
                        .setGranted(raft.voteBySyncedLog(
                                EntryCodec.peer(EntryCodec.id(request.getServerId())), request.getTerm(), theirs))
                        .setTerm(raft.term())
                        .build()
                : (RequestVoteResponse) node.handleRequestVoteRequest(request);
        boolean granted = response.getGranted() && raft.rejoin.mayGrant(request.getTerm(), theirs);
        if (!raft.hasVoted() && raft.votesBy().isAfter(theirs)) raftHost.onCandidateBehind(request.getTerm());
        answer.sendResponse(response.toBuilder().setGranted(granted).build());
    }

    private void onTimeoutNow(TimeoutNowRequest request, Answer answer) {
        requireAddressee(request.getPeerId());
        if (!raftHost.canVote()) throw Raft.unavailable("this voter's disk is stalled");
        raft.requireToTakePart();
        if (raft.awaitsRoom()) throw Raft.unavailable("this voter's disk is full");
        Message refusal = node.handleTimeoutNowRequest(request, answer);
        if (refusal != null) answer.sendResponse(refusal);
    }

    /** If two addresses lead to one node, it must not be counted twice. */
    private void requireAddressee(String peerId) {
        if (!peerId.equals(node.getServerId().toString())) {
            throw new MalformedException(
                    "this is node " + node.getServerId().getIp() + ", not " + EntryCodec.id(peerId));
        }
    }

    /** JRaft believes these fields, and allocates by them. */
    private static void requireWellFormed(AppendEntriesRequest request, int dataBytes) {
        long bytesLeft = dataBytes;
        for (EntryMeta entry : request.getEntriesList()) {
            boolean fits = entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION
                    ? entry.getDataLen() == 0
                    : entry.getType() == EntryType.ENTRY_TYPE_DATA
                            && entry.getDataLen() > 0
                            && entry.getDataLen() <= bytesLeft;
            if (!fits || entry.getTerm() < 1 || entry.getTerm() > request.getTerm())
                throw new MalformedException("an entry is malformed");
            bytesLeft -= entry.getDataLen();
        }
        if (bytesLeft != 0
                || request.getPrevLogIndex() < 0
                || (request.getPrevLogIndex() > 0 && request.getPrevLogTerm() < 1)) {
            throw new MalformedException("the request is malformed");
        }
    }

    private static Executor oneAtATime(String name) {
        var executor = new ThreadPoolExecutor(
                1,
                1,
                10,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_WAITING_REQUESTS),
                Thread.ofPlatform().daemon().name(name).factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }

    static final class Answer extends RpcRequestClosure {
        private final Incarnation incarnation;
        private final CompletableFuture<byte[]> bytes = new CompletableFuture<>();

        Answer(Incarnation incarnation) {
            super(null);
            this.incarnation = incarnation;
        }

        @Override
        public void sendResponse(Message response) {
            int size = response.getSerializedSize();
            byte[] reply = Arrays.copyOf(incarnation.writeTo(new Encoder()).toBytes(), Incarnation.BYTES + size);
            try {
                response.writeTo(CodedOutputStream.newInstance(reply, Incarnation.BYTES, size));
                bytes.complete(reply);
            } catch (IOException e) {
                bytes.completeExceptionally(e);
            }
        }

        @Override
        public void run(Status status) {
            bytes.completeExceptionally(Raft.unavailable(status));
        }
    }
}
