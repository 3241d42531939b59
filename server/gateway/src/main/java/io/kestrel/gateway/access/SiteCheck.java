package io.kestrel.gateway.access;

import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.InvalidRequestException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps web pages from using their reader's browser to reach a node. A page can post to any address, which its Origin
 * gives away. It can also point its own host name at the node (DNS rebinding), which the Host gives away.
 */
public final class SiteCheck {
    private final Set<String> hostNames;
    private final boolean anyHost;

    /** @param hostNames by which the node is known, besides localhost and IP addresses, which no page can take over */
    public SiteCheck(Collection<String> hostNames, Tokens tokens) {
        this.hostNames = hostNames.stream().map(SiteCheck::nameIn).collect(Collectors.toSet());
        // A page has no token to send, so a node that asks for one may stand behind any name.
        this.anyHost = !tokens.equals(Tokens.notAskedFor()) || hostNames.contains("*");
    }

    public void check(HttpRequest request) {
        // Only a program leaves the Host out.
        String host = request.headers().get(HttpHeaderNames.HOST, "localhost");
        if (!anyHost && !isOwn(nameIn(host))) {
            throw forbidden(
                    "Host",
                    "is not a name of this node; use its IP address, or start it with --allow-host " + nameIn(host));
        }
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        // A proxy may have changed the Host, as nginx does by default. The browser knows, and no page can set this.
        boolean ownPage = origin == null || request.headers().contains("Sec-Fetch-Site", "same-origin", true);
        if (!ownPage && !origin.equalsIgnoreCase("http://" + host) && !origin.equalsIgnoreCase("https://" + host))
            throw forbidden(
                    "Origin",
                    "is another site, whose pages may not call this node; a proxy must pass the Host on unchanged");
        if (!request.method().equals(HttpMethod.GET)
                && request.headers().contains("Sec-Fetch-Site", "cross-site", true))
            throw forbidden("Sec-Fetch-Site", "names another site, whose pages may not call this node");
    }

    private boolean isOwn(String name) {
        return NetUtil.isValidIpV4Address(name)
                || name.equals("localhost")
                || name.endsWith(".localhost")
                || hostNames.contains(name)
                || NetUtil.isValidIpV6Address(name);
    }

    private static String nameIn(String hostAndPort) {
        int colon = hostAndPort.lastIndexOf(':');
        String name = colon > hostAndPort.lastIndexOf(']') ? hostAndPort.substring(0, colon) : hostAndPort;
        return name.toLowerCase(Locale.ROOT);
    }

    private static InvalidRequestException forbidden(String header, String message) {
        return new InvalidRequestException(new Invalid(Invalid.Kind.FORBIDDEN, header, message));
    }
}
