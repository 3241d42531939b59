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
public record ServerTls(SslContext grpc, SslContext http) {
    private static final Logger LOG = LoggerFactory.getLogger(ServerTls.class);

    public static ServerTls of(NodeCertificate certificate) {
        SslProvider provider = OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
        LOG.info("Clients get TLS from {}.", provider == SslProvider.JDK ? "the JDK" : OpenSsl.versionString());
        try {
            return new ServerTls(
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
