package io.kestrel.gateway.http;

import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.access.TokenState;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.gateway.call.Client;
import io.kestrel.gateway.call.FairScheduler;
import io.kestrel.gateway.call.Transport;
import io.kestrel.gateway.call.VitalCalls;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.LoadShedder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One HTTP connection, on its event loop. It serves a request at a time, and reads no further while another waits. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final long MOST_DISCARDED_BYTES = 8L * Upload.LARGEST_BODY_BYTES;
    /** The connection closes after so many requests that were sent ahead of their answers. */
    private static final int MOST_PIPELINED = 128;

    private static final Duration RETRY_AFTER = Duration.ofMillis(100);
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    private final Channel channel;
    private final AccessControl accessControl;
    private final AdmissionControl admission;
    private final Router router;
    private final Client client;
    private final FairScheduler.Lane lane;
    private final HeadMeter headMeter;
    private final Queue<Upload> waiting = new ArrayDeque<>();

    private @Nullable Upload arriving;
    /** The request after which the connection closes, because what follows it cannot be read. */
    private @Nullable Upload last;

    private @Nullable Call call;
    /** The token of the confirmation that has its turn. */
    private @Nullable TokenState confirming;

    private @Nullable Response latest;
    private boolean answering;
    private boolean answersHead;
    /** Whether the end of the answer waits only for the client to read it. */
    private volatile boolean written;

    HttpConnection(
            Channel channel, Client client, AccessControl accessControl, AdmissionControl admission, Router router) {
        this.channel = channel;
        this.admission = admission;
        this.router = router;
        this.accessControl = accessControl;
        this.client = client;
        this.lane = FairScheduler.of(channel.eventLoop(), LoadShedder::forConnectionPools)
                .newLane();
        this.headMeter = new HeadMeter(client::requests);
        client.awaitsAnswerWhile(() -> call != null && !written && channel.isWritable());
    }

    HeadMeter headMeter() {
        return headMeter;
    }

    /** Whether the request that is being answered is a HEAD. */
    boolean answersHead() {
        return answersHead;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
        headMeter.decoded(part);
        if (last != null) return;
        if (part instanceof HttpRequest head) arriving = receive(head);
        Upload upload = arriving;
        if (upload == null) return;
        if (part.decoderResult().isFailure()) {
            upload.reject(
                    InvalidRequestException.malformed(
                            "request",
                            "is not valid HTTP/1.1, or its URL or headers are too long or too many. gRPC is on the node's other port"));
            last = upload;
        } else if (part instanceof HttpRequest head && HttpUtil.is100ContinueExpected(head)) {
            if (upload.isRejected()) last = upload;
            else if (!answering)
                context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        } else if (part instanceof HttpContent content) {
            upload.add(content.content());
            if (upload.receivedBytes() > MOST_DISCARDED_BYTES) last = upload;
        }
        if (last != null || part instanceof LastHttpContent) {
            arriving = null;
            waiting.add(upload);
            if (waiting.size() >= MOST_PIPELINED) last = upload;
            serveNext(false);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (call != null) call.wake();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (call != null) call.end();
        endConfirmation(false);
        if (arriving != null) arriving.release();
        waiting.forEach(Upload::release);
        waiting.clear();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && !answering) context.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
        context.close();
    }

    /** The token is checked before the body arrives, so that an unauthenticated request's body is never kept. */
    private Upload receive(HttpRequest head) {
        var upload = new Upload(head);
        boolean hasRoom = true;
        try {
            accessControl.sites().check(head);
            upload.identifiedAs(accessControl.tokens().identify(EventSources.authorization(head)));
            hasRoom = client.identify(upload.token());
            // One that its token has no room for stays a stranger, since it may never read its refusal.
            if (hasRoom) accessControl.preAuthLimiter().admit(channel);
        } catch (InvalidRequestException | UnavailableException denial) {
            if (router.needsNoToken(head)) {
                upload.identifiedAs(TokenState.ANYONE);
            } else {
                accessControl
                        .audit()
                        .denied(null, nameOf(head), channel.remoteAddress(), String.valueOf(denial.getMessage()));
                upload.reject(denial);
            }
        }
        boolean charged = upload.chargeTo(client.requests(isConfirmation(head)).open());
        if (charged && hasRoom) return upload;
        if (!upload.isRejected() && !isSpared(head)) upload.reject(AdmissionControl.overloaded());
        // The charge for a connection covers one short head. With more than that, it cannot stay.
        if (!hasRoom || !waiting.isEmpty() || upload.headBytes() > HeadMeter.FREE_BYTES) last = upload;
        return upload;
    }

    /** An operator needs the status most when the node is overloaded, and a supervisor would restart it for a failed probe. */
    private static boolean isSpared(HttpRequest head) {
        return head.uri().startsWith(AdminRoutes.STATUS) || ProbeRoutes.isProbe(head.uri());
    }

    private static boolean isConfirmation(HttpRequest head) {
        return head.uri().contains("/confirm") && VitalCalls.isConfirmation(nameOf(head));
    }

    /** Without the parameters, among which a careless client may have put its secret. */
    private static String nameOf(HttpRequest head) {
        int parameters = head.uri().indexOf('?');
        return head.method() + " " + (parameters < 0 ? head.uri() : head.uri().substring(0, parameters));
    }

    /** @param pipelined whether it waited for an earlier request of its own connection, and not for the loop */
    private void serveNext(boolean pipelined) {
        Upload next = answering ? null : waiting.poll();
        channel.config().setAutoRead(waiting.isEmpty());
        if (next == null) return;
        answering = true;
        confirming = isConfirmation(next.head()) ? next.tokenIfKnown() : null;
        answersHead = next.head().method().equals(HttpMethod.HEAD);
        written = false;

        // A busy loop is late to its sockets too, so a wait begins when the kernel has the request.
        long nowNanos = System.nanoTime();
        long unreadNanos = Transport.sinceArrival(channel).toNanos();
        long stamp = lane.shedder().onArrival(nowNanos) - (pipelined ? 0 : unreadNanos);
        boolean spared = isSpared(next.head()) || isConfirmation(next.head());
        boolean favoured = lane.shedder().favoursNext();
        if (!spared && !pipelined && lane.shedder().sheds(stamp, lane.othersWaiting(), favoured)) {
            // Now, since on starved cores the rest of this pass over the sockets may take seconds.
            serve(next, Duration.ZERO, true);
            return;
        }
        lane.add(() -> {
            boolean shed = !spared && lane.shedder().sheds(stamp, lane.othersWaiting(), favoured);
            if (channel.isActive())
                serve(next, Duration.ofNanos(spared ? 0 : unreadNanos + System.nanoTime() - nowNanos), shed);
            else next.release();
            return false;
        });
    }

    private void serve(Upload next, Duration waited, boolean shed) {
        // An HTTP/1.0 client knows no chunks, so only the close can end a long answer.
        boolean modern = next.head().protocolVersion().equals(HttpVersion.HTTP_1_1);
        // Its retry gets a new connection, which a balancer may give to another node.
        boolean eventSource = EventSources.sent(next.head());
        boolean keepOpen = modern && HttpUtil.isKeepAlive(next.head()) && !next.equals(last) && !eventSource;
        var response = new Response(channel, modern, (lastWrite, staysOpen) -> {
            written = true;
            lastWrite.addListener(_ -> onAnswered(staysOpen));
        });
        latest = response;
        if (eventSource) response.goesToEventSource();
        if (client.areConnectionsScarce()) response.closeIfRefused();
        if (!keepOpen) response.header("Connection", "close");
        try {
            if (shed) throw AdmissionControl.waitedTooLong();
            Request request = next.finish();
            Permit permit = new Permit(
                            next.token(),
                            router.grantNeededFor(request),
                            request.method() + " " + request.path(),
                            channel.remoteAddress(),
                            accessControl.audit())
                    .require();
            Call started = new Call(
                    admission,
                    client,
                    permit,
                    timeLeft(request, waited),
                    channel::isWritable,
                    next.charge().retain());
            call = started;

            if (!request.path().equals(AdminRoutes.STATUS) && !ProbeRoutes.isProbe(request.path())) started.admit();
            router.dispatch(request, permit, started, response);
        } catch (InvalidRequestException | UnavailableException e) {
            admission.countIfShed(e);
            HttpAnswers.sendFailure(response, e);
        } finally {
            next.release();
        }
    }

    /** What is overdue is not even parsed. */
    private static Duration timeLeft(Request request, Duration waited) {
        Duration left = request.timeout().minus(waited);
        if (left.isPositive()) return left;
        throw new UnavailableException("the deadline passed before this node could read the request", RETRY_AFTER);
    }

    private void endConfirmation(boolean isSettled) {
        if (confirming != null && !isSettled) VitalCalls.reportUnheardWorker(admission, confirming);
        confirming = null;
    }

    private void onAnswered(boolean keepOpen) {
        if (call != null) call.end();
        call = null;
        endConfirmation(latest != null && !latest.isAFailure());
        latest = null;
        if (!keepOpen) {
            channel.close();
            return;
        }
        answering = false;
        serveNext(true);
    }
}
