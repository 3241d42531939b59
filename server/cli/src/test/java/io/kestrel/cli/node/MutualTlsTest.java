package io.kestrel.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.cli.credentials.PemFiles;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.consensus.peer.MutualTls;
import io.kestrel.consensus.peer.NodeCertificate;
import io.kestrel.consensus.peer.PeerSocket;
import io.kestrel.consensus.peer.TcpSocket;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Peer connections with either library at either end. It lies in this module because certificates are made here. */
@Timeout(20)
class MutualTlsTest {
    private static final String CLUSTER = "tickets";

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<TcpSocket> sockets = new ArrayList<>();

    @TempDir
    Path dir;

    private Secrets secrets;
    private ServerSocketChannel listener;

    private record Ends(Future<PeerSocket> caller, Future<PeerSocket> callee) {}

    @BeforeEach
    void listen() throws IOException {
        assumeTrue(OpenSsl.isAvailable());
        secrets = Secrets.openOrCreate(dir.resolve("own"));
        listener = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    @AfterEach
    void close() throws IOException {
        for (PeerSocket socket : sockets) socket.close();
        if (listener != null) listener.close();
        threads.shutdownNow();
    }

    /** The JDK's ciphers are too slow for a node that has just started on busy cores. */
    @Test
    void boringSslIsUsedWhereItLoads() throws Exception {
        var tls = new MutualTls(certificate(secrets, CLUSTER, "n1"), CLUSTER);
        Ends ends = connect(tls, tls);

        assertThat(tls.usesBoringSsl()).isTrue();
        ends.caller.get().writeFully(ByteBuffer.wrap(new byte[] {7}));
        assertThat(ends.callee.get().input().read()).isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void bothEndsWriteMoreThanTheSocketsHoldWhileTheyRead(boolean callerIsBoring, boolean calleeIsBoring)
            throws Exception {
        var caller = new MutualTls(certificate(secrets, CLUSTER, "n1"), CLUSTER, callerIsBoring);
        var callee = new MutualTls(certificate(secrets, CLUSTER, "n2"), CLUSTER, calleeIsBoring);
        byte[] bytes = new byte[6_000_001];
        new Random(1).nextBytes(bytes);

        // The JDK offers to resume its first session in the second.
        for (int session = 0; session < 2; session++) {
            Ends ends = connect(caller, callee);
            List<Future<byte[]>> heard = new ArrayList<>();
            for (PeerSocket end : List.of(ends.caller.get(), ends.callee.get())) {
                var _ = threads.submit(() -> {
                    end.writeFully(ByteBuffer.wrap(bytes));
                    return null;
                });
                heard.add(threads.submit(() -> end.input().readNBytes(bytes.length)));
            }
            for (Future<byte[]> each : heard)
                assertThat(Arrays.mismatch(each.get(), bytes)).isEqualTo(-1);
        }
    }

    /** The JDK changes its keys every 128 GiB, and asks for an answer. */
    @ParameterizedTest
    @CsvSource({"true,0", "true,16000", "false,0", "false,8000", "false,16000", "false,24000"})
    @Timeout(120)
    void thePeerMayChangeItsKeysWhileTheSocketIsFull(boolean calleeIsBoring, int firstBytes) throws Exception {
        var tls = new MutualTls(certificate(secrets, CLUSTER, "n2"), CLUSTER, calleeIsBoring);
        NodeCertificate own = certificate(secrets, CLUSTER, "n1");
        var jdk = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(own.key(), own.chain())
                .trustManager(dir.resolve("own")
                        .resolve(NodeCertificate.AUTHORITY_FILE)
                        .toFile())
                .build();
        var factory = jdk.context().getSocketFactory();
        byte[] bytes = new byte[32 << 20];
        new Random(1).nextBytes(bytes);
        try (var caller = (SSLSocket) factory.createSocket(
                InetAddress.getLoopbackAddress(), listener.socket().getLocalPort())) {
            sockets.add(new TcpSocket(listener.accept()));
            Future<PeerSocket> accepted = handshake(tls, sockets.getLast(), false);
            caller.startHandshake();
            PeerSocket callee = accepted.get();
            // This moves the place in a record at which the socket is full.
            callee.writeFully(ByteBuffer.wrap(bytes, 0, firstBytes));
            ByteBuffer unsent = ByteBuffer.wrap(bytes).position(firstBytes);

            for (int change = 1; change <= 20; change++) {
                assertThat(callee.write(unsent)).isFalse();
                caller.startHandshake();
                caller.getOutputStream().write(change);
                assertThat(callee.input().read()).isEqualTo(change);
            }

            Future<byte[]> heard = threads.submit(() -> caller.getInputStream().readNBytes(bytes.length));
            callee.writeFully(unsent);
            assertThat(Arrays.mismatch(heard.get(), bytes)).isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMemberNeitherCallsNorAnswersAStranger(boolean boring) throws Exception {
        var member = new MutualTls(certificate(secrets, CLUSTER, "n1"), CLUSTER, boring);
        // It has our name and trusts us, but its own authority signed it.
        Path forged = Secrets.openOrCreate(dir.resolve("forged"))
                .issue(CLUSTER, "n9", List.of("127.0.0.1"), Secrets.USUAL_LIFE);
        Files.write(
                forged.resolve(NodeCertificate.AUTHORITY_FILE),
                Files.readAllBytes(secrets.authority()),
                StandardOpenOption.APPEND);

        for (NodeCertificate shown :
                List.of(PemFiles.nodeCertificate(forged, CLUSTER), certificate(secrets, "neighbour", "n8"))) {
            var stranger = new MutualTls(shown, CLUSTER);
            assertThatThrownBy(connect(member, stranger).caller::get).hasCauseInstanceOf(SSLException.class);
            assertThatThrownBy(connect(stranger, member).callee::get).hasCauseInstanceOf(SSLException.class);
        }
    }

    @Test
    void whatIsNoRecordEndsTheConnection() throws Exception {
        var tls = new MutualTls(certificate(secrets, CLUSTER, "n1"), CLUSTER);
        byte[] oversized = Arrays.copyOf(new byte[] {23, 3, 3, -1, -1}, 20_000);
        byte[] forged = Arrays.copyOf(new byte[] {23, 3, 3, 0, 100}, 210);
        System.arraycopy(forged, 0, forged, 105, 105);

        for (byte[] bytes : List.of(oversized, forged)) {
            PeerSocket callee = connect(tls, tls).callee.get();
            sockets.get(sockets.size() - 2).writeFully(ByteBuffer.wrap(bytes));
            assertThatThrownBy(callee.input()::read).isInstanceOf(SSLException.class);
        }
    }

    @Test
    void anEngineThatWasFreedFailsItsWriter() throws Exception {
        var tls = new MutualTls(certificate(secrets, CLUSTER, "n1"), CLUSTER);
        PeerSocket caller = connect(tls, tls).caller.get();

        caller.close();
        caller.close();

        assertThatThrownBy(() -> caller.write(ByteBuffer.allocate(1))).isInstanceOf(SSLException.class);
    }

    private static NodeCertificate certificate(Secrets authority, String cluster, String node) {
        return PemFiles.nodeCertificate(
                authority.issue(cluster, node, List.of("127.0.0.1"), Secrets.USUAL_LIFE), cluster);
    }

    private Ends connect(MutualTls caller, MutualTls callee) throws IOException {
        var outgoing = new TcpSocket(SocketChannel.open(listener.getLocalAddress()));
        var incoming = new TcpSocket(listener.accept());
        sockets.addAll(List.of(outgoing, incoming));
        return new Ends(handshake(caller, outgoing, true), handshake(callee, incoming, false));
    }

    private Future<PeerSocket> handshake(MutualTls tls, TcpSocket socket, boolean outgoing) {
        return threads.submit(() -> {
            PeerSocket secured = tls.over(socket, outgoing);
            socket.stopBlocking();
            return secured;
        });
    }
}
