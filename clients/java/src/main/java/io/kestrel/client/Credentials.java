package io.kestrel.client;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The parts of a secure connection, for {@link KestrelClient.Builder#credentials} and {@link NodeHandle#open}. */
public final class Credentials {
    private static final Credentials NONE = new Credentials(null, null);

    final @Nullable SslContext tls;
    final @Nullable Supplier<String> token;

    private Credentials(@Nullable SslContext tls, @Nullable Supplier<String> token) {
        this.tls = tls;
        this.token = token;
    }

    public static Credentials none() {
        return NONE;
    }

    /** TLS, to nodes whose certificates name their host and are signed by an authority in this PEM file. */
    public static Credentials tls(Path authority) {
        try (InputStream pem = Files.newInputStream(authority)) {
            return tls(SslContextBuilder.forClient().trustManager(pem));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the certificate authority in " + authority, e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(authority + " holds no valid certificate; give the cluster's ca.pem", e);
        }
    }

    /** TLS, to nodes whose certificates name their host and are trusted by these, or with null by this JVM. */
    public static Credentials tlsTrusting(@Nullable TrustManagerFactory authorities) {
        return tls(SslContextBuilder.forClient().trustManager(authorities));
    }

    /**
     * The supplier is asked whenever a stream opens, on an event loop, so it must not block.
     *
     * @throws IllegalArgumentException if the transport has no TLS. No node takes a token without it, even on loopback.
     */
    public static Credentials withToken(Credentials transport, Supplier<String> token) {
        if (transport.tls == null)
            throw new IllegalArgumentException("the token would cross the network in the clear; set up TLS too");
        return new Credentials(transport.tls, token);
    }

    private static Credentials tls(SslContextBuilder trusting) {
        ApplicationProtocolConfig http2 = new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                ApplicationProtocolNames.HTTP_2);
        try {
            SslContext context = trusting.protocols("TLSv1.3", "TLSv1.2")
                    .endpointIdentificationAlgorithm("HTTPS")
                    .applicationProtocolConfig(http2)
                    .build();
            return new Credentials(context, null);
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot set up TLS", e);
        }
    }
}
