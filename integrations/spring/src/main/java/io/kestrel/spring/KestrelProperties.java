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
        @Nullable String ca,
        @Nullable String sslBundle,
        @Nullable String token,
        @Nullable UUID history,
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
