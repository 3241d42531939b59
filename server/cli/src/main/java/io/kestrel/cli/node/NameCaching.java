package io.kestrel.cli.node;

import java.security.Security;

/** How long a node trusts the name service. By itself the JVM would keep a moved node's old address for 30 s. */
final class NameCaching {
    private NameCaching() {}

    /** Before the first look-up, which is when the JVM reads these. */
    static void shorten() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        // While look-ups fail, the last answer serves, so that an outage of the name service splits no cluster.
        Security.setProperty("networkaddress.cache.stale.ttl", "86400");
    }
}
