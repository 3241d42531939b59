package io.kestrel.cli.credentials;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.client.Credentials;
import io.kestrel.consensus.peer.CertificateRole;
import io.kestrel.consensus.peer.NodeCertificate;
import io.kestrel.gateway.access.Grant;
import io.kestrel.protocol.text.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.bouncycastle.util.IPAddress;

/** The folder that {@code kestrel certs} makes: an authority, a folder for each node, and one token of each grant. */
public record Secrets(Path dir) {
    public static final Duration USUAL_LIFE = Duration.ofDays(825);

    private interface Step<T> {
        T run() throws IOException, GeneralSecurityException;
    }

    /** Makes the authority and the first tokens, unless they exist. */
    public static Secrets openOrCreate(Path dir) {
        var secrets = new Secrets(dir);
        return secrets.attempt(() -> {
            if (Files.exists(secrets.authority())) return secrets;
            if (!Files.exists(secrets.tokens().path())) {
                for (Grant grant : Grant.values()) {
                    PrivateFiles.write(
                            secrets.secretFile(grant),
                            secrets.tokens()
                                            .add(grant.toString(), grant)
                                            .orElseThrow(() -> new IOException("another command is making them too"))
                                    + "\n");
                }
            }
            Authority.create(dir);
            return secrets;
        });
    }

    public Path authority() {
        return dir.resolve(NodeCertificate.AUTHORITY_FILE);
    }

    public TokensFile tokens() {
        return new TokensFile(dir.resolve("tokens"));
    }

    public Path folderOf(String node) {
        return dir.resolve(node);
    }

    public Path secretFile(Grant grant) {
        return dir.resolve(grant + ".token");
    }

    public String secret(Grant grant) {
        return attempt(() -> TextFiles.read(secretFile(grant)).strip());
    }

    /** Whether a certificate can name it. An IPv6 address may have its brackets or not. */
    public static boolean isHost(String text) {
        return text.matches("[A-Za-z0-9*][A-Za-z0-9.-]*")
                || IPAddress.isValidIPv6(text.replaceFirst("^\\[(.*)]$", "$1"));
    }

    /** That of the certificate that this folder has for the node, even if it has expired. */
    public CertificateRole roleOf(String node) {
        Path file = folderOf(node).resolve(NodeCertificate.CERTIFICATE_FILE);
        return Files.exists(file)
                ? attempt(() -> CertificateRole.of(PemFiles.certificates(file).getFirst()))
                : CertificateRole.NONE;
    }

    /** For a voter. It replaces any certificate that the node had. */
    public Path issue(String cluster, String node, Collection<String> hosts, Duration life) {
        return issue(cluster, CertificateRole.VOTER, node, hosts, life);
    }

    public Path issue(String cluster, CertificateRole role, String node, Collection<String> hosts, Duration life) {
        String member = NodeCertificate.uriOf(cluster);
        List<String> uris = switch (role) {
            case VOTER -> List.of(member, CertificateRole.VOTER_URI);
            case REPLICA -> List.of(member, CertificateRole.REPLICA_URI);
            case NONE -> List.of(member);
        };
        return attempt(() -> {
            Authority.open(dir).issue(folderOf(node), uris, node, hosts, life);
            return folderOf(node);
        });
    }

    public Credentials credentials(Grant grant) {
        String secret = secret(grant);
        return Credentials.withToken(Credentials.tls(authority()), () -> secret);
    }

    /** For HTTPS clients. */
    public SSLContext trust() {
        return attempt(() -> PemFiles.trusting(authority()));
    }

    private <T> T attempt(Step<T> step) {
        try {
            return step.run();
        } catch (IOException | GeneralSecurityException e) {
            throw new ClusterException("Cannot use the secrets in " + dir + ": " + e, e);
        }
    }
}
