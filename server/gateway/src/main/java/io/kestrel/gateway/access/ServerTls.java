package io.kestrel.gateway.access;

import io.grpc.netty.GrpcSslContexts;
import io.kestrel.consensus.peer.NodeCertificate;
import io.kestrel.model.StartupException;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TLS 1.3 for the two servers: from BoringSSL where its native library loads, and from the JDK elsewhere. */
public final class ServerTls {
    private static final Logger LOG = LoggerFactory.getLogger(ServerTls.class);

    private record Contexts(SslContext grpc, SslContext http) {}

    private final SslProvider provider = OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
    private volatile Contexts contexts;

    private ServerTls(NodeCertificate certificate) {
        LOG.info("Clients get TLS from {}.", provider == SslProvider.JDK ? "the JDK" : OpenSsl.versionString());
        contexts = contextsOf(certificate);
    }

    public static ServerTls of(NodeCertificate certificate) {
        return new ServerTls(certificate);
    }

    /** For new connections. Those that are open stay. */
    public void renew(NodeCertificate certificate) {
        contexts = contextsOf(certificate);
    }

    public SslContext grpc() {
        return contexts.grpc;
    }

    public SslContext http() {
        return contexts.http;
    }

    private Contexts contextsOf(NodeCertificate certificate) {
        try {
            return new Contexts(
                    GrpcSslContexts.configure(builder(certificate), provider)
                            .protocols(NodeCertificate.PROTOCOL)
                            .build(),
                    builder(certificate)
                            .sslProvider(provider)
                            .protocols(NodeCertificate.PROTOCOL)
                            .build());
        } catch (SSLException e) {
            throw new StartupException(
                    "Cannot serve TLS with this certificate: " + e.getMessage() + ". Check --tls.", e);
        }
    }

    private static SslContextBuilder builder(NodeCertificate certificate) {
        return SslContextBuilder.forServer(
                certificate.key(), certificate.chain().toArray(X509Certificate[]::new));
    }
}
