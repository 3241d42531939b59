package io.kestrel.client.transport;

import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameReader;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;

/** Tells a connection what its socket does and what frames arrive. Any breach of the protocol ends the connection. */
final class FrameReader extends ByteToMessageDecoder {
    private final Connection connection;
    private final Http2FrameReader frames = new DefaultHttp2FrameReader();
    private final Listener listener = new Listener();

    FrameReader(Connection connection) {
        this.connection = connection;
    }

    @Override
    public void channelActive(ChannelHandlerContext socket) {
        connection.connected(new FrameWriter(socket));
    }

    @Override
    protected void decode(ChannelHandlerContext socket, ByteBuf in, List<Object> unused) throws Http2Exception {
        if (connection.isClosed()) in.skipBytes(in.readableBytes());
        else frames.readFrame(socket, in, listener);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext socket) {
        // Later, because this can happen in the middle of a stream's write.
        if (socket.channel().isWritable()) socket.executor().execute(connection::roomToSend);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext socket, Throwable cause) {
        connection.fail(cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause);
    }

    @Override
    public void channelInactive(ChannelHandlerContext socket) throws Exception {
        super.channelInactive(socket);
        connection.close("the connection was closed");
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
            connection.onSettings(settings);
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
            if (stream != null) stream.widen(bytes);
            else if (id == 0) connection.widen(bytes);
        }
    }
}
