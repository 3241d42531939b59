package io.kestrel.gateway.grpc;

import static io.netty.handler.codec.http2.Http2Error.PROTOCOL_ERROR;

import io.kestrel.gateway.call.Client;
import io.kestrel.gateway.call.FairScheduler;
import io.kestrel.node.admission.LoadShedder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameReader;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The server's side of one HTTP/2 connection, on its event loop: as much of the protocol as gRPC needs. Netty parses the
 * frames. Streams and flow control are ours, because a gRPC library gathers, inflates and queues messages where no account
 * can see them. Any breach of the protocol ends the connection.
 */
final class Http2Connection extends ByteToMessageDecoder {
    /** As a user event: take no more calls, and close once those that are open have ended. */
    static final Object GO_AWAY = new Object();

    private static final Logger LOG = LoggerFactory.getLogger(Http2Connection.class);
    private static final int MOST_STREAMS = 4096;
    /** So wide that only the streams' own windows count, and a stalled stream holds up no other. */
    private static final int WINDOW_BYTES = 1 << 30;

    /** A few bytes can make a frame that costs microseconds, so after this many it reads on only in its next turn. */
    private static final int FRAMES_PER_PASS = 1024;
    /** Each of these may touch every stream. */
    private static final int MOST_SETTINGS_PER_CHECK = 1000;

    private static final int KEEP_ALIVE_MILLIS = 1500;

    private static final int CHECK_SECONDS = 30;
    private static final int MOST_SILENT_CHECKS = 3;
    private static final int MOST_IDLE_CHECKS = 10;

    final Channel channel;
    final Client client;
    final FairScheduler.Lane lane;
    final Http2Writer writer;

    private final BiConsumer<GrpcStream, Http2Headers> onCall;
    private final Http2FrameReader reader = new DefaultHttp2FrameReader(new HeadersDecoder());
    private final Frames frames = new Frames();
    private final SplitHeaders splitHeaders = new SplitHeaders();
    private final IntObjectMap<GrpcStream> streams = new IntObjectHashMap<>();
    /** Those that have something to send, and wait only for the socket or for the connection's window. */
    private final Queue<GrpcStream> senders = new ArrayDeque<>();

    private @Nullable Future<?> checks;
    private @Nullable Future<?> keepAlive;
    private int lastStreamId;
    private int firstSendWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int unacknowledgedBytes;
    /** The whole buffer in which the start of a frame waits for its end. */
    private int unfinishedBytes;

    private int framesInPass;
    private int settingsSinceCheck;
    private int silentChecks;
    private int idleChecks;
    private boolean greeted;
    private boolean goingAway;
    private boolean failed;

    Http2Connection(Channel channel, Client client, BiConsumer<GrpcStream, Http2Headers> onCall) {
        this.channel = channel;
        this.client = client;
        this.onCall = onCall;
        this.lane = FairScheduler.of(channel.eventLoop(), LoadShedder::new).newLane();
        this.writer = new Http2Writer(channel, this::chargeBuffers);
        client.awaitsAnswerWhile(() -> streams.values().stream().anyMatch(GrpcStream::awaitsAnswer));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        writer.settings(new Http2Settings()
                .maxConcurrentStreams(MOST_STREAMS)
                .maxHeaderListSize(HeadersDecoder.LONGEST_HEADERS_BYTES)
                .initialWindowSize(GrpcStream.WINDOW_BYTES));
        writer.windowUpdate(0, WINDOW_BYTES - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
        writer.flush();
        checks =
                channel.eventLoop().scheduleWithFixedDelay(this::check, CHECK_SECONDS, CHECK_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) throws Http2Exception {
        silentChecks = 0;
        if (++framesInPass == FRAMES_PER_PASS) awaitTurn();
        if (failed) in.skipBytes(in.readableBytes());
        else if (greeted) readFrame(context, in);
        else readPreface(in);
    }

    /** The decoder's own would read on, though reading has been switched off. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        framesInPass = 0;
        discardSomeReadBytes();
        unfinishedBytes = internalBuffer().capacity();
        chargeBuffers();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (!channel.isWritable()) return;
        channel.config().setAutoRead(true);
        // Later, because this can happen in the middle of a write.
        channel.eventLoop().execute(this::send);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (GO_AWAY.equals(event)) goAway();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        Throwable cause =
                failure instanceof DecoderException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof Http2Exception breach) writer.goAway(lastStreamId, breach.error());
        // What a client gets wrong is not logged, or anyone could fill the disk.
        else if (!(cause instanceof IOException) && !failed) LOG.error("A gRPC connection failed", cause);
        failed = true;
        writer.flush();
        channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        failed = true;
        if (checks != null) checks.cancel(false);
        if (keepAlive != null) keepAlive.cancel(false);
        for (GrpcStream stream : List.copyOf(streams.values())) stream.end();
        senders.clear();
        writer.flush();
        super.channelInactive(context);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        reader.close();
    }

    void goAway() {
        if (!goingAway) writer.goAway(lastStreamId, Http2Error.NO_ERROR);
        goingAway = true;
        if (streams.isEmpty()) writer.closeWhenWritten();
    }

    /** Gives the stream turns at the socket, until it has sent everything or used up its window. */
    void send(GrpcStream stream) {
        senders.add(stream);
        send();
    }

    void forget(GrpcStream stream, boolean wasSending) {
        streams.remove(stream.id);
        if (wasSending) senders.remove(stream);
        if (goingAway) goAway();
    }

    private void send() {
        while (writer.roomBytes() > 0 && senders.poll() instanceof GrpcStream stream) {
            if (stream.sendSome()) senders.add(stream);
        }
    }

    private void awaitTurn() {
        channel.config().setAutoRead(false);
        lane.add(() -> {
            channel.config().setAutoRead(!writer.isClogged());
            return false;
        });
    }

    private void readFrame(ChannelHandlerContext context, ByteBuf in) throws Http2Exception {
        int from = in.readerIndex();
        reader.readFrame(context, in, frames);
        splitHeaders.taken(in, from, in.readerIndex());
    }

    private void chargeBuffers() {
        if (failed || client.tryHoldBuffers(unfinishedBytes + splitHeaders.heldBytes() + writer.unchargedBytes()))
            return;
        failed = true;
        // From below TLS, whose orderly shutdown would keep the buffers while it waited for the client.
        channel.pipeline().firstContext().close();
    }

    private void readPreface(ByteBuf in) throws Http2Exception {
        ByteBuf preface = Http2CodecUtil.connectionPrefaceBuf();
        int length = Math.min(preface.readableBytes(), in.readableBytes());
        if (!ByteBufUtil.equals(in, in.readerIndex(), preface, preface.readerIndex(), length))
            throw Http2Exception.connectionError(PROTOCOL_ERROR, "this port speaks only HTTP/2");
        greeted = length == preface.readableBytes();
        if (greeted) in.skipBytes(length);
    }

    /** Finds peers that died without a word, and connections that nobody uses. */
    private void check() {
        settingsSinceCheck = 0;
        idleChecks = streams.isEmpty() ? idleChecks + 1 : 0;
        if (silentChecks == MOST_SILENT_CHECKS) channel.close();
        else if (idleChecks >= MOST_IDLE_CHECKS) goAway();
        else if (silentChecks > 0) writer.ping(false, 0);
        silentChecks++;
    }

    /**
     * A proxy cuts a call on which it hears nothing. A message will not do, since UmaDB's clients take an empty one for the
     * end of a stream, and nor will empty DATA frames, which many peers take for an attack.
     */
    private void keepCallsAlive() {
        keepAlive = null;
        if (streams.isEmpty()) return;
        if (writer.wasSilent() && channel.isWritable()) writer.ping(false, 0);
        scheduleKeepAlive();
    }

    private void scheduleKeepAlive() {
        if (keepAlive == null)
            keepAlive = channel.eventLoop().schedule(this::keepCallsAlive, KEEP_ALIVE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void open(int id, Http2Headers headers) throws Http2Exception {
        if (id % 2 == 0) throw Http2Exception.connectionError(PROTOCOL_ERROR, "a client's streams have odd ids");
        if (goingAway || streams.size() >= MOST_STREAMS) {
            writer.reset(id, Http2Error.REFUSED_STREAM);
            return;
        }
        lastStreamId = id;
        idleChecks = 0;
        var stream = new GrpcStream(this, id, firstSendWindow);
        streams.put(id, stream);
        scheduleKeepAlive();
        onCall.accept(stream, headers);
    }

    private final class Frames extends Http2FrameAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context, int id, Http2Headers headers, int padding, boolean ends)
                throws Http2Exception {
            if (id > lastStreamId) open(id, headers);
            if (ends && streams.get(id) instanceof GrpcStream stream) stream.onHalfClose();
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int id,
                Http2Headers headers,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean ends)
                throws Http2Exception {
            onHeadersRead(context, id, headers, padding, ends);
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean ends) {
            int bytes = data.readableBytes() + padding;
            unacknowledgedBytes += bytes;
            if (unacknowledgedBytes >= WINDOW_BYTES / 2) {
                writer.windowUpdate(0, unacknowledgedBytes);
                unacknowledgedBytes = 0;
            }
            if (streams.get(id) instanceof GrpcStream stream) stream.onData(data, bytes, ends);
            return bytes;
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int id, long code) {
            if (streams.get(id) instanceof GrpcStream stream) stream.end();
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
            if (++settingsSinceCheck > MOST_SETTINGS_PER_CHECK)
                throw Http2Exception.connectionError(Http2Error.ENHANCE_YOUR_CALM, "too many settings");
            writer.acknowledge(settings);
            int change = Objects.requireNonNullElse(settings.initialWindowSize(), firstSendWindow) - firstSendWindow;
            firstSendWindow += change;
            if (change != 0) for (GrpcStream stream : List.copyOf(streams.values())) stream.widen(change);
        }

        @Override
        public void onPingRead(ChannelHandlerContext context, long data) {
            writer.ping(true, data);
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext context, int id, int bytes) {
            if (id == 0) {
                writer.widen(bytes);
                send();
            } else if (streams.get(id) instanceof GrpcStream stream) {
                stream.widen(bytes);
            }
        }
    }
}
