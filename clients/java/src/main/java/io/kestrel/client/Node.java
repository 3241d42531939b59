package io.kestrel.client;

import io.grpc.MethodDescriptor;
import io.kestrel.client.transport.Connection;
import io.kestrel.client.transport.Dialer;
import io.kestrel.client.transport.Stream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One node as a client sees it: a connection, made when needed, and how well it has served lately. */
final class Node {
    private static final int FIRST_REST_TICKS = Loop.ticksIn(50);
    static final int LONGEST_REST_TICKS = Loop.ticksIn(500);
    static final int SHUN_TICKS = Loop.ticksIn(2_000);

    private static final int SERVING_TICKS = Loop.ticksIn(1_000);

    final String address;
    private final Route route;
    private @Nullable Dialer dialer;
    private final List<Connection> retired = new ArrayList<>();
    private @Nullable Connection connection;
    private @Nullable Exchange exchange;
    private int restTicks = FIRST_REST_TICKS;
    private long downUntilTick;
    private long shunnedUntilTick;

    /** By kind of call: until when it counts as serving, since it has given a final answer. */
    private final long[] servingUntilTick = new long[Call.Kind.values().length];

    /** Whether the cluster lists it. An address that we were given may be a stale one, or another name for a member. */
    boolean member;

    boolean voter = true;
    /** Whether it is in the client's zone. */
    boolean near;

    /** Whether the last status named it as much slower than the other voters. */
    boolean slow;

    /** How long its last ping took, and its quickest. */
    long pingNanos = Long.MAX_VALUE;

    long leastPingNanos = Long.MAX_VALUE;

    /** A position that it is known to have reached. */
    long reached;

    Node(String address, Route route) {
        this.address = address;
        this.route = route;
    }

    /** For a stream, whose own messages name the history. */
    Stream call(MethodDescriptor<?, ?> method, @Nullable Duration timeout, Stream.Listener listener) {
        return call(method, null, timeout, listener);
    }

    Stream call(
            MethodDescriptor<?, ?> method,
            @Nullable UUID history,
            @Nullable Duration timeout,
            Stream.Listener listener) {
        if (connection != null && (!connection.takesCalls() || connection.isFull())) retireConnection();
        if (dialer == null)
            dialer = new Dialer(route.loop.eventLoop, route.loop.socketType, route.credentials.tls, address);
        if (connection == null) connection = dialer.dial();
        return connection.call(method.getFullMethodName(), route.credentials.token, history, timeout, listener);
    }

    /** If its name stands for several hosts, the next call goes to another of them. */
    void tryAnotherHost() {
        if (dialer != null && dialer.hasSeveralHosts()) retireConnection();
    }

    /** The calls that it has carry on, and the next gets a new one. */
    private void retireConnection() {
        if (connection == null) return;
        connection.retire();
        retired.add(connection);
        retired.removeIf(Connection::isClosed);
        connection = null;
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

    /** Rests it for a moment. */
    void unreachable() {
        retireConnection();
        if (isDown()) return;
        downUntilTick =
                route.loop.ticks() + restTicks + ThreadLocalRandom.current().nextInt(restTicks / 2);
        restTicks = Math.min(2 * restTicks, LONGEST_REST_TICKS);
    }

    void answered() {
        restTicks = FIRST_REST_TICKS;
    }

    void onPong(long tookNanos) {
        pingNanos = tookNanos;
        leastPingNanos = Math.min(leastPingNanos, tookNanos);
    }

    void served(Call.Kind kind) {
        servingUntilTick[kind.ordinal()] = route.loop.ticks() + SERVING_TICKS;
    }

    /**
     * It refused the call as excess, and serves others like it. Clients that left for that would soon have left every follower, and
     * would then load the leader, on which they all wait.
     */
    boolean isMerelyBusy(Call<?> refused) {
        return refused.setback.reason().contains("overloaded")
                && route.loop.ticks() < servingUntilTick[refused.kind.ordinal()];
    }

    /** It answers, but not usefully, so others come first for a while. */
    void shun(int ticks) {
        shunnedUntilTick = route.loop.ticks() + ticks;
        route.alert = true;
    }

    boolean isDown() {
        return route.loop.ticks() < downUntilTick;
    }

    boolean isShunned() {
        return route.loop.ticks() < shunnedUntilTick || hasFailed() || slow;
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
        retireConnection();
        retired.forEach(old -> old.close(why));
        retired.clear();
    }
}
