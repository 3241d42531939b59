package io.kestrel.gateway.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Pass;
import io.kestrel.gateway.door.Client;
import io.kestrel.gateway.door.Desk;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.Caller;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import io.netty.util.concurrent.EventExecutor;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One Exchange stream, the path of nearly all traffic. It lives on its connection's event loop and hands nothing to
 * another thread but the requests themselves.
 *
 * <p>A client with too much in flight is refused rather than stalled, so that its pings are still answered. One that
 * does not read its replies is stalled: no more of its requests are taken until it does.
 */
final class Exchange extends ServerCall.Listener<byte[]> {
    /** After this many requests the loop's other connections get their turn. */
    private static final int REQUESTS_PER_TURN = 256;

    private static final int UNWRITTEN_BYTES = 512 << 10;

    private final ServerCall<byte[], Wire.Replies> call;
    private final EventExecutor loop;
    private final Desk desk;
    private final Client client;
    private final Pass pass = TokenCheck.permit().pass();
    private final Supplier<NodeStatus> status;
    private final Outbox outbox;

    private final Queue<Ticket> finished = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean turnScheduled = new AtomicBoolean();
    private final Consumer<Ticket> onDone = this::onDone;
    private final Runnable turn = this::turn;

    private @Nullable UUID pinned;
    private @Nullable Envelope envelope;
    private long arrivalNanos;
    private int inFlight;
    private boolean awaitingMessage;
    /** Set once no more requests will be taken. The stream ends this way when those in flight are answered. */
    private @Nullable StatusRuntimeException ending;

    private boolean closed;

    Exchange(ServerCall<byte[], Wire.Replies> call, EventExecutor loop, Desk desk, Supplier<NodeStatus> status) {
        this.call = call;
        this.loop = loop;
        this.desk = desk;
        this.client = GrpcDoor.clientOf(call);
        this.status = status;
        this.outbox = new Outbox(call, desk.store(), status.get().node(), client.bytes());
    }

    Exchange open(Metadata headers) {
        call.setOnReadyThreshold(UNWRITTEN_BYTES);
        Intake.current().onExcess(loop, () -> close(Intake.TOO_MUCH.asRuntimeException()));
        call.sendHeaders(new Metadata());
        try {
            pinned = GrpcDoor.pinnedBy(headers);
        } catch (InvalidRequestException e) {
            ending = CallErrors.toStatus(e);
        }
        scheduleTurn();
        return this;
    }

    @Override
    public void onMessage(byte[] message) {
        if (closed) return;
        awaitingMessage = false;
        arrivalNanos = System.nanoTime();
        try {
            pass.require(Grant.READ);
            Envelope opened = new Envelope(message);
            if (!opened.history().isEmpty()) pinned = FromWire.uuid("history", opened.history());
            if (opened.hasNext()) envelope = opened;
            else outbox.addPong(status.get());
        } catch (InvalidRequestException | UnavailableException e) {
            ending = GrpcDoor.toStatus(e);
        }
        takeRequests();
        // Replies leave in a later turn, so that whatever else this read of the socket brought can share a message.
        scheduleTurn();
    }

    @Override
    public void onReady() {
        outbox.releaseWritten();
        scheduleTurn();
    }

    @Override
    public void onHalfClose() {
        if (ending == null) ending = Status.OK.asRuntimeException();
        scheduleTurn();
    }

    @Override
    public void onCancel() {
        closed = true;
        envelope = null;
        outbox.releaseWritten();
    }

    @Override
    public void onComplete() {
        onCancel();
    }

    /** Runs on the node's hot threads, so it does no more than this. */
    private void onDone(Ticket ticket) {
        finished.add(ticket);
        scheduleTurn();
    }

    private void scheduleTurn() {
        if (turnScheduled.get() || !turnScheduled.compareAndSet(false, true)) return;
        try {
            loop.execute(turn);
        } catch (RejectedExecutionException stopped) {
            // The gateway has closed, and the connection with it.
        }
    }

    private void turn() {
        turnScheduled.set(false);
        for (Ticket ticket = finished.poll(); ticket != null; ticket = finished.poll()) answer(ticket);
        if (closed) return;
        takeRequests();
        outbox.flush();
        if (call.isReady()) {
            outbox.releaseWritten();
            if (envelope != null) scheduleTurn();
        }
        if (ending != null && envelope == null && inFlight == 0) close(ending);
    }

    private void close(StatusRuntimeException how) {
        if (closed) return;
        outbox.flush();
        closed = true;
        call.close(how.getStatus(), Objects.requireNonNullElseGet(how.getTrailers(), Metadata::new));
    }

    private void takeRequests() {
        Envelope current = envelope;
        for (int taken = 0; current != null && current.hasNext(); taken++) {
            if (taken == REQUESTS_PER_TURN || !call.isReady()) return;
            take(current);
        }
        envelope = null;
        if (!awaitingMessage && ending == null && call.isReady()) {
            awaitingMessage = true;
            call.request(1);
        }
    }

    private void take(Envelope from) {
        int bytes = from.advance();
        long charge = 0;
        Ticket ticket;
        CompletableFuture<?> outcome;
        try {
            desk.requireHistory(pinned);
            charge = desk.admit(client, bytes);
            Wire.Request request = from.parse();
            pass.require(request.hasAppend() || request.hasGroup() ? Grant.APPEND : Grant.READ);
            ticket = new Ticket(request, charge, onDone);
            outcome = ticket.submit(request, desk, new Caller(client.id(), arrivalNanos + timeoutNanos(request)));
        } catch (RuntimeException e) {
            if (charge > 0) desk.dismiss(client, charge);
            outbox.add(Ticket.rejection(from.salvageId(), e));
            return;
        }
        inFlight++;
        if (outcome.state() == Future.State.SUCCESS) {
            // Answered from memory. Encoding it now lets a run of large answers meet backpressure.
            ticket.record(outcome.resultNow(), null);
            answer(ticket);
        } else {
            outcome.whenComplete(ticket);
        }
    }

    private void answer(Ticket ticket) {
        inFlight--;
        desk.dismiss(client, ticket.charge());
        if (!closed) outbox.add(ticket);
    }

    private static long timeoutNanos(Wire.Request request) {
        long millis = Integer.toUnsignedLong(request.getTimeoutMillis());
        if (millis == 0) return Desk.DEFAULT_TIMEOUT.toNanos();
        return Math.min(TimeUnit.MILLISECONDS.toNanos(millis), Desk.LONGEST_TIMEOUT.toNanos());
    }
}
