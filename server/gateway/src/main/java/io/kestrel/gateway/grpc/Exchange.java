package io.kestrel.gateway.grpc;

import io.grpc.StatusRuntimeException;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.FairScheduler;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.LoadShedder;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.protocol.FromWire;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One Exchange stream, the path of nearly all traffic. It lives on its connection's event loop. Messages are read at once,
 * and their requests are taken in the connection's turns.
 *
 * <p>A client with too much in flight is refused rather than stalled, so that its pings are still answered. One that
 * does not read its replies is stalled: no more of its requests are taken until it does.
 */
final class Exchange implements GrpcStream.Listener {
    // What taking and refusing a request count for in a turn, besides its size.
    private static final int TAKING_BYTES = 1024;
    private static final int REFUSING_BYTES = 32;
    /** Two bytes can ask for a refusal of a hundred, so a message pays for one for each request. */
    private static final int REFUSAL_BYTES = 128;

    /** @param pinned the history that its requests are for */
    private record Message(
            RequestsReader requests, @Nullable UUID pinned, long arrivalNanos, long stamp, Charge charge) {}

    private final GrpcStream stream;
    private final EventExecutor loop;
    private final AdmissionControl admission;
    private final MemoryAccount.Share share;
    private final LoadShedder shedder;
    private final Permit permit;
    private final ReplyBuffer replies;
    private final TagReads tagReads;
    private final Queue<Message> backlog = new ArrayDeque<>(4);
    private final Queue<PendingRequest> finished = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean replyScheduled = new AtomicBoolean();
    private final Consumer<PendingRequest> onDone = this::onDone;
    private final Runnable reply = this::reply;
    private final BooleanSupplier takeRequests = this::takeRequests;

    private @Nullable UUID pinned;
    private int waiting;
    private int inFlight;
    private boolean awaitingTurn;
    /** Set once no more requests will be taken. The stream ends this way when those in flight are answered. */
    private @Nullable StatusRuntimeException ending;

    private boolean ended;

    Exchange(GrpcStream stream, @Nullable UUID pinned, Permit permit, AdmissionControl admission, ClusterNews news) {
        this.stream = stream;
        this.loop = stream.connection().channel.eventLoop();
        this.admission = admission;
        this.share = stream.client().requests();
        this.shedder = stream.lane().shedder();
        this.permit = permit;
        this.pinned = pinned;
        this.replies = new ReplyBuffer(stream, admission.store(), news, share.open());
        this.tagReads = new TagReads(stream, permit, admission, replies, this::scheduleReply, this::takePassedOn);
        stream.sendHeaders(null);
    }

    @Override
    public void onMessage(byte[] message, Charge charge) {
        try {
            if (ending != null) return;
            permit.require(Grant.READ);
            var requests = new RequestsReader(message);
            pin(requests.history());
            if (!requests.hasNext()) replies.addPong();
            else if (charge.tryGrow((long) REFUSAL_BYTES * requests.remaining())) enqueue(requests, charge.retain());
            else onNoRoom(message.length).skip(Unpooled.wrappedBuffer(message), true);
        } catch (InvalidRequestException | UnavailableException e) {
            ending = GrpcServer.toStatus(e);
        } finally {
            charge.release();
            // In a later task, so that whatever else this read of the socket brought can share a message.
            if (!awaitingTurn || replies.hasPong()) scheduleReply();
        }
    }

    @Override
    public MessageReader.Skipper onNoRoom(int length) {
        var skipper = new RequestSkipper(this::refuseUnpaid, this::pin);
        if (length == 0) replies.addPong();
        return (piece, last) -> {
            try {
                if (ending == null && !skipper.skip(piece, last)) ending = MessageReader.NO_ROOM;
            } catch (InvalidRequestException e) {
                ending = GrpcServer.toStatus(e);
            }
            scheduleReply();
        };
    }

    @Override
    public void onSent() {
        replies.onSent();
        awaitTurn();
    }

    @Override
    public void onHalfClose() {
        if (ending == null) ending = GrpcServer.OK;
        scheduleReply();
    }

    @Override
    public boolean awaitsAnswer() {
        return inFlight > 0 || tagReads.hasWaiters();
    }

    @Override
    public void onEnd() {
        ended = true;
        while (backlog.poll() instanceof Message message) message.charge().release();
        tagReads.close();
        replies.close();
    }

    private void pin(String history) {
        if (!history.isEmpty()) pinned = FromWire.uuid("history", history);
    }

    private void enqueue(RequestsReader requests, Charge charge) {
        long nowNanos = System.nanoTime();
        waiting += requests.remaining();
        backlog.add(new Message(requests, pinned, nowNanos, shedder.onArrival(nowNanos), charge));
        awaitTurn();
    }

    private void awaitTurn() {
        if (awaitingTurn || backlog.isEmpty() || !stream.isReady()) return;
        awaitingTurn = true;
        stream.lane().add(takeRequests);
    }

    /** Returns whether it wants another turn. */
    private boolean takeRequests() {
        int left = FairScheduler.BYTES_PER_TURN;
        while (left > 0 && stream.isReady() && backlog.peek() instanceof Message message) {
            RequestsReader.Slice request = message.requests().next();
            if (shedder.sheds(message.stamp(), --waiting)) {
                admission.countShed();
                replies.addOverloaded(request.id());
                left -= REFUSING_BYTES;
            } else {
                take(request, message);
                left -= TAKING_BYTES + request.length();
            }
            if (!message.requests().hasNext() && backlog.poll() != null)
                message.charge().release();
        }
        scheduleReply();
        awaitingTurn = stream.isReady() && !backlog.isEmpty();
        return awaitingTurn;
    }

    private void take(RequestsReader.Slice request, Message message) {
        if (tagReads.take(
                request.bytes(), request.offset(), request.length(), message.pinned(), message.arrivalNanos())) return;
        boolean large = request.length() > AdmissionControl.LARGE_REQUEST_BYTES;
        // A large one is decoded later, from its message, and may need the overdraft that the message has.
        var pending = new PendingRequest(
                stream.client().idFor(permit.token()),
                large ? message.charge().retain() : share.open(),
                admission,
                onDone);

        inFlight++;
        if (large) {
            Thread.startVirtualThread(() -> {
                if (admission.decodeLarge(
                        () -> pending.submit(request, message.pinned(), permit, message.arrivalNanos())))
                    onDone(pending);
            });
        } else if (pending.submit(request, message.pinned(), permit, message.arrivalNanos())) {
            // Encoding an answer from memory now lets a run of large ones meet backpressure.
            answer(pending);
        }
    }

    private void takePassedOn(byte[] read, @Nullable UUID history, long arrivalNanos) {
        var pending = new PendingRequest(stream.client().idFor(permit.token()), share.open(), admission, onDone);
        inFlight++;
        if (pending.submit(new RequestsReader.Slice(read, 0, read.length), history, permit, arrivalNanos))
            answer(pending);
    }

    private void refuseUnpaid(long id) {
        admission.countShed();
        replies.addUnpaid(id);
    }

    /** Runs on the node's hot threads, so it does no more than this. */
    private void onDone(PendingRequest pending) {
        finished.add(pending);
        scheduleReply();
    }

    private void scheduleReply() {
        if (replyScheduled.get() || !replyScheduled.compareAndSet(false, true)) return;
        try {
            loop.execute(reply);
        } catch (RejectedExecutionException stopped) {
            // The gateway has closed, and the connection with it.
        }
    }

    private void reply() {
        replyScheduled.set(false);
        while (finished.poll() instanceof PendingRequest pending) answer(pending);
        if (ended) return;
        replies.flush();
        if (ending != null && backlog.isEmpty() && !awaitsAnswer()) stream.close(ending);
    }

    private void answer(PendingRequest pending) {
        inFlight--;
        if (!ended) replies.add(pending);
        pending.release();
    }
}
