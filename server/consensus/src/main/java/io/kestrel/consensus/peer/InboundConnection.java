package io.kestrel.consensus.peer;

import io.kestrel.model.Causes;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A connection that a peer made. Its requests go to their handlers in order, on its reading thread. */
final class InboundConnection {
    /** @param needsHistory whether it is kept from peers that have not shown this node's history id */
    record Service(PeerNetwork.Handler handler, boolean needsHistory) {}

    final Link link;
    private final long acceptedNanos = System.nanoTime();
    private final Map<Integer, Service> services;
    private final LongAdder sentBytes;
    private final PeerOptions.ReplicaRights replicaRights;
    private volatile @Nullable Hello peer;

    InboundConnection(
            SocketChannel socket,
            PeerOptions options,
            IntSupplier formatInUse,
            Map<Integer, Service> services,
            LongAdder sentBytes) {
        this.sentBytes = sentBytes;
        link = new Link(socket, options, formatInUse);
        this.services = services;
        replicaRights = options.replicaRights();
    }

    boolean isNewerThan(InboundConnection other) {
        return acceptedNanos - other.acceptedNanos > 0;
    }

    /** Null until the peer has introduced itself. */
    @Nullable
    Hello peer() {
        return peer;
    }

    /** @param vetting says why the peer is not acceptable, or returns null */
    void run(Hello own, Function<Hello, @Nullable String> vetting) throws IOException {
        Hello hello = link.exchange(own, false);
        peer = hello;
        requireNo(vetting.apply(hello));
        if (hello.lane() == PeerNetwork.Lane.LIFELINE) link.expectSilence();
        link.run(
                frame -> {
                    // This node may have taken up a history since. Closing the socket does not stop a read that is
                    // under way.
                    requireNo(vetting.apply(hello));
                    receive(frame, hello.history() != null);
                },
                hello.lane() == PeerNetwork.Lane.ENTRIES,
                _ -> false);
    }

    private static void requireNo(@Nullable String objection) throws ProtocolException {
        if (objection != null) throw new ProtocolException(objection);
    }

    private void receive(Frame request, boolean peerHasHistory) throws IOException {
        if (request.type() != Frame.Type.REQUEST) throw new ProtocolException("unexpected " + request.type());
        long call = request.call();
        Service service = services.get(request.service());
        if (service == null || (service.needsHistory && !peerHasHistory)) {
            send(Frame.explaining(Frame.Type.REFUSED, call, "service " + request.service() + " is not running"));
            return;
        }
        if (link.isOfAReplica() && !replicaRights.include(request.service(), request.payload())) {
            send(Frame.explaining(Frame.Type.REFUSED, call, "service " + request.service() + " is for voters"));
            return;
        }
        try {
            CompletableFuture<byte[]> answer = request.tail().isEmpty()
                    ? service.handler.handle(request.payload())
                    : service.handler.handleInPlace(request.tail().getFirst());
            answer.whenComplete((reply, failure) -> {
                if (failure != null) fail(call, failure);
                else if (reply.length > PeerNetwork.MAX_MESSAGE_BYTES)
                    fail(call, new IOException("the answer is too large"));
                else send(new Frame(Frame.Type.REPLY, 0, call, reply));
            });
        } catch (RuntimeException e) {
            fail(call, e);
        }
    }

    private void fail(long call, Throwable failure) {
        Throwable cause = Causes.unwrap(failure);
        send(Frame.explaining(
                Frame.Type.FAILED, call, Objects.requireNonNullElse(cause.getMessage(), cause.toString())));
    }

    private void send(Frame frame) {
        if (frame.call() == Frame.ONE_WAY) return;
        sentBytes.add(frame.sizeBytes());

        // A peer that asks for more than it reads is cut off, which fails its calls at once.
        if (!link.outbox.offer(frame)) link.close();
    }
}
