package io.kestrel.node.commit;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.model.Limits;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.FieldCounter;
import io.kestrel.node.admission.RequestSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.bundle.Bundle;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.bundle.Note;
import io.kestrel.node.bundle.WitnessedBundle;
import io.kestrel.node.pool.PoolWrite;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.Wire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes in the bundles of other nodes. The thread of a peer's connection serves all that peer's clients, so it only hands each bundle
 * to the pool. Nothing waits in the socket, where it could not be refused.
 */
final class Intake {
    /** Each front keeps to its window, so more than this can only come from nodes that have none. */
    private static final int MOST_WINDOWS_WAITING = 8;

    private final RemoteCallers callers;
    private final Replies replies;
    private final Claims claims;
    private final LongSupplier queuedBytes;
    private final Consumer<List<PendingAppend>> takeClaimed;
    private final Consumer<PendingAppend> takeUnresolved;
    private final Workers workers;
    private final long mostWaitingBytes;
    private final AtomicLong packedBytes = new AtomicLong();

    /** Says whose findings count. */
    interface Claims {
        boolean isAnotherVoter(String front);

        /** Null if these count for nothing. */
        AppendState.@Nullable Claimed claimOf(String front, Forwarded.Resolved found, @Nullable Note note);
    }

    /**
     * @param queuedBytes of the bundles that wait for the serial step
     * @param takeUnresolved takes an append as if a client had brought it here
     */
    Intake(
            CommitTuning tuning,
            RemoteCallers callers,
            Replies replies,
            Claims claims,
            LongSupplier queuedBytes,
            Consumer<List<PendingAppend>> takeClaimed,
            Consumer<PendingAppend> takeUnresolved,
            Workers workers) {
        this.callers = callers;
        this.replies = replies;
        this.claims = claims;
        this.queuedBytes = queuedBytes;
        this.takeClaimed = takeClaimed;
        this.takeUnresolved = takeUnresolved;
        this.workers = workers;
        this.mostWaitingBytes = MOST_WINDOWS_WAITING * tuning.frontWindowBytes();
    }

    void serve(Peers network) {
        network.serve(PeerServices.BUNDLE, bytes -> take(WitnessedBundle.withoutNotes(Bundle.decode(bytes)), false));
        network.serve(PeerServices.WITNESSED_BUNDLE, bytes -> take(WitnessedBundle.decode(bytes), false));
        network.serve(
                PeerServices.RELAYED_BUNDLE, bytes -> take(WitnessedBundle.withoutNotes(Bundle.decode(bytes)), true));
    }

    private CompletableFuture<byte[]> take(WitnessedBundle sent, boolean isRelayed) {
        List<Forwarded> requests = sent.bundle().requests();
        long nowNanos = workers.env().nanoTime();
        Replies.Reply reply = replies.open(requests.size());
        CompletableFuture<byte[]> verdicts = reply.next();
        var arrival = new Arrival(requests.size(), isRelayed, callers, reply, nowNanos);

        boolean hasRoom = packedBytes.get() + queuedBytes.getAsLong() < mostWaitingBytes;
        long smallBytes = 0;
        for (int place = 0; place < requests.size(); place++) {
            Forwarded request = requests.get(place);
            if (isLarge(request)) takeLarge(arrival, place, request, nowNanos);
            else if (hasRoom) smallBytes += request.sizeBytes() + PendingAppend.OVERHEAD_BYTES;
            else arrival.refuse(place, Unavailable.overloaded(), Charge.NONE);
        }

        long bytes = smallBytes;
        if (bytes == 0) {
            endUnpacking(arrival, List.of());
            return verdicts;
        }
        packedBytes.addAndGet(bytes);
        workers.checks().execute(() -> {
            packedBytes.addAndGet(-bytes);
            unpack(arrival, sent, nowNanos);
        });
        return verdicts;
    }

    private void unpack(Arrival arrival, WitnessedBundle sent, long arrivedNanos) {
        String front = sent.bundle().front();
        List<Forwarded> requests = sent.bundle().requests();
        boolean findingsCount = !arrival.isRelayed() && claims.isAnotherVoter(front);
        long waitedNanos = workers.env().nanoTime() - arrivedNanos;

        List<PendingAppend> claimed = new ArrayList<>(requests.size());
        for (int place = 0; place < requests.size(); place++) {
            Forwarded request = requests.get(place);
            if (isLarge(request)) continue;
            if (request.nanosLeft() <= waitedNanos) {
                arrival.refuse(place, Unavailable.timedOut(), Charge.NONE);
            } else if (findingsCount
                    && !request.kind().isChange()
                    && request.findings() instanceof Forwarded.Resolved found
                    && claims.claimOf(front, found, sent.notes().get(place)) instanceof AppendState.Claimed claim) {
                unpackClaimed(arrival, place, request, claim, arrivedNanos, claimed);
            } else if (charge(arrival, place, request, arrivedNanos) instanceof Caller caller) {
                unpackAlone(arrival, place, request, caller, arrivedNanos);
            }
        }
        endUnpacking(arrival, claimed);
        if (!claimed.isEmpty()) takeClaimed.accept(claimed);
    }

    private void endUnpacking(Arrival arrival, List<PendingAppend> claimed) {
        arrival.unpacked(claimed);
        workers.deadlines().watch(arrival);
    }

    private void unpackClaimed(
            Arrival arrival,
            int place,
            Forwarded request,
            AppendState.Claimed claim,
            long arrivedNanos,
            List<PendingAppend> claimed) {
        FlatGroup group;
        try {
            group = read(request.body(), request.kind() == Forwarded.Kind.APPEND);
        } catch (RuntimeException _) {
            arrival.refuse(place, Unavailable.garbled(), Charge.NONE);
            return;
        }
        Charge shared = arrival.sharedChargeOf(request.client() & ~Caller.CONNECTION_MASK);
        var pending = new PendingAppend(group, callerOf(request, shared, arrivedNanos), arrivedNanos);
        pending.timeBy(workers.stages(), arrivedNanos);
        pending.moveTo(claim);
        arrival.add(place, pending, true);
        if (pending.isSmall()) claimed.add(pending);
        else if (pending.leaveBundle() && pending.moveTo(new AppendState.Unresolved())) takeUnresolved.accept(pending);
    }

    /** Laying it out takes long, so it waits for that in the fair pool. */
    private void takeLarge(Arrival arrival, int place, Forwarded request, long arrivedNanos) {
        if (!(charge(arrival, place, request, arrivedNanos) instanceof Caller caller)) return;
        var _ = workers.resolves()
                .submit(caller, () -> unpackAlone(arrival, place, request, caller, arrivedNanos))
                .exceptionally(_ -> {
                    arrival.refuse(place, Unavailable.overloaded(), caller.charge());
                    return false;
                });
    }

    /** Null if it has been refused. */
    private @Nullable Caller charge(Arrival arrival, int place, Forwarded request, long arrivedNanos) {
        int length = request.body().remaining();
        Caller caller = callers.open(callerOf(request, Charge.NONE, arrivedNanos));
        if (!HeapLimits.hasRoomFor(length)) arrival.refuse(place, HeapLimits.tooSmall(), caller.charge());
        else if (caller.charge().tryGrow(Charge.ofRequest(length, 0))) return caller;
        else arrival.refuse(place, Unavailable.overloaded(), caller.charge());
        return null;
    }

    /** Returns false if it has been refused. */
    private boolean unpackAlone(Arrival arrival, int place, Forwarded request, Caller caller, long arrivedNanos) {
        PendingAppend pending;
        try {
            LongConsumer growTo = bytes -> growTo(caller.charge(), bytes);
            pending = switch (request.kind()) {
                case RULE_CHANGE -> new PendingAppend(decodeRuleChange(request.body()), caller, arrivedNanos);
                case POOL_CHANGE -> new PendingAppend(PoolWrite.decode(request.body(), growTo), caller, arrivedNanos);
                case APPEND, GROUP ->
                    new PendingAppend(
                            layOut(request.body(), request.kind() == Forwarded.Kind.APPEND, growTo),
                            caller,
                            arrivedNanos);
            };
        } catch (UnavailableException noRoom) {
            arrival.refuse(place, noRoom, caller.charge());
            return false;
        } catch (IOException | RuntimeException _) {
            arrival.refuse(place, Unavailable.garbled(), caller.charge());
            return false;
        }
        pending.timeBy(workers.stages(), arrivedNanos);
        arrival.add(place, pending, false);
        takeUnresolved.accept(pending);
        return true;
    }

    private static boolean isLarge(Forwarded request) {
        return request.body().remaining() > Uplink.BUNDLE_BYTES;
    }

    private static Caller callerOf(Forwarded request, Charge charge, long arrivedNanos) {
        return new Caller(
                request.client(), arrivedNanos + request.nanosLeft(), charge, request.writer(), request.order());
    }

    /** A large one is counted first, since every thread of the pool may be laying out one that takes many times its bytes. */
    static FlatGroup layOut(ByteBuffer body, boolean lone, LongConsumer growTo) {
        if (body.remaining() > Uplink.BUNDLE_BYTES) {
            var type = lone ? Wire.Append.getDescriptor() : Wire.Group.getDescriptor();
            try {
                growTo.accept(FieldCounter.heldBytes(
                        type, body.array(), body.arrayOffset() + body.position(), body.remaining(), false));
            } catch (IOException e) {
                throw new IllegalArgumentException("not the bytes of a valid group", e);
            }
        }
        FlatGroup group = read(body, lone);
        growTo.accept(RequestSize.of(group));
        return group;
    }

    static FlatGroup read(ByteBuffer body, boolean lone) {
        return FlatGroup.read(body.array(), body.arrayOffset() + body.position(), body.remaining(), lone);
    }

    private static void growTo(Charge charge, long bytes) {
        long moreBytes = bytes - charge.bytes();
        if (!charge.tryGrow(moreBytes)) throw HeapLimits.refusalOf(charge, moreBytes, Unavailable.overloaded());
    }

    /** Checked again, since a rule outlives its request and binds every client. */
    private static RuleChange decodeRuleChange(ByteBuffer in) throws InvalidProtocolBufferException {
        RuleChange change = RuleWire.fromWire(AdminWire.RuleChange.parseFrom(in));
        Limits.validate(change);
        return change;
    }
}
