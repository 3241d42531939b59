package io.kestrel.client.transport;

import io.kestrel.protocol.loop.BareSocket;
import io.kestrel.protocol.loop.SpareBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2FrameWriter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;

/** The frames that a client sends. Each is flushed at once, and a failed write ends the connection. */
final class FrameWriter {
    /** Every peer takes frames of this size. */
    private static final int FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

    private static final SpareBuffer SPARE = new SpareBuffer(128 << 10);

    private final ChannelHandlerContext socket;
    private final Http2FrameWriter frames = new DefaultHttp2FrameWriter();

    private final BareSocket bare;

    FrameWriter(ChannelHandlerContext socket) {
        this.socket = socket;
        this.bare = new BareSocket(socket.channel());
    }

    boolean hasRoom() {
        return socket.channel().isWritable();
    }

    void preface(Http2Settings ours) {
        socket.write(Http2CodecUtil.connectionPrefaceBuf(), promise());
        frames.writeSettings(socket, ours, promise());
        socket.flush();
    }

    void acknowledge(Http2Settings theirs) throws Http2Exception {
        Long tableBytes = theirs.headerTableSize();
        if (tableBytes != null) frames.configuration().headersConfiguration().maxHeaderTableSize(tableBytes);
        frames.writeSettingsAck(socket, promise());
        socket.flush();
    }

    void headers(int stream, Http2Headers headers) {
        frames.writeHeaders(socket, stream, headers, 0, false, promise());
        socket.flush();
    }

    /** The next {@code bytes} of the message, in one buffer and so in one system call. */
    void data(int stream, Outgoing message, int bytes) {
        ByteBuf out =
                SPARE.take(socket.alloc(), bytes + (bytes / FRAME_BYTES + 1) * Http2CodecUtil.FRAME_HEADER_LENGTH);
        for (int left = bytes; left > 0; left -= FRAME_BYTES) {
            int length = Math.min(left, FRAME_BYTES);
            boolean ends = message.isLast && length == message.remaining();
            out.writeInt(length << 8 | Http2FrameTypes.DATA)
                    .writeByte(ends ? Http2Flags.END_STREAM : 0)
                    .writeInt(stream);
            message.moveTo(out, length);
        }
        if (bare.trySend(out)) out.release();
        else socket.writeAndFlush(out, socket.voidPromise());
    }

    void windowUpdate(int stream, int bytes) {
        frames.writeWindowUpdate(socket, stream, bytes, promise());
        socket.flush();
    }

    void pong(long data) {
        frames.writePing(socket, true, data, promise());
        socket.flush();
    }

    void cancel(int stream) {
        frames.writeRstStream(socket, stream, Http2Error.CANCEL.code(), promise());
        socket.flush();
    }

    /** Like the void promise, it reports a failure to the pipeline. */
    private ChannelPromise promise() {
        return socket.voidPromise().unvoid();
    }
}
