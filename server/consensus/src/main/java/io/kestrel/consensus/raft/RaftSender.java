package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.rejoin.Campaign;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Sends JRaft's requests, and lets their replies through only as the {@link Campaign} allows. */
final class RaftSender {
    /** A follower that is this many entries behind the commits is catching up. */
    private static final int FAR_BEHIND = 1024;

    private static final String DAMAGED = "the log is damaged here";

    final SendWindow window = new SendWindow();

    private final CatchUpRateLimiter pace = new CatchUpRateLimiter(System.nanoTime());
    /** The process of each follower whose log has been found. */
    private final Map<String, Long> locatedBoots = new ConcurrentHashMap<>();

    private final Raft raft;
    private final PeerNetwork network;
    private final AddressBook addresses;
    private final Executor pool;

    RaftSender(Raft raft, PeerNetwork network, AddressBook addresses, Executor pool) {
        this.raft = raft;
        this.network = network;
        this.addresses = addresses;
        this.pool = pool;
    }

    /** JRaft holds its locks here, so this waits only for {@link ReplicatorReads}, and never calls back on the same thread. */
    void send(String peer, Message request, Duration timeout, InvokeCallback callback) {
        switch (request) {
            case AppendEntriesRequest append
            when append.getEntriesCount() > 0 -> {
                var outgoing = OutgoingEntries.of(append);
                if (isReadable(append))
                    sendEntries(
                            peer,
                            outgoing,
                            timeout,
                            window.holding(append.getTerm(), outgoing.payloadBytes(), callback));
                else fail(callback, DAMAGED);
            }
            case AppendEntriesRequest append when !isReadable(append) -> fail(callback, DAMAGED);
            case AppendEntriesRequest probe when ChainProbe.isOne(probe) -> sendProbe(peer, probe, timeout, callback);
            case AppendEntriesRequest _ ->
                sendControl(
                        peer,
                        ConsensusServices.RAFT_HEARTBEAT,
                        request,
                        AppendEntriesResponse.parser(),
                        timeout,
                        callback);
            // Elections begin with a pre-vote of our own, so JRaft's pre-votes always lose.
            case RequestVoteRequest vote
            when vote.getPreVote() ->
                release(List.of(new RaftReply(
                        callback,
                        RequestVoteResponse.newBuilder()
                                .setTerm(0)
                                .setGranted(false)
                                .build())));
            case RequestVoteRequest vote -> requestVote(peer, vote, callback);
            case TimeoutNowRequest _ ->
                sendControl(
                        peer, ConsensusServices.TIMEOUT_NOW, request, TimeoutNowResponse.parser(), timeout, callback);
            default -> fail(callback, request.getClass().getSimpleName() + " is not used");
        }
    }

    private static boolean isReadable(AppendEntriesRequest append) {
        for (int i = 0; i < append.getEntriesCount(); i++) {
            if (append.getEntries(i).getType() == EntryType.ENTRY_TYPE_UNKNOWN) return false;
        }
        return append.getPrevLogTerm() != DamagePolicy.UNREADABLE_TERM;
    }

    /** Probes must stay in line with entries. */
    private void sendProbe(String peer, AppendEntriesRequest bare, Duration timeout, InvokeCallback callback) {
        ChainProbe.Outcome givenUp = new ChainProbe.Outcome.Refuse("a read of the log has not returned");
        switch (raft.replicatorReads.read(() -> raft.chainProbe.withChain(bare), givenUp)) {
            case ChainProbe.Outcome.Proceed(var probe) ->
                sendEntries(
                        peer, OutgoingEntries.ofProbe(probe), timeout, window.holding(probe.getTerm(), 0, callback));
            case ChainProbe.Outcome.StepBack(var response) -> release(List.of(new RaftReply(callback, response)));
            case ChainProbe.Outcome.Refuse(String reason) -> fail(callback, reason);
        }
    }

    private void sendEntries(String peer, OutgoingEntries outgoing, Duration timeout, InvokeCallback callback) {
        AppendEntriesRequest append = outgoing.request();
        int count = append.getEntriesCount();
        long term = append.getTerm();
        long lastIndex = append.getPrevLogIndex() + count;
        long lastTerm = count == 0 ? 0 : append.getEntries(count - 1).getTerm();
        int bytes = outgoing.payloadBytes();
        long sentNanos = System.nanoTime();
        Thread sender = Thread.currentThread();
        AtomicBoolean sending = new AtomicBoolean(true);
        // Encoded now, because JRaft reuses the request's buffer.
        call(
                peer,
                Lane.ENTRIES,
                ConsensusServices.ENTRIES,
                outgoing.head(),
                outgoing.payloads(),
                AppendEntriesResponse.parser(),
                timeout,
                callback,
                (from, response) -> {
                    // JRaft does not notice that another process answers, which may have another disk.
                    if (count > 0 && response.getSuccess() && !Objects.equals(locatedBoots.get(peer), from.boot())) {
                        release(List.of(new RaftReply(callback, ChainProbe.askForAnother(term, lastIndex))));
                        return;
                    }
                    RaftReply reply = new RaftReply(callback, response);
                    if (count == 0
                            && response.getSuccess()
                            && skipsCopiedEntries(term, peer, from, response.getLastLogIndex() - lastIndex, callback))
                        return;
                    if (response.getSuccess() && heldForPace(reply, lastIndex, bytes, sentNanos)) return;
                    List<RaftReply> passed = List.of(reply);
                    if (response.getSuccess() && lastIndex > raft.commitIndex()) {
                        LogPoint last = new LogPoint(lastIndex, lastTerm);
                        passed = raft.rejoin.onAck(term, peer, from, last, reply, raft.voters(), System.nanoTime());
                    }
                    // The usual acknowledgement commits on the thread that read it, with no hand-off.
                    boolean reentrant = sending.get() && Thread.currentThread().equals(sender);
                    if (!reentrant && passed.equals(List.of(reply))) reply.deliver();
                    else release(passed);
                });
        sending.set(false);
    }

    /**
     * A follower that has copied segments starts again with far more than it was sent. This acts once for each process,
     * since a long tail that must be replaced looks the same. Its replicator must not get the reply: it would read a window of
     * old entries, and the commits would wait while it is being replaced.
     */
    private boolean skipsCopiedEntries(
            long term, String peer, Incarnation from, long unsentEntries, InvokeCallback callback) {
        boolean isNew = !Objects.equals(locatedBoots.put(peer, from.boot()), from.boot());
        if (!isNew || unsentEntries <= FAR_BEHIND) return false;
        pool.execute(() -> {
            raft.feedAnew(term, peer);
            // In case it was not replaced, as during a handover.
            fail(callback, "this follower holds more than it was sent");
        });
        return true;
    }

    /** JRaft sends more for each reply that it gets. One about committed entries can wait without holding up any commit. */
    private boolean heldForPace(RaftReply reply, long lastIndex, int bytes, long sentNanos) {
        long behind = raft.commitIndex() - lastIndex;
        if (behind < 0) pace.onCommitting(System.nanoTime(), sentNanos, bytes);
        long waitNanos = behind < FAR_BEHIND ? 0 : pace.onCatchingUp(System.nanoTime(), bytes);
        if (waitNanos > 0)
            CompletableFuture.delayedExecutor(waitNanos, TimeUnit.NANOSECONDS, pool)
                    .execute(reply::deliver);
        return waitNanos > 0;
    }

    private void requestVote(String peer, RequestVoteRequest vote, InvokeCallback callback) {
        call(
                peer,
                Lane.CONTROL,
                ConsensusServices.VOTE,
                vote.toByteArray(),
                List.of(),
                RequestVoteResponse.parser(),
                raft.voteTimeout(),
                callback,
                (from, response) -> {
                    RaftReply reply = new RaftReply(callback, response);
                    if (!response.getGranted()) release(List.of(reply));
                    else
                        release(raft.rejoin.onVote(
                                vote.getTerm(), peer, from, reply, raft.voters(), System.nanoTime()));
                });
    }

    private <T extends Message> void sendControl(
            String peer, int service, Message request, Parser<T> parser, Duration timeout, InvokeCallback callback) {
        call(
                peer,
                Lane.CONTROL,
                service,
                request.toByteArray(),
                List.of(),
                parser,
                timeout,
                callback,
                (_, response) -> release(List.of(new RaftReply(callback, response))));
    }

    private <T extends Message> void call(
            String peer,
            Lane lane,
            int service,
            byte[] request,
            List<ByteBuffer> tail,
            Parser<T> parser,
            Duration timeout,
            InvokeCallback callback,
            BiConsumer<Incarnation, T> onReply) {
        String address = addresses.of(peer);
        if (address == null) {
            fail(callback, "no address is known for " + peer);
            return;
        }
        network.call(address, lane, service, request, tail, timeout).whenComplete((bytes, failure) -> {
            if (failure != null) {
                fail(callback, String.valueOf(failure.getMessage()));
                return;
            }
            try {
                Incarnation from = Incarnation.readFrom(new Decoder(bytes));
                onReply.accept(from, parser.parseFrom(bytes, Incarnation.BYTES, bytes.length - Incarnation.BYTES));
            } catch (InvalidProtocolBufferException | MalformedException e) {
                fail(callback, "the reply is malformed");
            }
        });
    }

    void release(List<RaftReply> replies) {
        if (!replies.isEmpty()) pool.execute(() -> replies.forEach(RaftReply::deliver));
    }

    void fail(InvokeCallback callback, String reason) {
        // JRaft uses the message as a format.
        pool.execute(() -> callback.complete(null, new IOException(reason.replace("%", "%%"))));
    }
}
