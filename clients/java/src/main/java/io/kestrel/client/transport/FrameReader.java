package io.kestrel.client.transport;

import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameReader;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a connection what its socket does and what frames arrive. Any breach of the protocol ends the connection. */
final class FrameReader extends ByteToMessageDecoder {
    /** Hears of the socket until its first settings have come. Only then does it become the connection's. */
    interface Handshake {
        /** Returns whether the connection still wants it. */
        boolean succeeded(Channel socket);

        void failed(Channel socket, Throwable cause);
    }

    private static final int TYPE_OFFSET = 3;

    private final Connection connection;
    private final Http2FrameReader frames = new DefaultHttp2FrameReader();
    private final Listener listener = new Listener();
    /** Null once it has succeeded. */
    private @Nullable Handshake handshake;

    private boolean beganWithSettings;

    FrameReader(Connection connection, Handshake handshake) {
        this.connection = connection;
        this.handshake = handshake;
    }

    @Override
    public void channelActive(ChannelHandlerContext socket) {
        Connection.greet(new FrameWriter(socket));
    }

    @Override
    protected void decode(ChannelHandlerContext socket, ByteBuf in, List<Object> unused) throws Http2Exception {
        if (connection.isClosed()) {
            in.skipBytes(in.readableBytes());
            return;
        }
        if (!beganWithSettings) {
            if (in.readableBytes() <= TYPE_OFFSET) return;
            if (in.getByte(in.readerIndex() + TYPE_OFFSET) != Http2FrameTypes.SETTINGS) throw notHttp2();
            beganWithSettings = true;
        }
        frames.readFrame(socket, in, listener);
    }

    private static Http2Exception notHttp2() {
        return Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "it does not answer in HTTP/2");
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext socket) {
        // Later, because this can happen in the middle of a stream's write.
        if (socket.channel().isWritable()) socket.executor().execute(connection::roomToSend);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext socket, Throwable cause) {
        Throwable why = cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
        if (handshake != null) handshake.failed(socket.channel(), why);
        else connection.fail(why);
    }

    @Override
    public void channelInactive(ChannelHandlerContext socket) throws Exception {
        super.channelInactive(socket);
        if (handshake != null) handshake.failed(socket.channel(), new IOException("it was closed"));
        else connection.close("the connection was closed");
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext socket) {
        frames.close();
    }

    private final class Listener extends Http2FrameAdapter {
        @Override
        public int onDataRead(ChannelHandlerContext socket, int id, ByteBuf data, int padding, boolean ends) {
            int bytes = data.readableBytes() + padding;
            connection.received(bytes);
            Stream stream = connection.stream(id);
            if (stream == null) return bytes;
            stream.onData(data, bytes);
            if (ends) stream.fail(Status.INTERNAL.withDescription("the stream ended without a status"));
            return bytes;
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext socket, int id, Http2Headers headers, int padding, boolean ends) {
            Stream stream = connection.stream(id);
            if (stream != null) stream.onHeaders(headers, ends);
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext socket,
                int id,
                Http2Headers headers,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean ends) {
            onHeadersRead(socket, id, headers, padding, ends);
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext socket, int id, long code) {
            Stream stream = connection.stream(id);
            if (stream != null)
                stream.onLost(Status.CANCELLED.withDescription("the node reset the stream, code " + code));
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext socket, Http2Settings settings) throws Http2Exception {
            if (handshake != null) {
                if (!handshake.succeeded(socket.channel()))
                    throw Http2Exception.connectionError(Http2Error.CANCEL, "another address answered first");
                handshake = null;
                connection.connected(new FrameWriter(socket));
            }
            connection.onSettings(settings);
        }

        @Override
        public void onSettingsAckRead(ChannelHandlerContext socket) throws Http2Exception {
            if (handshake != null) throw notHttp2();
        }

        @Override
        public void onPingRead(ChannelHandlerContext socket, long data) {
            connection.writer().pong(data);
        }

        @Override
        public void onGoAwayRead(ChannelHandlerContext socket, int lastId, long code, ByteBuf why) {
            connection.onGoAway(lastId);
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext socket, int id, int bytes) {
            Stream stream = connection.stream(id);
            if (stream != null) stream.onWindowUpdate(bytes);
            else if (id == 0) connection.widen(bytes);
        }
    }
}
