package io.kestrel.node.commit;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerCallException;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Limits;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.FieldCounter;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Carries an append from a follower to the leader, or from a read replica to its parent. Calls that are ready together share a write. */
final class Forwarder {
    private static final int HEADER_BYTES = 2 * Long.BYTES + 1;
    private static final byte GROUP = 0;
    private static final byte RULE_CHANGE = 1;

    /** Clients of other nodes that meet in one share an allowance, which is harmless and keeps the table from growing. */
    private static final int SHARES = 256;
    /** A prime, since the low bits of every token are the same. */
    private static final int TOKENS = 251;

    private final MemoryAccount memory;
    /** Each token has a group, as it does for its own connections. Two tokens may meet in one, too. */
    private final Map<Integer, List<MemoryAccount.Share>> sharesByToken = new ConcurrentHashMap<>();

    private final Consensus consensus;
    private final PeerNetwork network;
    private final Deadlines deadlines;
    private final FairPool pool;
    private final PatientCallers patientCallers;

    /** Keeps this node's clients apart from the leader's own, and from other nodes', in the leader's fair queues. */
    private final long clientSalt = ThreadLocalRandom.current().nextLong() & Caller.CONNECTION_MASK;

    Forwarder(Consensus consensus, PeerNetwork network, Workers workers, MemoryAccount memory) {
        this.memory = memory;
        this.consensus = consensus;
        this.network = network;
        this.deadlines = workers.deadlines();
        this.pool = workers.resolves();
        this.patientCallers = new PatientCallers(network);
    }

    void forward(PendingAppend pending) {
        long term = consensus.term();
        Member upstream = consensus.upstream();
        NodeStatus.Role role = consensus.role();
        if (upstream == null || role == NodeStatus.Role.LEADER) {
            pending.giveUp(Unavailable.noLeader());
            return;
        }
        long nanosLeft = pending.giveUpNanos() - System.nanoTime();
        long client = pending.caller.client() ^ clientSalt;
        byte[] request = encode(pending, client, nanosLeft);
        if (!pending.letGo()) return;

        int service = role == NodeStatus.Role.REPLICA ? PeerServices.RELAYED_APPEND : PeerServices.APPEND;
        network.call(upstream.peerAddress(), service, request, Duration.ofNanos(Math.max(1, nanosLeft)))
                .thenApply(Forwarder::decodeAnswers)
                .whenComplete((answers, failure) -> {
                    if (failure == null)
                        pending.complete(
                                answers.size() == 1 && answers.getFirst() instanceof AppendResult.Refused all
                                        ? pending.group.answerAll(all)
                                        : answers);
                    else if (PeerCallException.mayHaveArrived(failure)) pending.giveUp(Unavailable.leaderChanged());
                    else
                        pending.complete(
                                pending.group.answerAll(Unavailable.noLeader().asRefusal()));
                });
        deadlines.watch(new LeaderWatch(pending, term));
        if (!PatientCallers.isPatient(nanosLeft)) return;
        deadlines.watch(_ -> {
            boolean gone = !pending.isAnswered() && pending.caller.charge().isAbandoned();
            if (gone) patientCallers.tellGone(upstream.peerAddress(), client);
            return gone || pending.isAnswered();
        });
    }

    /** The receiving side. A request waits in the fair queue, undecoded, and not in the socket, where it could not be shed. */
    void serve(int service, Function<PendingAppend, CompletableFuture<List<AppendResult>>> appendHere) {
        network.serve(service, request -> {
            ByteBuffer in = ByteBuffer.wrap(request);
            long client = in.getLong();
            long nanosLeft = in.getLong();
            Caller sender = Caller.within(client, Duration.ofNanos(nanosLeft));
            Charge charge = shareOf(sender).open();
            Caller caller = sender.holding(charge);
            boolean patient = PatientCallers.isPatient(nanosLeft);
            if (patient) patientCallers.add(client, charge);
            CompletableFuture<List<AppendResult>> answered;
            if (!HeapLimits.hasRoomFor(request.length - HEADER_BYTES)) answered = refuse(HeapLimits.tooSmall());
            else if (!charge.tryGrow(Charge.ofRequest(request.length, 0))) answered = refuse(Unavailable.overloaded());
            else
                answered = pool.submit(caller, () -> accept(request, caller, appendHere))
                        .exceptionally(_ -> refuse(Unavailable.overloaded()))
                        .thenCompose(Function.identity());
            return answered.whenComplete((_, _) -> {
                        if (patient) patientCallers.remove(client, charge);
                        charge.release();
                    })
                    .thenApply(answers -> ToWire.groupResult(answers).toByteArray());
        });
    }

    private MemoryAccount.Share shareOf(Caller sender) {
        return sharesByToken
                .computeIfAbsent(
                        Math.floorMod(sender.token(), TOKENS),
                        _ -> Stream.generate(memory.newGroup(true)::newShare)
                                .limit(SHARES)
                                .toList())
                .get(Math.floorMod(sender.client(), SHARES));
    }

    /** Throws nothing, since a failure of the pool's work is taken for a refusal. */
    private static CompletableFuture<List<AppendResult>> accept(
            byte[] request, Caller caller, Function<PendingAppend, CompletableFuture<List<AppendResult>>> appendHere) {
        try {
            boolean isGroup = request[HEADER_BYTES - 1] == GROUP;
            ByteBuffer in = ByteBuffer.wrap(request).position(HEADER_BYTES);
            Charge charge = caller.charge();
            long moreBytes = isGroup ? heldByGroup(request) - charge.bytes() : 0;
            if (!charge.tryGrow(moreBytes))
                return refuse(HeapLimits.refusalOf(charge, moreBytes, Unavailable.overloaded()));
            PendingAppend pending = isGroup
                    ? new PendingAppend(FromWire.group(Wire.Group.parseFrom(in)), caller)
                    : new PendingAppend(decodeRuleChange(in), caller);
            return pending.duringTurn(appendHere);
        } catch (IOException | RuntimeException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    /** Before it is decoded, since every thread of the pool may be decoding one that takes twenty times its bytes. */
    private static long heldByGroup(byte[] request) throws IOException {
        return FieldCounter.heldBytes(
                Wire.Group.getDescriptor(), request, HEADER_BYTES, request.length - HEADER_BYTES, false);
    }

    /** Checked again, since a rule outlives its request and binds every client. */
    private static RuleChange decodeRuleChange(ByteBuffer in) throws InvalidProtocolBufferException {
        RuleChange change = RuleWire.fromWire(AdminWire.RuleChange.parseFrom(in));
        Limits.validate(change);
        return change;
    }

    /** One refusal stands for every member. */
    private static CompletableFuture<List<AppendResult>> refuse(UnavailableException why) {
        return CompletableFuture.completedFuture(List.of(why.asRefusal()));
    }

    private static byte[] encode(PendingAppend pending, long client, long nanosLeft) {
        Message wire =
                pending.ruleChange instanceof RuleChange change ? RuleWire.toWire(change) : ToWire.group(pending.group);
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + wire.getSerializedSize());
        return out.putLong(client)
                .putLong(nanosLeft)
                .put(pending.ruleChange == null ? GROUP : RULE_CHANGE)
                .put(wire.toByteArray())
                .array();
    }

    private static List<AppendResult> decodeAnswers(byte[] reply) {
        try {
            return FromWire.groupResult(Wire.GroupResult.parseFrom(reply));
        } catch (InvalidProtocolBufferException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }

    /** A frozen leader never answers. Once it has been replaced, the caller is better off settling the append. */
    private final class LeaderWatch implements Deadlines.Watched {
        /** Long enough for a leader that handed over politely to answer. */
        private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

        private final PendingAppend pending;
        private final long term;
        private long termHeldNanos = System.nanoTime();

        LeaderWatch(PendingAppend pending, long term) {
            this.pending = pending;
            this.term = term;
        }

        @Override
        public boolean isOver(long nowNanos) {
            if (consensus.term() == term) termHeldNanos = nowNanos;
            else if (nowNanos - termHeldNanos > GRACE_NANOS) pending.giveUp(Unavailable.leaderChanged());
            return pending.isAnswered();
        }
    }
}
