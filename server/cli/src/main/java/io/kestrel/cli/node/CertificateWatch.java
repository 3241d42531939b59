package io.kestrel.cli.node;

import io.kestrel.cli.credentials.PemFiles;
import io.kestrel.consensus.peer.CertificateRole;
import io.kestrel.consensus.peer.MutualTls;
import io.kestrel.consensus.peer.NodeCertificate;
import io.kestrel.gateway.access.ServerTls;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's three ports on the newest usable certificate in its folder, and logs what is wrong with it. */
final class CertificateWatch {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration REMINDER = Duration.ofDays(1);

    final MutualTls forPeers;
    final ServerTls forClients;

    private final Path dir;
    private final String cluster;
    /** The files' contents, since copies and swapped links may keep their times. Empty while they cannot be used. */
    private List<String> inUse;

    private List<String> logged = List.of();
    private long loggedNanos;
    private volatile boolean votes;

    private CertificateWatch(Path dir, String cluster) {
        this.dir = dir;
        this.cluster = cluster;
        inUse = contents();
        NodeCertificate certificate = PemFiles.nodeCertificate(dir, cluster);
        forPeers = new MutualTls(certificate, cluster);
        forClients = ServerTls.of(certificate);
    }

    static CertificateWatch start(Path dir, String cluster) {
        var watch = new CertificateWatch(dir, cluster);
        watch.logWarnings();
        Thread.ofPlatform().daemon().name("kestrel-certificate").start(() -> {
            while (true) {
                LockSupport.parkNanos(INTERVAL.toNanos());
                watch.renewIfChanged();
                watch.logWarnings();
            }
        });
        return watch;
    }

    /** @param mayVote true of a spare too */
    void useFor(boolean mayVote) {
        votes = mayVote;
        CertificateRole role = forPeers.ownRole();
        requireFit(role);
        if (!votes && role != CertificateRole.REPLICA)
            LOG.warn(
                    "Whoever has this read replica's key can speak as a voter{}. Give it a certificate from 'kestrel certs --replica'.",
                    role == CertificateRole.NONE ? " before entry format " + CertificateRole.REQUIRED_FROM_FORMAT : "");
    }

    private void requireFit(CertificateRole role) {
        if (!votes || role == CertificateRole.VOTER) return;
        // A renewal that left the role out would take the votes of all voters at once.
        if (role == CertificateRole.REPLICA || forPeers.ownRole() == CertificateRole.VOTER)
            throw new StartupException(
                    "The certificate in %s %s, and this node is a voter or a spare. Make it one with 'kestrel certs --voter'."
                            .formatted(
                                    dir,
                                    role == CertificateRole.REPLICA
                                            ? "is a read replica's"
                                            : "does not name " + CertificateRole.VOTER_URI));
    }

    /** Files that cannot be used are tried again each time: they may be half copied, or not yet valid. */
    private void renewIfChanged() {
        List<String> found = contents();
        if (found.equals(inUse)) return;
        try {
            NodeCertificate certificate = PemFiles.nodeCertificate(dir, cluster);
            requireFit(certificate.role());
            forClients.renew(certificate);
            forPeers.renew(certificate);
            inUse = found;
            LOG.info("New connections use the certificate that is now in {}.", dir);
        } catch (RuntimeException e) {
            inUse = List.of();
            forPeers.renewalFailed(String.valueOf(e.getMessage()));
        }
    }

    private void logWarnings() {
        List<String> warnings = forPeers.certificateStatus().warnings();
        if (warnings.equals(logged) && System.nanoTime() - loggedNanos < REMINDER.toNanos()) return;
        warnings.forEach(LOG::warn);
        logged = warnings;
        loggedNanos = System.nanoTime();
    }

    private List<String> contents() {
        return Stream.of(NodeCertificate.AUTHORITY_FILE, NodeCertificate.CERTIFICATE_FILE, NodeCertificate.KEY_FILE)
                .map(name -> {
                    try {
                        return Files.readString(dir.resolve(name), StandardCharsets.ISO_8859_1);
                    } catch (IOException e) {
                        return e.toString();
                    }
                })
                .toList();
    }
}
