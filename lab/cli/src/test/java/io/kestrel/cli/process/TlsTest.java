package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.credentials.PemFiles;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.Credentials;
import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.peer.MutualTls;
import io.kestrel.consensus.peer.NodeCertificate;
import io.kestrel.consensus.peer.Sockets;
import io.kestrel.consensus.peer.TcpSocket;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.AppendResult;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TlsTest extends SecureProcessTest {
    private static final List<String> HERE = List.of("127.0.0.1");

    private interface Handshake {
        InputStream over(SocketChannel connected) throws IOException;
    }

    @Test
    void aSecureClusterSurvivesAFrozenLeaderWhicheverLibraryGivesItTls() {
        start(options(3)
                .replicas(1)
                .secure(true)
                .customise(spec ->
                        spec.number() == 2 ? spec.plusJvmFlags("-Dio.netty.handler.ssl.noOpenSsl=true") : spec));
        Buyers buyers = startBuyers();
        LocalNode leader = cluster.leader();

        leader.pause();
        buyers.awaitMoreSales();
        leader.resume();

        audit(buyers);
        assertThat(cluster.node("n2").output()).contains("TLS from the JDK");
        assertThat(kestrel("status").succeeded().out()).contains("n3");
    }

    @Test
    void thePeerPortSaysNothingToAnyoneButAMember() throws IOException {
        startSecure(1);
        String name = cluster.name();
        Path member = secrets().issue(name, "n7", HERE, Secrets.USUAL_LIFE);
        Path neighbour = secrets().issue("neighbour", "n8", HERE, Secrets.USUAL_LIFE);
        // It has our name and trusts us, but its own authority signed it.
        Path forger = Secrets.openOrCreate(dir.resolve("forged")).issue(name, "n9", HERE, Secrets.USUAL_LIFE);
        Path trusted = forger.resolve(NodeCertificate.AUTHORITY_FILE);
        Files.writeString(
                trusted, Files.readString(trusted) + Files.readString(secrets().authority()));

        assertThat(greetingTo(holding(member, name))).contains(name);
        assertThat(greetingTo(holding(neighbour, "neighbour"))).isEmpty();
        assertThat(greetingTo(holding(forger, name))).isEmpty();
        assertThat(greetingTo(socket -> secrets()
                        .trust()
                        .getSocketFactory()
                        .createSocket(socket.socket(), "127.0.0.1", 0, true)
                        .getInputStream()))
                .isEmpty();
        assertThat(greetingTo(socket -> socket.socket().getInputStream())).doesNotContain(name);
        await("a warning", () -> first().output().contains("No TLS with the peer"));
    }

    @Test
    void clientsGetNowhereInTheClearAndRefuseANodeThatTheyCannotVerify() {
        start(options(1).secure(true));
        String admin = secrets().secret(Grant.ADMIN);
        Credentials otherAuthority =
                Credentials.tls(Secrets.openOrCreate(dir.resolve("other")).authority());

        // A node that listened in the clear would miss the token, and that is Invalid.
        assertThat(appendWith(Credentials.none())).isInstanceOf(AppendResult.Refused.class);
        assertThat(appendWith(Credentials.withToken(otherAuthority, () -> admin)))
                .isInstanceOf(AppendResult.Refused.class);
        assertThat(appendWith(Credentials.withToken(Credentials.tlsTrusting(null), () -> admin)))
                .isInstanceOf(AppendResult.Refused.class);
        assertThatThrownBy(() -> new NodeHttp(first().spec().http()).post("/v1/read", "{}"))
                .isInstanceOf(IOException.class);
        committed(client().append(sale("A1", "ada")));

        first().stop();
        secrets().issue(cluster.name(), first().id(), List.of("elsewhere.example"), Secrets.USUAL_LIFE);
        cluster.startAll();
        await("the restart", () -> first().output().contains("is ready"));
        assertThat(appendWith(showing(admin))).isInstanceOf(AppendResult.Refused.class);
    }

    @Test
    void aNodeDoesNotStartWithAnOpenDoorOrUnusableSecrets() throws IOException {
        Path out = dir.resolve("secrets");
        CommandRun.of(
                        "certs",
                        "--cluster",
                        "tickets",
                        "--out",
                        out.toString(),
                        "--voter",
                        "n1=127.0.0.1,db1.example",
                        "n2=[::1]")
                .succeeded();
        var made = new Secrets(out);
        String tls = "--tls=" + made.folderOf("n1");
        String tokens = "--tokens=" + made.tokens().path();
        for (String secret : List.of("ca.key", "admin.token", "n1/node.key")) {
            assertThat(Files.getPosixFilePermissions(out.resolve(secret)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }

        assertThat(refusal(ExitCode.INVALID, "--grpc=0.0.0.0:1")).contains("--insecure");
        assertThat(refusal(ExitCode.INVALID, "--http=0.0.0.0:1", tls)).contains("--insecure");
        assertThat(refusal(ExitCode.INVALID, "--peer=192.0.2.1:1", tls)).contains("--insecure");
        assertThat(refusal(ExitCode.INVALID, tokens)).contains("--tokens needs --tls");
        assertThat(refusal(ExitCode.INVALID, tokens, "--insecure")).contains("--tokens needs --tls");
        assertThat(refusal(ExitCode.FAILED, "--tokens=" + dir.resolve("none"))).contains("Cannot read the tokens");
        assertThat(refusal(ExitCode.FAILED, "--tokens=" + made.secretFile(Grant.ADMIN)))
                .contains("lines [1]")
                .doesNotContain(made.secret(Grant.ADMIN));
        assertThat(refusal(ExitCode.FAILED, "--tls=" + made.issue("other", "n3", HERE, Secrets.USUAL_LIFE)))
                .contains("does not name urn:kestrel:cluster:tickets");
        assertThat(refusal(ExitCode.FAILED, "--tls=" + made.issue("tickets", "n4", HERE, Duration.ofHours(-1))))
                .contains("validity");
        Files.copy(out.resolve("n2/node.key"), out.resolve("n1/node.key"), StandardCopyOption.REPLACE_EXISTING);
        assertThat(refusal(ExitCode.FAILED, tls)).contains("is not the key of");
        assertThat(dir.resolve("data")).doesNotExist();
    }

    @Test
    void insecureOpensTheDoorAndSaysSo() {
        start(options(1).customise(spec -> spec.withGrpcHost("0.0.0.0").plusArguments("--insecure")));

        assertThat(first().output()).contains("This node is insecure");
        try (KestrelClient client = KestrelClient.connect(
                "127.0.0.1:" + NodeSpec.port(first().spec().grpc()))) {
            committed(client.withTimeout(PATIENCE).append(sale("A1", "ada")));
        }
    }

    @Test
    void aCommandDoesNotSendATokenAcrossTheNetworkInTheClear() throws IOException {
        Path token = Files.writeString(dir.resolve("token"), "kst_secret");

        assertThat(CommandRun.of("read", "--connect", "192.0.2.1:1", "--token-file", token.toString())
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("in the clear");
    }

    private String refusal(int exitCode, String... flags) {
        Stream<String> node = Stream.of("node", "--id=n1", "--cluster=tickets", "--data=" + dir.resolve("data"));
        return CommandRun.of(Stream.concat(node, Stream.of(flags)).toArray(String[]::new))
                .endedWith(exitCode)
                .err();
    }

    private AppendResult appendWith(Credentials credentials) {
        try (KestrelClient client = KestrelClient.builder(cluster.addressList())
                .credentials(credentials)
                .timeout(BRIEFLY)
                .build()) {
            var sale = sale("B1", "eve");
            AppendResult answer = client.append(sale);
            // That answer comes from a timer, when the client's thread had no core. It says nothing about the node.
            while (answer instanceof AppendResult.Unknown(String why) && why.contains("own thread was busy"))
                answer = client.append(sale);
            return answer;
        }
    }

    /** It accepts the node as one of its cluster, so that any refusal is the node's own. */
    private Handshake holding(Path folder, String itsCluster) {
        return socket -> new MutualTls(PemFiles.nodeCertificate(folder, itsCluster), cluster.name())
                .over(new TcpSocket(socket), true)
                .input();
    }

    /** A node speaks first, so this is all that it would tell such a caller. */
    private String greetingTo(Handshake handshake) {
        var heard = new StringBuilder();
        try (SocketChannel socket = SocketChannel.open()) {
            socket.connect(Sockets.resolve(first().spec().peer()));
            var in = handshake.over(socket);
            for (int next = in.read(); next >= 0; next = in.read()) heard.append((char) next);
        } catch (IOException _) {
            // Every such connection ends by being cut.
        }
        return heard.toString();
    }
}
