package io.kestrel.node.consumer;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerCallException;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Causes;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.state.Readiness;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries a call to the leader's {@link Dealer}: up the tree of read replicas, and then between voters at most once. */
final class DealerLink {
    /** The order is part of the peer protocol. */
    private enum Outcome {
        ANSWERED,
        UNAVAILABLE,
        INVALID
    }

    private final Consensus consensus;
    private final PeerNetwork network;
    private final Readiness readiness;
    private final Workers workers;
    private final BooleanSupplier diskHasRoom;
    private final Supplier<@Nullable Dealer> ownDealer;

    /** @param ownDealer gives null unless this node leads */
    DealerLink(Dealer.Host host, PeerNetwork network, Supplier<@Nullable Dealer> ownDealer) {
        this.consensus = host.consensus();
        this.network = network;
        this.readiness = host.state().readiness();
        this.workers = host.workers();
        this.diskHasRoom = host.state().log()::hasRoom;
        this.ownDealer = ownDealer;
        network.serve(PeerServices.CONSUMER_CALL, request -> serve(request, false));
        network.serve(PeerServices.RELAYED_CONSUMER_CALL, request -> serve(request, true));
    }

    void requireAvailable() {
        if (!readiness.isReady()) throw readiness.refusal();
    }

    boolean isReadyWithAnUpgradedLeader() {
        return readiness.isReady() && consensus.writableFormat() >= EntryFormat.ELAPSED_TIME;
    }

    /** For a call that may get lost. It does not wait for the answer. */
    void send(Encoder call, Duration timeout) {
        var _ = reply(request(call, timeout.toNanos()), true);
    }

    private static byte[] request(Encoder call, long nanosLeft) {
        return new Encoder().number(nanosLeft).bytes(call.toBytes()).toBytes();
    }

    /** Blocks. */
    Decoder call(Encoder call, Caller caller) {
        var in = new Decoder(reply(request(call, caller.nanosLeft()), true).join());
        return switch (in.choice(Outcome.values())) {
            case ANSWERED -> new Decoder(in.bytes());
            case UNAVAILABLE -> throw new UnavailableException(in.text(), Duration.ofMillis(in.number()));
            case INVALID ->
                throw new InvalidRequestException(
                        new AppendResult.Invalid(in.choice(AppendResult.Invalid.Kind.values()), in.text(), in.text()));
        };
    }

    /** Not on the connection's thread, which also brings the appends, and must not wait for the dealer's lock. */
    private CompletableFuture<byte[]> serve(byte[] request, boolean mayPassOn) {
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(_ -> reply(request, mayPassOn), workers.answers());
    }

    /** It never fails. */
    private CompletableFuture<byte[]> reply(byte[] request, boolean mayPassOn) {
        return CompletableFuture.completedFuture(request)
                .thenCompose(_ -> route(request, mayPassOn))
                .exceptionally(this::encode);
    }

    private CompletableFuture<byte[]> route(byte[] request, boolean mayPassOn) {
        if (!readiness.hasSoundLog()) throw readiness.refusal();
        var in = new Decoder(request);
        long nanosLeft = in.number();
        if (nanosLeft <= 0) throw Unavailable.timedOut();
        if (ownDealer.get() instanceof Dealer dealer) {
            if (!readiness.isReady()) throw readiness.refusal();
            if (!diskHasRoom.getAsBoolean()) throw Unavailable.diskFull();
            long deadlineNanos = System.nanoTime() + nanosLeft;
            var answer = DealerCalls.answer(dealer, new Decoder(in.bytes()), deadlineNanos)
                    .thenApply(out -> new Encoder()
                            .choice(Outcome.ANSWERED)
                            .bytes(out.toBytes())
                            .toBytes());
            return workers.deadlines().limit(answer, deadlineNanos, Unavailable::timedOut);
        }
        long term = consensus.term();
        Member upstream = consensus.upstream();
        if (!mayPassOn || upstream == null || consensus.role() == NodeStatus.Role.LEADER) throw Unavailable.noLeader();
        int service = consensus.role() == NodeStatus.Role.REPLICA
                ? PeerServices.RELAYED_CONSUMER_CALL
                : PeerServices.CONSUMER_CALL;
        CompletableFuture<byte[]> answer = network.call(
                        upstream.peerAddress(), service, request, Duration.ofNanos(nanosLeft))
                .copy();
        workers.deadlines().watch(_ -> {
            // A frozen leader never answers, and nor does one that this node is cut off from.
            if (consensus.term() != term || consensus.upstream() == null)
                answer.completeExceptionally(Unavailable.leaderChanged());
            return answer.isDone();
        });
        return answer;
    }

    private byte[] encode(Throwable failure) {
        Throwable cause = Causes.unwrap(failure);
        if (cause instanceof InvalidRequestException invalid) {
            AppendResult.Invalid answer = invalid.answer();
            return new Encoder()
                    .choice(Outcome.INVALID)
                    .choice(answer.kind())
                    .text(answer.field())
                    .text(answer.message())
                    .toBytes();
        }
        UnavailableException why = cause instanceof PeerCallException
                ? Unavailable.noLeader()
                : workers.failures().explain(cause);
        return new Encoder()
                .choice(Outcome.UNAVAILABLE)
                .text(String.valueOf(why.getMessage()))
                .number(why.retryAfter().toMillis())
                .toBytes();
    }
}
