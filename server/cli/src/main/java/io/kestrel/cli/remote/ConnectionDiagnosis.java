package io.kestrel.cli.remote;

import io.kestrel.cli.common.Address;
import io.kestrel.cli.credentials.PemFiles;
import io.kestrel.consensus.peer.Sockets;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Finds out why an address gave no answer. To a gRPC client most mistakes look alike, as a connection that closes, so this tries
 * each layer by itself: the name, TCP, TLS and the protocol. It sends no token.
 *
 * @param authority null if the command did not use TLS
 */
record ConnectionDiagnosis(Address address, @Nullable Path authority) {
    private static final int TIMEOUT_MILLIS = 1_000;
    private static final String HTTP_1_REQUEST = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";
    private static final String HTTP_2_PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0";
    private static final char SETTINGS_FRAME = 4;

    private interface Connector {
        Socket open() throws IOException, GeneralSecurityException;
    }

    /** Empty if the connection is not what is wrong. */
    Optional<String> problem() {
        try {
            connect().close();
            return Optional.ofNullable(problemAboveTcp());
        } catch (UnknownHostException e) {
            return Optional.of("The host of " + address + " is not known. Check its spelling.");
        } catch (ConnectException e) {
            return Optional.of("Nothing listens at " + address + ". Start the node, or correct the port.");
        } catch (IOException e) {
            return Optional.of(
                    address + " cannot be reached (" + e.getMessage() + "). Check the host and its firewall.");
        }
    }

    private @Nullable String problemAboveTcp() {
        String names;
        try (SSLSocket socket = handshake("h2", false)) {
            names = namesIn((X509Certificate) socket.getSession().getPeerCertificates()[0]);
        } catch (IOException | GeneralSecurityException e) {
            if (!isAboutACertificate(e)) return problemInTheClear();
            if (authority == null) return address + " uses TLS. Give the cluster's ca.pem with --ca.";
            return "The certificate of %s is out of date, or not signed by %s. Give --ca that cluster's ca.pem."
                    .formatted(address, authority);
        }
        try {
            handshake("h2", true).close();
        } catch (IOException | GeneralSecurityException e) {
            if (isAboutACertificate(e)) {
                return "The certificate of %s does not name %s. Connect by a name that it has: %s."
                        .formatted(address, address.host(), names);
            }
        }
        if (speaksHttp2(() -> handshake("h2", true))) return null;
        return speaksHttp1(() -> handshake("http/1.1", true)) ? httpPort() : notGrpc();
    }

    private @Nullable String problemInTheClear() {
        if (!speaksHttp2(this::connect)) return speaksHttp1(this::connect) ? httpPort() : notGrpc();
        return authority == null ? null : address + " does not use TLS. Leave out --ca, and unset KESTREL_CA.";
    }

    private String httpPort() {
        return address + " is an HTTP port. Give the node's gRPC port, which is usually one lower.";
    }

    private String notGrpc() {
        return address
                + " accepts connections but does not answer in gRPC. The node is frozen, or this is another port,"
                + " such as the one for its peers.";
    }

    private static boolean speaksHttp2(Connector connector) {
        String reply = replyTo(HTTP_2_PREFACE, connector);
        return reply.length() > 3 && reply.charAt(0) == 0 && reply.charAt(3) == SETTINGS_FRAME;
    }

    private static boolean speaksHttp1(Connector connector) {
        return replyTo(HTTP_1_REQUEST, connector).equals("HTTP");
    }

    /** Its first four bytes, or as many as came. */
    private static String replyTo(String request, Connector connector) {
        try (Socket socket = connector.open()) {
            socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
            return new String(socket.getInputStream().readNBytes(4), StandardCharsets.ISO_8859_1);
        } catch (IOException | GeneralSecurityException e) {
            return "";
        }
    }

    /** To the first of its name's addresses that accepts. */
    private Socket connect() throws IOException {
        List<InetSocketAddress> hosts = Sockets.resolveAll(address.toString());
        for (InetSocketAddress host : hosts.subList(0, hosts.size() - 1)) {
            try {
                return connectTo(host);
            } catch (IOException _) {
                // The last one's failure speaks for all.
            }
        }
        return connectTo(hosts.getLast());
    }

    private static Socket connectTo(InetSocketAddress host) throws IOException {
        var socket = new Socket();
        // A socket that fails to connect closes itself.
        socket.connect(host, TIMEOUT_MILLIS);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return socket;
    }

    private SSLSocket handshake(String protocol, boolean checksName) throws IOException, GeneralSecurityException {
        var socket = (SSLSocket) tls().getSocketFactory().createSocket(connect(), address.host(), address.port(), true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {protocol});
        if (checksName) parameters.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(parameters);
        try {
            socket.startHandshake();
        } catch (IOException e) {
            socket.close();
            throw e;
        }
        return socket;
    }

    /** With no authority it trusts nobody, so any TLS server fails on its certificate. */
    private SSLContext tls() throws IOException, GeneralSecurityException {
        if (authority != null) return PemFiles.trusting(authority);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[0], null);
        return context;
    }

    private static boolean isAboutACertificate(Exception failure) {
        return failure.getCause() instanceof CertificateException;
    }

    /** Host names and addresses, which are types 2 and 7 in RFC 5280. */
    private static String namesIn(X509Certificate certificate) throws CertificateException {
        return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
                .filter(name -> name.get(0).equals(2) || name.get(0).equals(7))
                .map(name -> String.valueOf(name.get(1)))
                .collect(Collectors.joining(", "));
    }
}
