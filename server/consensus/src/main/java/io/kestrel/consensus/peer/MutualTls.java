package io.kestrel.consensus.peer;

import io.kestrel.model.StartupException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Peer connections on which each side proves that it belongs to this cluster before the other reads a byte of Kestrel's
 * protocol. Host names are not compared: members trust each other equally, wherever they are.
 *
 * <p>It uses BoringSSL where that loads. The JDK's ciphers are slow until the optimising compiler has reached them, which on
 * busy cores takes a minute, and a cluster that has restarted commits next to nothing meanwhile.
 */
public final class MutualTls implements Sockets {
    private static final Logger LOG = LoggerFactory.getLogger(MutualTls.class);
    private static final long BETWEEN_WARNINGS_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final NodeCertificate certificate;
    private final String cluster;
    private final @Nullable SslContext asClient;
    private final @Nullable SslContext asServer;
    private volatile long nextWarningNanos = System.nanoTime();

    public MutualTls(NodeCertificate certificate, String cluster) {
        this(certificate, cluster, OpenSsl.isAvailable());
    }

    /** @param usesBoringSsl false for the JDK's TLS. Nodes with either talk to each other. */
    public MutualTls(NodeCertificate certificate, String cluster, boolean usesBoringSsl) {
        this.certificate = certificate;
        this.cluster = cluster;
        SslContextBuilder client = SslContextBuilder.forClient()
                .keyManager(certificate.key(), certificate.chain())
                .endpointIdentificationAlgorithm(null);
        SslContextBuilder server = SslContextBuilder.forServer(certificate.key(), certificate.chain())
                .clientAuth(ClientAuth.REQUIRE);
        asClient = usesBoringSsl ? boringSsl(client, certificate) : null;
        asServer = usesBoringSsl ? boringSsl(server, certificate) : null;
    }

    public boolean usesBoringSsl() {
        return asClient != null;
    }

    @Override
    public PeerSocket over(PeerSocket connected, boolean outgoing) throws IOException {
        SSLEngine engine = newEngine(outgoing);
        var tls = new EngineSocket(engine, connected);
        try {
            tls.handshake();
            requireMember((X509Certificate) engine.getSession().getPeerCertificates()[0]);
            return tls;
        } catch (IOException | RuntimeException e) {
            // A connection that merely broke says nothing about anyone's certificate.
            if (e instanceof SSLException refusal) {
                warn(connected.peerAddress().getAddress().getHostAddress(), refusal);
                tls.sendAlert();
            }
            tls.close();
            throw e;
        }
    }

    private SSLEngine newEngine(boolean outgoing) {
        if ((outgoing ? asClient : asServer) instanceof SslContext boringSsl)
            return boringSsl.newEngine(ByteBufAllocator.DEFAULT);
        SSLEngine engine = certificate.context().createSSLEngine();
        engine.setUseClientMode(outgoing);
        engine.setNeedClientAuth(true);
        engine.setEnabledProtocols(new String[] {NodeCertificate.PROTOCOL});
        return engine;
    }

    private static SslContext boringSsl(SslContextBuilder side, NodeCertificate certificate) {
        try {
            return side.sslProvider(SslProvider.OPENSSL)
                    .protocols(NodeCertificate.PROTOCOL)
                    .trustManager(certificate.trust())
                    .build();
        } catch (SSLException e) {
            throw new StartupException(
                    "Cannot use this certificate with peers: " + e.getMessage() + ". Check --tls.", e);
        }
    }

    private void requireMember(X509Certificate peer) throws SSLException {
        try {
            if (NodeCertificate.isOf(cluster, peer)) return;
        } catch (CertificateParsingException _) {
            // Then it names no cluster.
        }
        throw new SSLPeerUnverifiedException("its certificate is not for cluster " + cluster);
    }

    /** Seldom, or a stranger could fill the disk with it. */
    private void warn(String host, SSLException failure) {
        long now = System.nanoTime();
        if (now - nextWarningNanos < 0) return;
        nextWarningNanos = now + BETWEEN_WARNINGS_NANOS;
        LOG.warn(
                "No TLS with the peer at {}: {}. If it is one of this cluster's nodes, check --tls on both.",
                host,
                // BoringSSL leaves what is wrong with a certificate to the cause.
                (failure.getCause() instanceof CertificateException why ? why : failure).getMessage());
    }
}
