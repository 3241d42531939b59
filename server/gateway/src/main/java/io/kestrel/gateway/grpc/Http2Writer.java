package io.kestrel.gateway.grpc;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.kestrel.protocol.loop.BareSocket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Settings;
import org.jspecify.annotations.Nullable;

/** Gathers a connection's outgoing frames in one buffer, which leaves after the last task of the loop's pass. */
final class Http2Writer {
    /** Every peer takes frames of this size. */
    private static final int FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

    private static final int FULL_BUFFER_BYTES = 64 << 10;
    /** Messages stop well before this. Only a client that sends and never reads gets here, and it is then not read either. */
    private static final int MOST_UNWRITTEN_BYTES = 3 * FULL_BUFFER_BYTES;

    private final Channel channel;
    private final BareSocket bare;
    private final Runnable onFlushed;
    private final Http2HeadersEncoder hpack = new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.NEVER_SENSITIVE, true);
    private final Runnable flush = this::flush;
    private @Nullable ByteBuf out;
    private long windowBytes = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private boolean hasWritten;

    Http2Writer(Channel channel, Runnable onFlushed) {
        this.channel = channel;
        this.bare = new BareSocket(channel);
        this.onFlushed = onFlushed;
    }

    /** How large a DATA frame may be now. */
    int roomBytes() {
        return channel.isWritable() ? (int) Math.min(FRAME_BYTES, windowBytes) : 0;
    }

    void widen(int bytes) {
        windowBytes += bytes;
    }

    /** The caller writes the frame's {@code length} bytes to the buffer that is returned. */
    ByteBuf data(int stream, int length) {
        windowBytes -= length;
        return frame(Http2FrameTypes.DATA, 0, stream, length);
    }

    void headers(int stream, Http2Headers headers, boolean endsStream) {
        ByteBuf block = Unpooled.buffer(64);
        try {
            hpack.encodeHeaders(stream, headers, block);
        } catch (Http2Exception e) {
            throw new IllegalStateException("our own headers cannot be encoded", e);
        }
        byte type = Http2FrameTypes.HEADERS;
        int flags = endsStream ? Http2Flags.END_STREAM : 0;
        do {
            int length = Math.min(FRAME_BYTES, block.readableBytes());
            if (length == block.readableBytes()) flags |= Http2Flags.END_HEADERS;
            frame(type, flags, stream, length).writeBytes(block, length);
            type = Http2FrameTypes.CONTINUATION;
            flags = 0;
        } while (block.isReadable());
    }

    void settings(Http2Settings ours) {
        ByteBuf frame = frame(Http2FrameTypes.SETTINGS, 0, 0, ours.size() * Http2CodecUtil.SETTING_ENTRY_LENGTH);
        for (var setting : ours.entries())
            frame.writeChar(setting.key()).writeInt(setting.value().intValue());
    }

    void acknowledge(Http2Settings theirs) throws Http2Exception {
        // Never larger than the default, since the table is our memory.
        if (theirs.headerTableSize() instanceof Long bytes)
            hpack.configuration().maxHeaderTableSize(Math.min(bytes, Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE));
        frame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
    }

    void windowUpdate(int stream, int bytes) {
        frame(Http2FrameTypes.WINDOW_UPDATE, 0, stream, Integer.BYTES).writeInt(bytes);
    }

    void ping(boolean answer, long data) {
        frame(Http2FrameTypes.PING, answer ? Http2Flags.ACK : 0, 0, Long.BYTES).writeLong(data);
    }

    /** Whether it has had no frame to write since this was last asked. */
    boolean wasSilent() {
        boolean silent = !hasWritten;
        hasWritten = false;
        return silent;
    }

    void reset(int stream, Http2Error why) {
        frame(Http2FrameTypes.RST_STREAM, 0, stream, Integer.BYTES).writeInt((int) why.code());
    }

    void goAway(int lastStream, Http2Error why) {
        frame(Http2FrameTypes.GO_AWAY, 0, 0, 2 * Integer.BYTES)
                .writeInt(lastStream)
                .writeInt((int) why.code());
    }

    void flush() {
        ByteBuf full = out;
        out = null;
        if (full == null) return;
        hasWritten = true;
        if (bare.trySend(full)) FrameBuffers.giveBack(full);
        else channel.writeAndFlush(hasBacklog() ? trimmed(full) : full, channel.voidPromise());
        if (isClogged()) channel.config().setAutoRead(false);
        onFlushed.run();
    }

    /**
     * What waits for the socket. Once that makes the connection unwritable, its {@code Client} pays instead, but only as far as
     * the point where reading stops. Thousands of calls that have been read can still end after that, each with its status.
     */
    long unchargedBytes() {
        return channel.isWritable()
                ? channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable()
                : Math.max(0, channel.bytesBeforeWritable() - MOST_UNWRITTEN_BYTES);
    }

    boolean isClogged() {
        return channel.bytesBeforeWritable() > MOST_UNWRITTEN_BYTES;
    }

    void closeWhenWritten() {
        flush();
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    private boolean hasBacklog() {
        return !channel.isWritable() || unchargedBytes() > 0;
    }

    /** What waits for the socket is counted by its bytes, so it must not keep a buffer that is many times as large. */
    private ByteBuf trimmed(ByteBuf frames) {
        if (frames.capacity() <= 2 * frames.readableBytes()) return frames;
        ByteBuf exact = channel.alloc().ioBuffer(frames.readableBytes()).writeBytes(frames);
        frames.release();
        return exact;
    }

    /** A packet costs more than all else here, so the answers, reads and deliveries of one pass share one. */
    private void flushAfterPass() {
        EventLoop loop = channel.eventLoop();
        if (loop.isShuttingDown()) return;
        if (loop instanceof SingleThreadEventLoop threaded) threaded.executeAfterEventLoopIteration(flush);
        else loop.execute(flush);
    }

    private ByteBuf frame(byte type, int flags, int stream, int length) {
        if (out != null && out.readableBytes() + FRAME_HEADER_LENGTH + length > FULL_BUFFER_BYTES) flush();
        if (out == null) {
            out = FrameBuffers.take(channel.alloc(), length);
            flushAfterPass();
        }
        return out.writeInt(length << 8 | type).writeByte(flags).writeInt(stream);
    }
}
