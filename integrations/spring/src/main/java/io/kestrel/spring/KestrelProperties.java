package io.kestrel.spring;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;

/**
 * The client's settings. One that is not given keeps the client's own default.
 *
 * @param connect the {@code host:port} of one or more nodes
 * @param ca a PEM file with the cluster's certificate authority, which turns TLS on
 * @param sslBundle in place of {@code ca}, the name of an SSL bundle whose trust store holds it
 */
@ConfigurationProperties("kestrel")
public record KestrelProperties(
        @DefaultValue("127.0.0.1:50051") List<String> connect,
        @Nullable Duration timeout,
        // This, or the bundle, is for nodes that have --tls, and gains encryption and proof of who answers; that gain
        // has no figure. Off because nodes have no TLS by default. With tokens it took 13% more processor time: see
        // "The cost of TLS" in journal/earlier-runs.md. The design is in journal/security.md.
        @Nullable String ca,
        @Nullable String sslBundle,
        // This is for nodes that have --tokens, which serve nobody without one. Off because nodes have none by default.
        // Its cost was measured only together with that of TLS. See journal/security.md.
        @Nullable String token,
        // This makes a restore or an accepted loss show also if it happened while the application was down; that gain
        // has no figure. Off because a new application knows no id yet. Give it to stop after any loss. No
        // journal entry covers the option; journal/histories.md says why a history changes.
        @Nullable UUID history,
        // This saves each call one round trip between zones. Off because a client cannot tell where it runs. Give it if
        // the application's servers are spread over the zones about as the voters are. See journal/zones.md.
        @Nullable String zone,
        @Nullable Integer mostCalls,
        @Nullable Boolean shedExcess) {
    public KestrelProperties {
        connect = List.copyOf(connect);
        if (ca != null && sslBundle != null)
            throw new IllegalArgumentException("set kestrel.ca or kestrel.ssl-bundle, but not both");
    }

    /** Leaves the token out. */
    @Override
    public String toString() {
        return "KestrelProperties" + connect;
    }
}
