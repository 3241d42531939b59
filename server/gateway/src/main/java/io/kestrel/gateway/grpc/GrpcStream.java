package io.kestrel.gateway.grpc;

import io.grpc.StatusRuntimeException;
import io.kestrel.gateway.call.Client;
import io.kestrel.gateway.call.FairScheduler;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.protocol.direct.Encoded;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One gRPC call on its connection. Only the connection's event loop may use it, except where a method says otherwise. */
final class GrpcStream {
    /** Fixed, because a self-tuning window costs a ping and its answer for nearly every small message. */
    static final int WINDOW_BYTES = 2 << 20;

    private static final long TRICKLE_NANOS = 50_000_000;

    /** Each message is preceded by a flag for compression and by its length. */
    static final int PREFIX_BYTES = 5;

    /** What an unsent message holds besides its bytes. */
    static final int MESSAGE_BYTES = 64;

    private static final int READY_BELOW_BYTES = 8 << 10;
    private static final int FRAMES_PER_TURN = 4;

    /** What a method does with its call. */
    interface Listener {
        /** It takes over the charge, which covers the message's bytes. */
        void onMessage(byte[] message, Charge charge);

        /** The account has no room for the next message. Its bytes pass through what is returned, and are not kept. */
        MessageReader.Skipper onNoRoom(int length);

        void onHalfClose();

        /** Some of what was unsent has left. */
        default void onSent() {}

        /** Whether the node is working on a request of this call. */
        default boolean awaitsAnswer() {
            return false;
        }

        /** The status has been sent, or the client has gone. */
        void onEnd();
    }

    final int id;

    private final Http2Connection connection;
    private final Deque<Encoded> unsent = new ArrayDeque<>(2);
    private final AtomicLong heldBytes = new AtomicLong();
    private @Nullable Listener listener;
    private @Nullable MessageReader reader;
    private Charge ownCharge = Charge.NONE;
    /** How far into the oldest unsent message it has come. Its prefix counts as before its start. */
    private int offset = -PREFIX_BYTES;

    private long sendWindow;
    private long acknowledgedNanos = System.nanoTime();
    private int unacknowledgedBytes;
    private @Nullable StatusRuntimeException status;
    private boolean sending;
    private boolean sentHeaders;
    private boolean halfClosed;
    private boolean ended;

    GrpcStream(Http2Connection connection, int id, int sendWindow) {
        this.connection = connection;
        this.id = id;
        this.sendWindow = sendWindow;
    }

    /**
     * @param charge for the stream itself, until it ends
     * @param share for its messages
     */
    void start(Listener newListener, Charge charge, MemoryAccount.Share share, boolean gzip) {
        listener = newListener;
        ownCharge = charge;
        reader = new MessageReader(this, newListener, share, gzip);
    }

    Http2Connection connection() {
        return connection;
    }

    Client client() {
        return connection.client;
    }

    FairScheduler.Lane lane() {
        return connection.lane;
    }

    /** From any thread. Whether the client keeps up with what it is sent. */
    boolean isReady() {
        return heldBytes.get() < READY_BELOW_BYTES;
    }

    /** What the arrays of its unsent messages hold, which may be far more than is left to send. */
    long heldBytes() {
        return heldBytes.get();
    }

    boolean awaitsAnswer() {
        return listener != null && listener.awaitsAnswer();
    }

    /** From any thread. */
    void onLoop(Runnable task) {
        if (connection.channel.eventLoop().inEventLoop()) task.run();
        else connection.channel.eventLoop().execute(task);
    }

    /** Does nothing the second time. */
    void sendHeaders(@Nullable UUID history) {
        if (sentHeaders || ended) return;
        sentHeaders = true;
        connection.writer.headers(id, GrpcHeaders.response(history), false);
    }

    /** From any thread. The sender answers for the message's memory until it has left. */
    void send(Encoded message) {
        heldBytes.addAndGet(MESSAGE_BYTES + message.bytes().length);
        if (connection.channel.eventLoop().inEventLoop()) enqueue(message);
        else connection.channel.eventLoop().execute(() -> enqueue(message));
    }

    /**
     * From any thread. It counts as unsent at once, and returns the task that the event loop must run. That makes the message in an
     * array that is only lent. If the socket takes it at once,
     * as it mostly does, nothing is allocated for it.
     */
    Runnable sendBorrowed(int expectedBytes, Supplier<Encoded> encoder) {
        heldBytes.addAndGet(MESSAGE_BYTES + expectedBytes);
        return () -> {
            Encoded lent = encoder.get();
            heldBytes.addAndGet(lent.bytes().length - expectedBytes);
            enqueue(lent);
            if (!lent.equals(unsent.peekLast())) return;
            unsent.removeLast();
            unsent.add(new Encoded(Arrays.copyOf(lent.bytes(), lent.length()), lent.length()));
            heldBytes.addAndGet(lent.length() - lent.bytes().length);
        };
    }

    /** Ends the call once its messages have left. */
    void close(StatusRuntimeException how) {
        if (status != null || ended) return;
        status = how;
        if (reader != null) reader.close();
        if (unsent.isEmpty()) abort(how);
    }

    /** Ends the call now, and drops what is unsent. */
    void abort(StatusRuntimeException how) {
        if (!ended) abort(GrpcHeaders.trailers(how, !sentHeaders));
    }

    void abort(Http2Headers trailers) {
        if (ended) return;
        connection.writer.headers(id, trailers, true);
        if (!halfClosed) connection.writer.reset(id, Http2Error.NO_ERROR);
        end();
    }

    void onData(ByteBuf data, int windowBytes, boolean ends) {
        if (halfClosed) return;
        halfClosed = ends;
        unacknowledgedBytes += windowBytes;
        if (reader == null) return;
        reader.read(data);
        if (ends) reader.onHalfClose();
        else acknowledge();
    }

    void onHalfClose() {
        if (!halfClosed && reader != null) {
            halfClosed = true;
            reader.onHalfClose();
        }
    }

    void widen(int bytes) {
        sendWindow += bytes;
        askToSend();
    }

    /** Takes a turn at the socket. Returns whether it wants another. */
    boolean sendSome() {
        for (int frames = 0; frames < FRAMES_PER_TURN && unsent.peek() instanceof Encoded message; frames++) {
            int length = (int) Math.min(message.length() - offset, Math.min(sendWindow, connection.writer.roomBytes()));
            if (length <= 0) break;
            sendFrame(message, length);
        }
        sending = !unsent.isEmpty() && sendWindow > 0;
        if (unsent.isEmpty() && status != null) abort(status);
        else if (listener != null) listener.onSent();
        acknowledge();
        return sending;
    }

    void end() {
        if (ended) return;
        ended = true;
        unsent.clear();
        connection.forget(this, sending);
        sending = false;
        if (reader != null) reader.close();
        if (listener != null) listener.onEnd();
        ownCharge.release();
    }

    private void enqueue(Encoded message) {
        if (status != null || ended) return;
        sendHeaders(null);
        unsent.add(message);

        askToSend();
    }

    private void askToSend() {
        if (sending || unsent.isEmpty() || sendWindow <= 0) return;
        sending = true;
        connection.send(this);
    }

    private void sendFrame(Encoded message, int length) {
        ByteBuf frame = connection.writer.data(id, length);
        int end = offset + length;
        // A narrow window can end inside the prefix. Its first byte, the flag, is beyond the length's four and so zero.
        for (; offset < Math.min(0, end); offset++)
            frame.writeByte((int) ((long) message.length() >> (-8 * offset - 8)));
        if (end > 0) frame.writeBytes(message.bytes(), offset, end - offset);
        offset = end;
        sendWindow -= length;

        if (offset < message.length()) return;
        unsent.remove();
        heldBytes.addAndGet(-MESSAGE_BYTES - message.bytes().length);
        offset = -PREFIX_BYTES;
    }

    /** A client that does not read may not go on sending. One whose message is slow to arrive hears that it is moving. */
    private void acknowledge() {
        boolean trickles = unacknowledgedBytes > 0
                && reader != null
                && reader.isMidMessage()
                && System.nanoTime() - acknowledgedNanos > TRICKLE_NANOS;
        if ((unacknowledgedBytes < WINDOW_BYTES / 4 && !trickles) || halfClosed || ended || !isReady()) return;
        connection.writer.windowUpdate(id, unacknowledgedBytes);
        unacknowledgedBytes = 0;
        acknowledgedNanos = System.nanoTime();
    }
}
