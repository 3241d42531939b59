package io.kestrel.client.transport;

import io.grpc.Status;
import io.kestrel.protocol.direct.PageCodec;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 connection and the calls on it. It never reconnects: once it takes no more calls, dial another. */
public final class Connection {
    /** So wide that only the streams' own windows count, and a paused stream holds up no other. */
    private static final int WINDOW_BYTES = 1 << 30;

    private static final int MOST_CALLS_EVER = 1 << 29;

    private final String scheme;
    private final String authority;
    private final Queue<Stream> waiting = new ArrayDeque<>();
    private final IntObjectMap<Stream> open = new IntObjectHashMap<>();
    private Runnable closeSockets = () -> {};
    private @Nullable FrameWriter writer;

    /** None until the node has sent its settings, which shows that it is there and speaks HTTP/2. */
    private long mostOpen;

    private boolean greeted;
    private int calls;
    private int lastId = -1;
    private int firstStreamWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private long sendWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int unacknowledgedBytes;
    private boolean retired;
    private boolean closed;

    Connection(String scheme, String authority) {
        this.scheme = scheme;
        this.authority = authority;
    }

    public boolean takesCalls() {
        return !retired && calls < MOST_CALLS_EVER;
    }

    /** A further call would wait for another to end, which a subscription never does. */
    public boolean isFull() {
        return greeted && open.size() + waiting.size() >= Math.max(1, mostOpen);
    }

    public Stream call(
            String method, @Nullable Supplier<String> token, @Nullable Duration timeout, Stream.Listener listener) {
        return call(method, token, null, timeout, listener);
    }

    /**
     * @param method the service's full name, a slash, and the method's
     * @param history if it is set, a node that has another turns the call away
     * @param timeout only passed on; the caller cancels the call when it runs out
     */
    public Stream call(
            String method,
            @Nullable Supplier<String> token,
            @Nullable UUID history,
            @Nullable Duration timeout,
            Stream.Listener listener) {
        if (!takesCalls()) throw new IllegalStateException("this connection takes no more calls");
        calls++;
        Http2Headers request = GrpcHeaders.request(scheme, authority, method, timeout);
        if (history != null) GrpcHeaders.pin(request, history);
        if (PageCodec.canTakeBlocks(method)) request.add(PageCodec.ACCEPT_BLOCKS, PageCodec.ZSTD);
        Stream stream = new Stream(this, request, listener);
        try {
            if (token != null) GrpcHeaders.authorize(request, token.get());
        } catch (RuntimeException unusable) {
            stream.onLost(Status.UNAUTHENTICATED.withCause(unusable));
            return stream;
        }
        waiting.add(stream);
        openWaiting();
        return stream;
    }

    /** Closes once the calls that it has are over. */
    public void retire() {
        retired = true;
        if (open.isEmpty() && waiting.isEmpty()) close("the connection is no longer needed");
    }

    public void close(String why) {
        close(Status.UNAVAILABLE.withDescription(why));
    }

    public boolean isClosed() {
        return closed;
    }

    void fail(Throwable cause) {
        close(Status.UNAVAILABLE.withDescription("the connection failed").withCause(cause));
    }

    private void close(Status why) {
        if (closed) return;
        closed = true;
        retired = true;
        closeSockets.run();
        for (Stream stream : streams()) stream.onLost(why);
    }

    void closesWith(Runnable action) {
        closeSockets = action;
    }

    void connected(FrameWriter frames) {
        writer = frames;
    }

    static void greet(FrameWriter frames) {
        frames.preface(new Http2Settings().pushEnabled(false).initialWindowSize(Stream.WINDOW_BYTES));
        frames.windowUpdate(0, WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    }

    FrameWriter writer() {
        return Objects.requireNonNull(writer, "not connected yet");
    }

    @Nullable
    Stream stream(int id) {
        return open.get(id);
    }

    void onSettings(Http2Settings settings) throws Http2Exception {
        writer().acknowledge(settings);
        mostOpen = Objects.requireNonNullElse(settings.maxConcurrentStreams(), greeted ? mostOpen : Long.MAX_VALUE);
        greeted = true;
        int change = Objects.requireNonNullElse(settings.initialWindowSize(), firstStreamWindow) - firstStreamWindow;
        firstStreamWindow += change;
        for (Stream stream : List.copyOf(open.values())) stream.widen(change);
        openWaiting();
    }

    /** The node will finish the calls up to this one, and has not looked at the others. */
    void onGoAway(int lastServedId) {
        List<Stream> unserved = streams();
        unserved.removeIf(stream -> stream.id() != 0 && stream.id() <= lastServedId);
        // Or the end of one of them would make room to open the next.
        waiting.clear();
        retire();
        for (Stream stream : unserved)
            stream.onLost(Status.UNAVAILABLE.withDescription("the node is closing the connection"));
    }

    void received(int bytes) {
        unacknowledgedBytes += bytes;
        if (unacknowledgedBytes < WINDOW_BYTES / 2) return;
        writer().windowUpdate(0, unacknowledgedBytes);
        unacknowledgedBytes = 0;
    }

    /** Takes as much of the connection's window as is left, up to this much. */
    int takeWindow(int bytes) {
        int taken = (int) Math.min(bytes, sendWindow);
        sendWindow -= taken;
        return taken;
    }

    void widen(int bytes) {
        sendWindow += bytes;
        roomToSend();
    }

    void roomToSend() {
        for (Stream stream : List.copyOf(open.values())) stream.widen(0);
    }

    void forget(Stream stream) {
        if (open.remove(stream.id()) == null) waiting.remove(stream);
        openWaiting();
        if (!takesCalls()) retire();
    }

    private void openWaiting() {
        while (!closed && open.size() < mostOpen && !waiting.isEmpty()) {
            Stream stream = waiting.remove();
            lastId += 2;
            open.put(lastId, stream);
            stream.open(lastId, firstStreamWindow);
        }
    }

    private List<Stream> streams() {
        List<Stream> all = new ArrayList<>(open.values());
        all.addAll(waiting);
        return all;
    }
}
