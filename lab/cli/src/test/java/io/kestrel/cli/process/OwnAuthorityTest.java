package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.credentials.PemFiles;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.Credentials;
import io.kestrel.consensus.peer.CertificateRole;
import io.kestrel.consensus.peer.NodeCertificate;
import io.kestrel.gateway.access.Grant;
import io.kestrel.lab.tools.Programs;
import io.kestrel.model.Append;
import io.kestrel.model.Position;
import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.security.cert.CertificateParsingException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Keys and certificates as OpenSSL writes them: a root, an intermediate with two days left, and a node's own. */
class OwnAuthorityTest extends SecureProcessTest {
    private static final String P256 = "genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256";
    private static final String AUTHORITY = "basicConstraints=critical,CA:true\nkeyUsage=keyCertSign\n";

    @BeforeEach
    void makeAuthorities() throws IOException {
        issue("ca", P256, "-key ca.key", 3650, AUTHORITY);
        issue("middle", P256, "-CA ca.pem -CAkey ca.key", 2, AUTHORITY);
    }

    @Test
    void keysAreReadInEveryUsualForm() throws IOException {
        for (String generator : List.of(
                "ecparam -genkey -name prime256v1",
                "ecparam -genkey -noout -name secp384r1",
                "genrsa -traditional",
                "genpkey -algorithm RSA -text")) {
            issueNode(generator, "tickets");
            assertThat(load().chain()).as(generator).hasSize(2);
        }
    }

    @Test
    void filesAsPeopleSaveThemGiveTheSameCertificate() throws IOException {
        for (String change : List.of(
                "sed -i '1s/^/\\xef\\xbb\\xbf/; s/$/\\r/' node.pem node.key ca.pem",
                "cat middle.pem own.pem > node.pem",
                "printf %s \"$(cat own.pem)\" \"$(cat middle.pem)\" > node.pem",
                "openssl pkcs12 -export -in node.pem -inkey node.key -passout pass:a -out p12 && openssl pkcs12 -in p12 -passin pass:a -nodes -out node.pem && cp node.pem node.key",
                "openssl x509 -text -in ca.pem -out text && mv text ca.pem")) {
            issueNode(P256, "tickets");
            NodeCertificate clean = load();

            shell(change);

            assertThat(load().chain()).as(change).isEqualTo(clean.chain());
            Credentials.tls(dir.resolve("ca.pem"));
        }
    }

    @Test
    void whatSomePeerOrClientWouldRefuseIsRefusedAtTheStartByName() throws IOException {
        for (var key : Map.of(
                        "ecparam -genkey -name secp521r1",
                        "P-521",
                        "ecparam -genkey -name secp256k1",
                        "secp256k1",
                        "genpkey -algorithm ed25519",
                        "Ed25519",
                        "genpkey -algorithm RSA-PSS",
                        "PSS")
                .entrySet()) {
            issueNode(key.getKey(), "tickets");
            assertThatThrownBy(this::load).hasMessageContainingAll(key.getValue(), "use P-256");
        }
        for (var change : Map.of(
                        "openssl pkey -in own.key -aes256 -passout pass:secret -out node.key", "node.key is encrypted",
                        "openssl ec -in own.key -aes256 -passout pass:secret -out node.key", "node.key is encrypted",
                        "openssl x509 -in own.pem -outform DER -out node.pem", "node.pem holds no certificate in PEM",
                        "head -c 100 own.key > node.key", "node.key has a block that is cut short",
                        "sed -i s/serverAuth,// ext && openssl x509 -req -in csr -CA ca.pem -CAkey ca.key -extfile ext -out node.pem",
                                "server authentication")
                .entrySet()) {
            issueNode(P256, "tickets");
            shell(change.getKey());
            assertThatThrownBy(this::load).hasMessageContaining(change.getValue());
        }
    }

    @Test
    void aChainEndsWithItsFirstCertificateToExpireInEitherFile() throws IOException {
        issueNode(P256, "tickets");
        assertThat(load().firstToExpire().getSubjectX500Principal()).hasToString("CN=middle");

        issue("unrelated", P256, "-key unrelated.key", 1, AUTHORITY);
        shell("cp own.pem node.pem && cat unrelated.pem middle.pem >> ca.pem");
        assertThat(load().firstToExpire().getSubjectX500Principal()).hasToString("CN=middle");

        shell("openssl x509 -in ca.pem -key ca.key -days 1 -out short && cat short middle.pem > ca.pem");
        assertThat(load().firstToExpire().getSubjectX500Principal()).hasToString("CN=ca");
    }

    @Test
    void certsTakesAnIpv6AddressWithOrWithoutBrackets() throws CertificateParsingException {
        String out = "--out=" + dir.resolve("made");
        CommandRun.of("certs", "--cluster=tickets", out, "--voter", "n1=fd00::1,[fd00::2],::1")
                .succeeded();

        assertThat(PemFiles.nodeCertificate(dir.resolve("made/n1"), "tickets")
                        .chain()
                        .getFirst()
                        .getSubjectAlternativeNames())
                .contains(
                        List.of(7, "fd00:0:0:0:0:0:0:1"),
                        List.of(7, "fd00:0:0:0:0:0:0:2"),
                        List.of(7, "0:0:0:0:0:0:0:1"));
        for (String withPort : List.of("n1=10.0.0.1:50051", "n1=[::1]:50051", "n1=db:5005"))
            CommandRun.of("certs", "--cluster=tickets", out, "--voter", withPort)
                    .endedWith(2);
    }

    @Test
    void aClusterMovesToAnotherAuthorityUnderLoadWithoutARestartAndShowsItsExpiry() throws IOException {
        startSecure(3);
        issueNode("genrsa -traditional", cluster.name());
        shell("cat ca.pem >> " + secrets().authority());
        Buyers buyers = startBuyers();

        for (LocalNode node : cluster.nodes()) shell("cp node.key " + secrets().folderOf(node.id()));
        first().await(
                        "a warning",
                        status -> status.details().toString().contains("node.key is not the key of node.pem"));
        Append byNewConnection = sale("half-copied", "ada");
        Position sold = committed(client().append(byNewConnection)).first();

        for (LocalNode node : cluster.nodes())
            shell("cp node.pem ca.pem " + secrets().folderOf(node.id()));
        for (LocalNode node : cluster.nodes())
            await("the renewal", () -> node.output().contains("CN=middle, which this node relies on, expires at"));
        // From here on nobody trusts the first authority, so a node that still showed its old certificate would be left
        // alone.
        shell("cp ca.pem " + secrets().authority());
        cluster.node("n2").kill();
        cluster.node("n2").start();
        cluster.node("n3").kill();
        buyers.awaitMoreSales();
        await("n2's return", () -> cluster.node("n2").output().contains("is ready"));
        buyers.close();
        buyers.checkAgainst(
                logOfEveryNode(), Map.of(sold, byNewConnection.events().getFirst()));

        String reader = secrets().secret(Grant.READ);
        assertThat(https("GET /v1/status", reader, "", BodyHandlers.ofString()).body())
                .contains("\"firstToExpire\":\"CN=middle\"", "expires at")
                .doesNotContain("is not the key");
        assertThat(https("GET /metrics", reader, "", BodyHandlers.ofString()).body())
                .containsPattern("(?m)^kestrel_certificate_expires_in_seconds 17\\d{4}\\.0$");
    }

    private NodeCertificate load() {
        return PemFiles.nodeCertificate(dir, "tickets");
    }

    private void issueNode(String generator, String clusterName) throws IOException {
        issue(
                "own",
                generator,
                "-CA middle.pem -CAkey middle.key",
                365,
                "subjectAltName=IP:127.0.0.1,URI:" + NodeCertificate.uriOf(clusterName) + ",URI:"
                        + CertificateRole.VOTER_URI + "\nextendedKeyUsage=serverAuth,clientAuth\n");
        shell("cat own.pem middle.pem > node.pem && cp own.key node.key");
    }

    private void issue(String name, String generator, String signer, int days, String extensions) throws IOException {
        Files.writeString(dir.resolve("ext"), extensions);
        shell(("openssl %2$s -out %1$s.key && openssl req -new -key %1$s.key -subj /CN=%1$s -out csr"
                        + " && openssl x509 -req -in csr %3$s -days %4$d -extfile ext -out %1$s.pem")
                .formatted(name, generator, signer, days));
    }

    private void shell(String command) {
        Programs.run(dir, "sh", "-c", command);
    }
}
