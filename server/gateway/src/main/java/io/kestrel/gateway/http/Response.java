package io.kestrel.gateway.http;

import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Cursors;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.AnswerSize;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one request. A short body leaves in one piece; a long one leaves in chunks, as fast as the client takes
 * them. If it fails half way the connection is closed with no last chunk, so it cannot be mistaken for whole.
 */
final class Response {
    private static final String JSON = "application/json";
    private static final int CHUNK_BYTES = 64 << 10;
    private static final long LONGEST_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Channel channel;
    private final boolean chunksAllowed;
    private final BiConsumer<ChannelFuture, Boolean> onLastWrite;
    private final HttpHeaders headers = new DefaultHttpHeaders();
    private final Body body = new Body();
    private HttpResponseStatus status = HttpResponseStatus.OK;
    private Runnable awaitWritable = () -> {};
    private @Nullable Cursors cursors;
    private long flushedNanos = System.nanoTime();
    private boolean begun;
    private boolean hasContent;
    private boolean toEventSource;
    private boolean closesIfRefused;

    /** @param onLastWrite also hears whether the connection stays open */
    Response(Channel channel, boolean chunksAllowed, BiConsumer<ChannelFuture, Boolean> onLastWrite) {
        this.channel = channel;
        this.chunksAllowed = chunksAllowed;
        this.onLastWrite = onLastWrite;
    }

    void numberBy(@Nullable Cursors known) {
        cursors = known;
    }

    void json(Consumer<JsonOut> content) {
        json(HttpResponseStatus.OK, content);
    }

    void bytes(String contentType, byte[] content) {
        header("Content-Type", contentType);
        body.write(content, 0, content.length);
        finish();
    }

    void empty(HttpResponseStatus newStatus) {
        status = newStatus;
        finish();
    }

    void json(HttpResponseStatus newStatus, Consumer<JsonOut> content) {
        if (begun && !(awaitsContent() && newStatus.equals(status))) {
            channel.close();
            return;
        }
        hasContent = true;
        status = newStatus;
        body.buffer.reset();
        header("Content-Type", JSON);
        JsonOut out = new JsonOut(body, cursors);
        content.accept(out);
        out.raw("\n").close();
        finish();
    }

    /**
     * Sends a space if nothing has left for a while, or a proxy would cut the call. That settles the status as 200. Call it only
     * before the JSON or between its values.
     */
    void keepAlive() {
        if (System.nanoTime() - flushedNanos < LONGEST_SILENCE_NANOS) return;
        if (!begun) header("Content-Type", JSON);
        body.write(' ');
        flush();
    }

    /** Whether it has sent a status of 200, and nothing but spaces since. */
    boolean awaitsContent() {
        return begun && !hasContent;
    }

    /** Whether its status lays the blame on the node. */
    boolean isAFailure() {
        return status.code() >= HttpResponseStatus.INTERNAL_SERVER_ERROR.code();
    }

    /** A caller that is refused must then not keep its connection. */
    void closeIfRefused() {
        closesIfRefused = true;
    }

    void goesToEventSource() {
        toEventSource = true;
    }

    /** Whether its status is still open, and any but 200 would end its reader for good. */
    boolean mustInviteRetry() {
        return toEventSource && !begun;
    }

    /** Starts a body that never ends. */
    void stream(String contentType) {
        header("Content-Type", contentType);
        // Otherwise nginx, and proxies that compress, hold events back until a buffer is full.
        header("Cache-Control", "no-cache, no-transform");
        header("X-Accel-Buffering", "no");
        hasContent = true;
    }

    /** Sends the next piece of such a body. No buffer is kept until the next, which may be long in coming. */
    void piece(Consumer<JsonOut> content) {
        JsonOut out = new JsonOut(body, cursors);
        content.accept(out);
        out.close();
        flush();
    }

    /** Sends what has been written so far. */
    private void flush() {
        if (!begun) {
            begun = true;
            HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, headers);
            if (chunksAllowed) HttpUtil.setTransferEncodingChunked(head, true);
            channel.write(head);
        }
        channel.writeAndFlush(new DefaultHttpContent(body.take()));
        flushedNanos = System.nanoTime();
        awaitWritable.run();
    }

    void header(String name, Object value) {
        headers.set(name, value);
    }

    /** Moves from the node's threads, which must do no encoding, to the connection's. */
    <T> void when(CompletableFuture<T> outcome, Consumer<T> answer, Consumer<RuntimeException> onFailure) {
        outcome.whenCompleteAsync(
                (result, failure) -> {
                    if (failure == null) answer.accept(result);
                    else onFailure.accept(AdmissionControl.explain(failure));
                },
                channel.eventLoop());
    }

    /** For an outcome that never fails. */
    <T> void when(CompletableFuture<T> outcome, Consumer<T> answer) {
        outcome.thenAcceptAsync(answer, channel.eventLoop());
    }

    /** Runs {@code send} for the answers to an append. Long ones are encoded on a thread, only as fast as the client reads. */
    void appended(List<AppendResult> answers, Call call, Runnable send) {
        if (AnswerSize.areShort(answers)) {
            send.run();
            return;
        }
        awaitWritable = call::awaitReader;
        call.finishOnThread(() -> {
            try {
                send.run();
            } catch (UnavailableException _) {
                // The client has gone.
            }
        });
    }

    void paceBy(Call call) {
        awaitWritable = call::awaitWritable;
    }

    private void finish() {
        ByteBuf rest = body.take();
        if (begun) {
            onLastWrite.accept(channel.writeAndFlush(new DefaultLastHttpContent(rest)), staysOpen());
            return;
        }
        begun = true;
        if (closesIfRefused && status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) header("Connection", "close");
        headers.setInt(HttpHeaderNames.CONTENT_LENGTH, rest.readableBytes());
        onLastWrite.accept(
                channel.writeAndFlush(new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1, status, rest, headers, EmptyHttpHeaders.INSTANCE)),
                staysOpen());
    }

    private boolean staysOpen() {
        return !headers.contains(HttpHeaderNames.CONNECTION);
    }

    private final class Body extends OutputStream {
        private ByteArrayOutputStream buffer = new ByteArrayOutputStream(0);

        @Override
        public void write(int b) {
            buffer.write(b);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            if (buffer.size() >= CHUNK_BYTES) Response.this.flush();
            buffer.write(bytes, offset, length);
        }

        ByteBuf take() {
            ByteBuf bytes = Unpooled.wrappedBuffer(buffer.toByteArray());
            // Resetting it would keep its largest size for as long as the answer lasts.
            buffer = new ByteArrayOutputStream(0);
            return bytes;
        }
    }
}
