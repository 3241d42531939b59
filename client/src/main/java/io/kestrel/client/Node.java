package io.kestrel.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.kestrel.protocol.CallErrors;
import io.netty.channel.ChannelOption;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One node as a client sees it: a connection, made when needed, and how well it has served lately. */
final class Node {
    private static final int FIRST_REST_TICKS = Loop.ticksIn(50);
    private static final int LONGEST_REST_TICKS = Loop.ticksIn(500);
    private static final int WINDOW_BYTES = 4 << 20;

    final String address;
    private final Route route;
    private @Nullable ManagedChannel channel;
    private @Nullable Exchange exchange;
    private int restTicks = FIRST_REST_TICKS;
    private long downUntilTick;
    private long shunnedUntilTick;

    /** Whether the cluster lists it. An address that we were given may be a stale one, or another name for a member. */
    boolean member;

    boolean voter = true;

    /** A position that it is known to have reached. */
    long reached;

    Node(String address, Route route) {
        this.address = address;
        this.route = route;
    }

    static String requireAddress(String address) {
        if (address.matches("(\\[[0-9a-fA-F:.]+]|[\\w.-]+):\\d{1,5}")) return address;
        throw new IllegalArgumentException("'" + address + "' is not a node's address; write host:port");
    }

    <Q, A> ClientCall<Q, A> newCall(MethodDescriptor<Q, A> method, CallOptions options) {
        if (channel == null) {
            channel = NettyChannelBuilder.forTarget("dns:///" + address, route.credentials)
                    .eventLoopGroup(route.loop.eventLoop)
                    .channelType(route.loop.socketType)
                    // Our end may be given the port of a node on this machine that is down, and must not keep it out.
                    .withOption(ChannelOption.SO_REUSEADDR, true)
                    .directExecutor()
                    // Only we know whether an append may have arrived, so only we may send it again.
                    .disableRetry()
                    .disableServiceConfigLookUp()
                    // A fixed window also turns off the pings with which gRPC would tune it.
                    .flowControlWindow(WINDOW_BYTES)
                    .maxInboundMessageSize(CallErrors.MAX_MESSAGE_BYTES)
                    .build();
        }
        return channel.newCall(method, options);
    }

    Exchange exchange() {
        if (exchange == null) exchange = Exchange.open(this, route);
        return exchange;
    }

    @Nullable
    Exchange openExchange() {
        return exchange;
    }

    void exchangeEnded() {
        exchange = null;
        unreachable();
    }

    /** Rests it for a moment. That takes the place of gRPC's own reconnect backoff, which lasts seconds. */
    void unreachable() {
        if (channel != null) channel.enterIdle();
        if (isDown()) return;
        downUntilTick =
                route.loop.ticks() + restTicks + ThreadLocalRandom.current().nextInt(restTicks / 2);
        restTicks = Math.min(2 * restTicks, LONGEST_REST_TICKS);
    }

    void answered() {
        restTicks = FIRST_REST_TICKS;
    }

    /** It answers, but not usefully, so others come first for a while. */
    void shun(int ticks) {
        shunnedUntilTick = route.loop.ticks() + ticks;
    }

    boolean isDown() {
        return route.loop.ticks() < downUntilTick;
    }

    boolean isShunned() {
        return route.loop.ticks() < shunnedUntilTick || hasFailed();
    }

    /** Its connection broke, and it has not answered since. */
    boolean hasFailed() {
        return restTicks > FIRST_REST_TICKS;
    }

    boolean isResponsive() {
        return !isDown() && (exchange == null || !exchange.isSilent());
    }

    void close(String why) {
        if (exchange != null) exchange.end(why);
        if (channel != null) channel.shutdownNow();
        channel = null;
    }
}
