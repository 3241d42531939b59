package io.kestrel.client.transport;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One gRPC call: messages each way, and then a status. */
public final class Stream {
    /** The most that a node may send to a paused stream. */
    static final int WINDOW_BYTES = 4 << 20;

    /** It may be called from within any method of a stream or a connection, and never after {@link #cancel}. */
    public interface Listener {
        /** The message is the first {@code length} bytes, which are only lent. If this throws, the call fails. */
        void onMessage(byte[] bytes, int length) throws IOException;

        /** {@link #isReady} may have become true. */
        default void onReady() {}

        /** A part of a message has arrived, or the node has taken more of what is sent. */
        default void onProgress() {}

        /** The last word, after every message that arrived. */
        void onClose(Status status, Metadata details);
    }

    private record Ending(Status status, Metadata details) {}

    private final Connection connection;
    private final Http2Headers request;
    private final Listener listener;
    private final Incoming incoming = new Incoming();
    private final Queue<byte[]> held = new ArrayDeque<>(1);
    private int id;
    private long sendWindow;
    private @Nullable Outgoing unsent;
    private int unacknowledgedBytes;
    private boolean answering;
    private boolean halfClosed;
    private boolean paused;
    private boolean delivering;

    /** Set once the stream is off the connection. Held messages may still have to be delivered. */
    private @Nullable Ending ending;

    /** The listener has heard all that it ever will. */
    private boolean over;

    Stream(Connection connection, Http2Headers request, Listener listener) {
        this.connection = connection;
        this.request = request;
        this.listener = listener;
    }

    /** Whether a message would leave now, and not wait in this process. */
    public boolean isReady() {
        return id != 0
                && ending == null
                && unsent == null
                && connection.writer().hasRoom();
    }

    /** Sends the first {@code length} bytes, which are free for reuse when this returns. Only if {@link #isReady}. */
    public void send(byte[] message, int length) {
        send(new Outgoing(message, length, false));
        if (unsent != null) unsent.keepOwnCopy();
    }

    /** Sends the call's only message, as soon as it can. */
    public void sendOnly(byte[] message) {
        send(new Outgoing(message, message.length, true));
    }

    /** Holds further messages back, and soon the node too. */
    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        deliver();
    }

    public void cancel() {
        over = true;
        fail(Status.CANCELLED);
    }

    int id() {
        return id;
    }

    void open(int newId, int window) {
        id = newId;
        connection.writer().headers(id, request);
        widen(window);
    }

    void onWindowUpdate(int bytes) {
        if (!over) listener.onProgress();
        widen(bytes);
    }

    void widen(int bytes) {
        sendWindow += bytes;
        drain();
        if (isReady()) listener.onReady();
    }

    private void send(Outgoing message) {
        if (unsent != null) throw new IllegalStateException("the last message has not left yet");
        unsent = message;
        drain();
    }

    private void drain() {
        Outgoing message = unsent;
        if (message == null || ending != null || sendWindow <= 0) return;
        int bytes = connection.takeWindow((int) Math.min(message.remaining(), sendWindow));
        if (bytes == 0) return;
        sendWindow -= bytes;
        if (bytes == message.remaining()) {
            unsent = null;
            halfClosed = message.isLast;
        }
        connection.writer().data(id, message, bytes);
    }

    void onHeaders(Http2Headers headers, boolean ends) {
        if (!ends && !answering && GrpcHeaders.beginAnswer(headers)) {
            answering = true;
            return;
        }
        Ending how;
        try {
            how = new Ending(GrpcHeaders.status(headers), GrpcHeaders.details(headers));
        } catch (IllegalArgumentException malformed) {
            fail(Status.INTERNAL.withDescription("the node sent malformed trailers"));
            return;
        }
        // A refusal speaks for all that is unanswered, so it too counts only if no answer has gone missing.
        boolean cutShort = !incoming.isBetweenMessages() || (how.status.isOk() && !ends);
        if (cutShort) fail(Status.INTERNAL.withDescription("the answer was cut short"));
        else end(how, !(ends && halfClosed));
    }

    void onData(ByteBuf data, int windowBytes) {
        unacknowledgedBytes += windowBytes;
        if (!answering || unacknowledgedBytes > WINDOW_BYTES) {
            fail(Status.INTERNAL.withDescription("the node sent data that it was not allowed to"));
            return;
        }
        try {
            while (ending == null && incoming.take(data)) {
                if (paused || !held.isEmpty()) held.add(Arrays.copyOf(incoming.bytes(), incoming.length()));
                else hand(incoming.bytes(), incoming.length());
            }
            if (ending == null && !incoming.isBetweenMessages()) listener.onProgress();
        } catch (StatusException unacceptable) {
            fail(unacceptable.getStatus());
        }
        deliver();
    }

    /** The node, or the connection, has dropped it. */
    void onLost(Status why) {
        end(new Ending(why, new Metadata()), false);
    }

    void fail(Status why) {
        end(new Ending(why, new Metadata()), true);
    }

    private void end(Ending how, boolean tellNode) {
        if (ending == null) {
            ending = how;
            if (tellNode && id != 0) connection.writer().cancel(id);
            connection.forget(this);
        }
        deliver();
    }

    private void hand(byte[] message, int length) {
        delivering = true;
        try {
            listener.onMessage(message, length);
        } catch (IOException | RuntimeException | Error failure) {
            // Whatever the node's own status was, the listener has not had the whole answer.
            held.clear();
            fail(Status.INTERNAL);
            ending = new Ending(
                    Status.INTERNAL
                            .withDescription("a message could not be read")
                            .withCause(failure),
                    new Metadata());
        } finally {
            delivering = false;
        }
    }

    private void deliver() {
        if (delivering) return;
        while (!over && !paused && !held.isEmpty()) {
            byte[] message = held.remove();
            hand(message, message.length);
        }
        if (over) {
            held.clear();
        } else if (ending != null && held.isEmpty()) {
            over = true;
            listener.onClose(ending.status, ending.details);
        } else if (ending == null && !paused && unacknowledgedBytes >= WINDOW_BYTES / 2) {
            int bytes = unacknowledgedBytes;
            unacknowledgedBytes = 0;
            connection.writer().windowUpdate(id, bytes);
        }
    }
}
