package io.kestrel.gateway.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Client;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.work.Unavailable;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.Encoded;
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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One Exchange stream, the path of nearly all traffic. It lives on its connection's event loop and hands nothing to
 * another thread but the requests themselves.
 *
 * <p>A client with too much in flight is refused rather than stalled, so that its pings are still answered. One that
 * does not read its replies is stalled: no more of its requests are taken until it does.
 */
final class Exchange extends ServerCall.Listener<byte[]> {
    /** After this much the loop's other connections get their turn. */
    private static final int BYTES_PER_TURN = 32 << 10;

    // What taking and refusing a request count for, besides its size.
    private static final int TAKING_BYTES = 1024;
    private static final int REFUSING_BYTES = 32;

    private static final Wire.Refused OVERLOADED =
            ToWire.refused(Unavailable.overloaded().asRefusal());

    private static final int UNWRITTEN_BYTES = 512 << 10;

    private final ServerCall<byte[], Encoded> call;
    private final EventExecutor loop;
    private final AdmissionControl admission;
    private final Client client;
    private final Permit permit = TokenCheck.permit();
    private final ReplyBuffer replies;
    private final Backlog backlog;
    private final FairScheduler scheduler;

    private final Queue<PendingRequest> finished = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean turnScheduled = new AtomicBoolean();
    private final Consumer<PendingRequest> onDone = this::onDone;
    private final Runnable turn = this::turn;
    private final BooleanSupplier takeRequests = this::takeRequests;

    private @Nullable UUID pinned;
    private int inFlight;
    private boolean awaitingMessage;
    private boolean scheduled;
    /** Set once no more requests will be taken. The stream ends this way when those in flight are answered. */
    private @Nullable StatusRuntimeException ending;

    private boolean closed;

    Exchange(ServerCall<byte[], Encoded> call, EventExecutor loop, AdmissionControl admission) {
        this.call = call;
        this.loop = loop;
        this.admission = admission;
        this.client = GrpcServer.clientOf(call);
        this.replies = new ReplyBuffer(
                call, admission.store(), admission.store().presence().node(), client.bytes());
        this.backlog = new Backlog(client.backlog());
        this.scheduler = FairScheduler.of(loop);
    }

    Exchange open(Metadata headers) {
        call.setOnReadyThreshold(UNWRITTEN_BYTES);
        Intake.current().onExcess(loop, () -> close(Intake.TOO_MUCH.asRuntimeException()));
        call.sendHeaders(new Metadata());
        try {
            pinned = GrpcServer.pinnedBy(headers);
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
        try {
            permit.require(Grant.READ);
            RequestsReader opened = new RequestsReader(message);
            if (!opened.history().isEmpty()) pinned = FromWire.uuid("history", opened.history());
            if (opened.hasNext()) backlog.add(opened, message.length, pinned, System.nanoTime());
            else replies.addPong(admission.store().presence());
        } catch (InvalidRequestException | UnavailableException e) {
            ending = GrpcServer.toStatus(e);
        }
        keepReading();
        // Replies leave in a later turn, so that whatever else this read of the socket brought can share a message.
        scheduleTurn();
    }

    @Override
    public void onReady() {
        replies.releaseWritten();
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
        backlog.clear();
        replies.releaseWritten();
    }

    @Override
    public void onComplete() {
        onCancel();
    }

    /** Runs on the node's hot threads, so it does no more than this. */
    private void onDone(PendingRequest pending) {
        finished.add(pending);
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
        for (PendingRequest pending = finished.poll(); pending != null; pending = finished.poll()) answer(pending);
        if (closed) return;
        replies.flush();
        if (call.isReady()) replies.releaseWritten();
        keepReading();
        if (ending != null && backlog.isEmpty() && inFlight == 0) close(ending);
    }

    private void close(StatusRuntimeException how) {
        if (closed) return;
        replies.flush();
        closed = true;
        backlog.clear();
        call.close(how.getStatus(), Objects.requireNonNullElseGet(how.getTrailers(), Metadata::new));
    }

    private void keepReading() {
        if (closed || !call.isReady()) return;
        if (!scheduled && !backlog.isEmpty()) {
            scheduled = true;
            scheduler.join(takeRequests);
        }
        if (!awaitingMessage && ending == null && backlog.hasRoom()) {
            awaitingMessage = true;
            call.request(1);
        }
    }

    /** Returns whether more are waiting. */
    private boolean takeRequests() {
        int left = BYTES_PER_TURN;
        while (left > 0 && call.isReady() && backlog.oldest() instanceof Backlog.Message message) {
            int bytes = message.requests().advance();
            if (backlog.isExcess(message)) {
                refuse(message.requests().salvageId());
                left -= REFUSING_BYTES;
            } else {
                take(message, bytes);
                left -= TAKING_BYTES + bytes;
            }
        }
        scheduleTurn();
        scheduled = call.isReady() && !backlog.isEmpty();
        return scheduled;
    }

    /** Unread, since most of what an overload brings may end here. */
    private void refuse(long id) {
        admission.countShed();
        replies.add(Wire.Reply.newBuilder().setId(id).setRefused(OVERLOADED).build());
    }

    private void take(Backlog.Message message, int bytes) {
        RequestsReader from = message.requests();
        long charge = 0;
        PendingRequest pending;
        CompletableFuture<?> outcome;
        try {
            admission.requireHistory(message.pinned());
            charge = admission.admit(client, bytes);
            ExchangeRequest request = from.request();
            permit.require(request.ask().writes() ? Grant.APPEND : Grant.READ);
            pending = new PendingRequest(request, charge, onDone);
            outcome = pending.submit(
                    request, admission, new Caller(client.id(), message.arrivalNanos() + timeoutNanos(request)));
        } catch (RuntimeException e) {
            if (charge > 0) admission.dismiss(client, charge);
            replies.add(PendingRequest.rejection(from.salvageId(), e));
            return;
        }
        inFlight++;
        if (outcome.state() == Future.State.SUCCESS) {
            // Answered from memory. Encoding it now lets a run of large answers meet backpressure.
            pending.record(outcome.resultNow(), null);
            answer(pending);
        } else {
            outcome.whenComplete(pending);
        }
    }

    private void answer(PendingRequest pending) {
        inFlight--;
        admission.dismiss(client, pending.charge());
        if (!closed) replies.add(pending);
    }

    private static long timeoutNanos(ExchangeRequest request) {
        long millis = request.timeoutMillis();
        if (millis == 0) return AdmissionControl.DEFAULT_TIMEOUT.toNanos();
        return Math.min(TimeUnit.MILLISECONDS.toNanos(millis), AdmissionControl.LONGEST_TIMEOUT.toNanos());
    }
}
