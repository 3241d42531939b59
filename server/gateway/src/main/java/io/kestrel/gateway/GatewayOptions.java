package io.kestrel.gateway;

import io.kestrel.gateway.access.ServerTls;
import io.kestrel.gateway.access.Tokens;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a node listens for clients. Port 0 picks a free one.
 *
 * @param eventLoops threads that serve gRPC connections; HTTP has {@linkplain #httpLoops more}
 * @param tls null to serve in the clear
 * @param hostNames what an HTTP request with no token may call this node, besides localhost and IP addresses
 * @param forgottenHistory an ancestor of which no caller holds a lost position any more
 */
public record GatewayOptions(
        InetSocketAddress grpc,
        InetSocketAddress http,
        int eventLoops,

        @Nullable ServerTls tls,
        Tokens tokens,
        List<String> hostNames,
        @Nullable UUID forgottenHistory) {
    private static final int MOST_HTTP_LOOPS = 32;

    public GatewayOptions {
        if (eventLoops < 1) throw new IllegalArgumentException("eventLoops must be 1 or more, but is " + eventLoops);
    }

    /** For a node that has this machine's cores to itself. */
    public static GatewayOptions of(InetSocketAddress grpc, InetSocketAddress http) {
        int eventLoops = eventLoopsFor(Runtime.getRuntime().availableProcessors());
        return new GatewayOptions(grpc, http, eventLoops, null, Tokens.notAskedFor(), List.of(), null);
    }

    /** The loops do about half of a leader's work. See journal/event-loops.md. */
    public static int eventLoopsFor(int cores) {
        return Math.clamp(cores / 2, 1, 8);
    }

    /** For a node beside other voters, which take their part of the clients. Each loop pays for its naps. See journal/ticks.md. */
    public static int eventLoopsOnShared(int cores) {
        return Math.clamp(cores / 4, 1, 4);
    }

    /**
     * A gRPC loop gains by being busy, as its requests then share messages. An HTTP request shares nothing and costs many
     * times as much, above all before the compiler has warmed up. On full cores each thread gets the same share, so
     * the number of loops decides how soon a crowd that reconnects after a restart is answered.
     */
    int httpLoops() {
        int most = Math.min(2 * Runtime.getRuntime().availableProcessors(), MOST_HTTP_LOOPS);
        return Math.max(eventLoops, Math.min(8 * eventLoops, most));
    }

    public GatewayOptions withEventLoops(int count) {
        return new GatewayOptions(grpc, http, count, tls, tokens, hostNames, forgottenHistory);
    }

    public GatewayOptions withTls(ServerTls newTls) {
        return new GatewayOptions(grpc, http, eventLoops, newTls, tokens, hostNames, forgottenHistory);
    }

    public GatewayOptions withTokens(Tokens accepted) {
        return new GatewayOptions(grpc, http, eventLoops, tls, accepted, hostNames, forgottenHistory);
    }

    public GatewayOptions withHostNames(List<String> names) {
        return new GatewayOptions(grpc, http, eventLoops, tls, tokens, List.copyOf(names), forgottenHistory);
    }

    public GatewayOptions withForgottenHistory(@Nullable UUID ancestor) {
        return new GatewayOptions(grpc, http, eventLoops, tls, tokens, hostNames, ancestor);
    }
}
