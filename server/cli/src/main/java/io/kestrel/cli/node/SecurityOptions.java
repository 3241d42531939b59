package io.kestrel.cli.node;

import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.consensus.peer.MutualTls;
import io.kestrel.consensus.peer.NodeCertificate;
import io.kestrel.consensus.peer.Sockets;
import io.kestrel.gateway.GatewayOptions;
import io.kestrel.gateway.access.ServerTls;
import io.kestrel.gateway.access.TokenWatch;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** How a node is locked, and the rule that it must be before it listens beyond this machine. */
final class SecurityOptions {
    private static final Logger LOG = LoggerFactory.getLogger(SecurityOptions.class);
    private static final Duration EXPIRY_NOTICE = Duration.ofDays(30);

    @Option(
            names = "--tls",
            paramLabel = "DIR",
            description = "Use TLS on all three ports, with this node's folder from 'kestrel certs'.")
    @Nullable
    Path tls;

    @Option(
            names = "--tokens",
            paramLabel = "FILE",
            description = "Serve only clients with a token in this file, which may change at any time. Needs --tls.")
    @Nullable
    Path tokens;

    @Option(names = "--insecure", description = "Listen beyond loopback even without --tls and --tokens.")
    boolean insecure;

    @Option(
            names = "--allow-host",
            paramLabel = "NAME",
            split = ",",
            description = "Without --tokens: further host names by which HTTP clients reach this node, or * for any.")
    List<String> allowedHosts = new ArrayList<>();

    private @Nullable NodeCertificate certificate;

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

    Sockets peerSockets(String cluster) {
        return tls == null ? Sockets.PLAIN : new MutualTls(certificate(tls, cluster), cluster);
    }

    GatewayOptions lock(GatewayOptions doors, String cluster) {
        GatewayOptions encrypted = tls == null ? doors : doors.withTls(ServerTls.of(certificate(tls, cluster)));
        return tokens == null
                ? encrypted
                : encrypted.withTokens(new TokenWatch(tokens).start().tokens());
    }

    private NodeCertificate certificate(Path dir, String cluster) {
        if (certificate == null) {
            certificate = NodeCertificate.load(dir, cluster);
            warnBefore(certificate.expiry());
        }
        return certificate;
    }

    /** Daily, because certificates that were made together would take every node out together. */
    private static void warnBefore(Instant expiry) {
        Thread.ofVirtual().name("kestrel-expiry").start(() -> {
            while (true) {
                if (Instant.now().plus(EXPIRY_NOTICE).isAfter(expiry)) {
                    LOG.warn(
                            "This node's certificate expires at {}. Renew it with 'kestrel certs', and restart the node.",
                            expiry);
                }
                LockSupport.parkNanos(Duration.ofDays(1).toNanos());
            }
        });
    }
}
