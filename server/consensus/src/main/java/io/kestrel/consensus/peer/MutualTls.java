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
 * protocol. Host names are not compared: voters trust each other equally, wherever they are.
 *
 * <p>It uses BoringSSL where that loads. The JDK's ciphers are slow until the optimising compiler has reached them, which on
 * busy cores takes a minute, and a cluster that has restarted commits next to nothing meanwhile.
 */
public final class MutualTls implements Sockets {
    private static final Logger LOG = LoggerFactory.getLogger(MutualTls.class);
    private static final long BETWEEN_WARNINGS_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Without BoringSSL it has no contexts of its own. */
    private record Contexts(
            NodeCertificate certificate,
            CertificateRole role,
            @Nullable SslContext asClient,
            @Nullable SslContext asServer) {}

    private final String cluster;
    private volatile Contexts contexts;
    private volatile @Nullable String renewalProblem;
    private volatile long nextWarningNanos = System.nanoTime();

    public MutualTls(NodeCertificate certificate, String cluster) {
        this(certificate, cluster, OpenSsl.isAvailable());
    }

    /** @param usesBoringSsl false for the JDK's TLS. Nodes with either talk to each other. */
    public MutualTls(NodeCertificate certificate, String cluster, boolean usesBoringSsl) {
        this.cluster = cluster;
        contexts = contextsOf(certificate, usesBoringSsl);
    }

    /** For new connections. Those that are open stay, unless it has another role. */
    public void renew(NodeCertificate certificate) {
        contexts = contextsOf(certificate, usesBoringSsl());
        renewalProblem = null;
    }

    public void renewalFailed(String why) {
        renewalProblem = why;
    }

    @Override
    public CertificateRole ownRole() {
        return contexts.role;
    }

    @Override
    public CertificateStatus certificateStatus() {
        return new CertificateStatus(contexts.certificate.firstToExpire(), renewalProblem);
    }

    private static Contexts contextsOf(NodeCertificate certificate, boolean usesBoringSsl) {
        if (!usesBoringSsl) return new Contexts(certificate, certificate.role(), null, null);
        SslContextBuilder client = SslContextBuilder.forClient()
                .keyManager(certificate.key(), certificate.chain())
                .endpointIdentificationAlgorithm(null);
        SslContextBuilder server = SslContextBuilder.forServer(certificate.key(), certificate.chain())
                .clientAuth(ClientAuth.REQUIRE);
        return new Contexts(
                certificate, certificate.role(), boringSsl(client, certificate), boringSsl(server, certificate));
    }

    public boolean usesBoringSsl() {
        return contexts.asClient != null;
    }

    @Override
    public PeerSocket over(PeerSocket connected, boolean outgoing) throws IOException {
        SSLEngine engine = newEngine(outgoing);
        var tls = new EngineSocket(engine, connected);
        try {
            tls.handshake();
            var peer = (X509Certificate) engine.getSession().getPeerCertificates()[0];
            requireMember(peer);
            tls.setPeerRole(CertificateRole.of(peer));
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
        Contexts now = contexts;
        if ((outgoing ? now.asClient : now.asServer) instanceof SslContext boringSsl)
            return boringSsl.newEngine(ByteBufAllocator.DEFAULT);
        SSLEngine engine = now.certificate.context().createSSLEngine();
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
