package io.kestrel.cli.node;

import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.consensus.peer.Sockets;
import io.kestrel.gateway.GatewayOptions;
import io.kestrel.gateway.access.TokenWatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** How a node is locked, and the rule that it must be before it listens beyond this machine. */
final class SecurityOptions {
    private static final Logger LOG = LoggerFactory.getLogger(SecurityOptions.class);

    // Gains encryption, and peers that prove themselves; that gain has no figure. Off because it needs certificates,
    // and a node listens only on loopback by default. Turn it on before other machines can reach the node. With tokens
    // it took 13% more processor time: see "The cost of TLS" in journal/earlier-runs.md. The design is in
    // journal/security.md.
    @Option(
            names = "--tls",
            paramLabel = "DIR",
            description = "Use TLS on all three ports, with this node's folder from 'kestrel certs'.")
    @Nullable
    Path tls;

    // Keeps out every client without a token; that gain has no figure. Off because it needs --tls and a file of
    // secrets. Turn it on with --tls. Its cost was measured only together with that of TLS, above. See
    // journal/security.md.
    @Option(
            names = "--tokens",
            paramLabel = "FILE",
            description = "Serve only clients with a token in this file, which may change at any time. Needs --tls.")
    @Nullable
    Path tokens;

    // Saves making certificates and tokens, and the processor time that they cost, above. Off because whoever reaches
    // the node can then read and change everything. Turn it on only where you trust the whole network.
    // journal/security.md says only why it does not allow --tokens without --tls.
    @Option(
            names = "--insecure",
            fallbackValue = "true",
            description = "Listen beyond loopback even without --tls and --tokens.")
    boolean insecure;

    // Lets a node without tokens be reached under further names; that gain has no figure. Off because a name that a
    // stranger controls lets a web page reach the node by DNS rebinding. Give the name of a proxy or a load balancer in
    // front of it. See "Web pages" in journal/security.md.
    @Option(
            names = "--allow-host",
            paramLabel = "NAME",
            split = ",",
            description = "Without --tokens: further host names by which HTTP clients reach this node, or * for any.")
    List<String> allowedHosts = new ArrayList<>();

    private @Nullable CertificateWatch certificate;

    void requireLockedOrLocal(Address... listening) {
        if (tls != null && tokens != null) return;
        if (tokens != null) {
            throw CommandFailure.invalid(
                    "--tokens needs --tls, even with --insecure. Nodes prove themselves by certificate, so without one anybody could read and append through the peer port. 'kestrel certs' makes both.");
        }
        for (Address address : listening) {
            if (address.isLoopback()) continue;
            if (!insecure) {
                throw CommandFailure.invalid(
                        "Other machines can reach %s, so this node needs both --tls and --tokens; 'kestrel certs' makes them. On a network where you trust everyone, say --insecure."
                                .formatted(address));
            }
            LOG.warn("This node is insecure: whoever can reach {} may be able to read and change everything.", address);
            return;
        }
    }

    Sockets peerSockets(String cluster, boolean mayVote) {
        if (tls == null) return Sockets.PLAIN;
        CertificateWatch own = certificate(tls, cluster);
        own.useFor(mayVote);
        return own.forPeers;
    }

    GatewayOptions lock(GatewayOptions doors, String cluster) {
        GatewayOptions encrypted = tls == null ? doors : doors.withTls(certificate(tls, cluster).forClients);
        return tokens == null
                ? encrypted
                : encrypted.withTokens(new TokenWatch(tokens).start().tokens());
    }

    private CertificateWatch certificate(Path dir, String cluster) {
        if (certificate == null) certificate = CertificateWatch.start(dir, cluster);
        return certificate;
    }
}
