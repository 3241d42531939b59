package io.kestrel.node.commit;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.model.AppendResult;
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
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.Wire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Takes in the bundles of other nodes. A request that must wait does so in a fair queue, and not in the socket, where it could not be shed. */
record Intake(Peers network, RemoteCallers callers, Receipts receipts, FrontChecks fronts, Workers workers) {

    /** @param onward takes each request as if a client had brought it here */
    void serve(int service, Consumer<PendingAppend> onward) {
        network.serve(service, bytes -> take(Bundle.decode(bytes), service == PeerServices.RELAYED_BUNDLE, onward));
    }

    private CompletableFuture<byte[]> take(Bundle bundle, boolean isRelayed, Consumer<PendingAppend> onward) {
        Receipts.Receipt receipt = receipts.open(bundle.requests().size());
        boolean isFromVoter = !isRelayed && fronts.isVoter(bundle.front());
        long nowNanos = workers.env().nanoTime();

        for (int i = 0; i < bundle.requests().size(); i++) {
            int number = i;
            Forwarded request = bundle.requests().get(number);
            Caller caller = callers.open(request, nowNanos);
            // Resolving may take long, and the thread of a peer's connection serves all that peer's clients.
            Consumer<PendingAppend> next = isFromVoter && request.findings() instanceof Forwarded.Resolved findings
                    ? pending -> fronts.takeClaim(pending, bundle.front(), findings, onward)
                    : pending -> pending.takeTurn(workers.resolves(), onward);
            take(request, caller, next).thenAccept(answers -> receipt.add(number, answers, caller.charge()));
        }
        return receipt.next();
    }

    /** It never fails. One refusal stands for every member. */
    private CompletableFuture<List<AppendResult>> take(Forwarded request, Caller caller, Consumer<PendingAppend> next) {
        int length = request.body().remaining();
        if (!HeapLimits.hasRoomFor(length)) return refuse(HeapLimits.tooSmall());
        if (!caller.charge().tryGrow(Charge.ofRequest(length, 0))) return refuse(Unavailable.overloaded());
        if (length <= Uplink.BUNDLE_BYTES) return accept(request, caller, next);

        return workers.resolves()
                .submit(caller, () -> accept(request, caller, pending -> pending.duringTurn(next)))
                .exceptionally(_ -> refuse(Unavailable.overloaded()))
                .thenCompose(Function.identity());
    }

    private CompletableFuture<List<AppendResult>> accept(
            Forwarded request, Caller caller, Consumer<PendingAppend> next) {
        PendingAppend pending;
        try {
            pending = request.kind() == Forwarded.Kind.RULE_CHANGE
                    ? new PendingAppend(
                            decodeRuleChange(request.body()),
                            caller,
                            workers.env().nanoTime())
                    : new PendingAppend(
                            layOut(
                                    request.body(),
                                    request.kind() == Forwarded.Kind.APPEND,
                                    bytes -> growTo(caller.charge(), bytes)),
                            caller,
                            workers.env().nanoTime());
        } catch (UnavailableException noRoom) {
            return refuse(noRoom);
        } catch (IOException | RuntimeException _) {
            return refuse(Unavailable.garbled());
        }

        pending.timeBy(workers.stages());
        callers.watch(pending);
        try {
            next.accept(pending);
        } catch (RuntimeException failure) {
            pending.giveUp(workers.failures().explain(failure));
        }
        return pending.answer;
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

    private static CompletableFuture<List<AppendResult>> refuse(UnavailableException why) {
        return CompletableFuture.completedFuture(List.of(why.asRefusal()));
    }
}
