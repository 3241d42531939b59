package io.kestrel.consensus.peer;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Peer connections on which each side proves that it belongs to this cluster before the other reads a byte of Kestrel's
 * protocol. Host names are not compared: members trust each other equally, wherever they are.
 */
public final class MutualTls implements Sockets {
    private static final Logger LOG = LoggerFactory.getLogger(MutualTls.class);
    private static final long BETWEEN_WARNINGS_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final NodeCertificate certificate;
    private final String cluster;
    private volatile long nextWarningNanos = System.nanoTime();

    public MutualTls(NodeCertificate certificate, String cluster) {
        this.certificate = certificate;
        this.cluster = cluster;
    }

    @Override
    public ServerSocket newListener() throws IOException {
        return PLAIN.newListener();
    }

    @Override
    public Socket newSocket() throws IOException {
        return PLAIN.newSocket();
    }

    @Override
    public Socket secure(Socket connected, boolean outgoing) throws IOException {
        String host = connected.getInetAddress().getHostAddress();
        var tls = (SSLSocket)
                certificate.context().getSocketFactory().createSocket(connected, host, connected.getPort(), true);
        tls.setUseClientMode(outgoing);
        tls.setNeedClientAuth(true);
        tls.setEnabledProtocols(new String[] {NodeCertificate.PROTOCOL});
        try {
            tls.startHandshake();
            requireMember((X509Certificate) tls.getSession().getPeerCertificates()[0]);
            return tls;
        } catch (SSLException e) {
            // A connection that merely broke says nothing about anyone's certificate.
            if (!(e.getCause() instanceof IOException)) warn(host, e);
            throw e;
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
                failure.getMessage());
    }
}
