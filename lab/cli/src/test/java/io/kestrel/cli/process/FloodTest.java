package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.peer.Sockets;
import io.kestrel.gateway.access.Grant;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What someone without a token can do to a node with a small heap. */
class FloodTest extends SecureProcessTest {
    @BeforeEach
    void startASmallNode() {
        start(options(1).secure(true).customise(spec -> spec.plusJvmFlags("-Xmx96m", "-XX:+ExitOnOutOfMemoryError")));
    }

    @Test
    void aFloodOfSilentConnectionsOnEveryPortKeepsNobodyOutAndIsCutOff() throws IOException {
        KestrelClient regular = client();
        committed(regular.append(sale("A1", "ada")));

        List<Socket> flood = new ArrayList<>();
        for (String port : List.of(
                first().spec().grpc(), first().spec().http(), first().spec().peer())) {
            for (int i = 0; i < 800; i++) flood.add(connect(port));
        }

        committed(regular.append(sale("A2", "ada")));
        committed(client().append(sale("A3", "ada")));
        assertThat(statusOf("GET /v1/status", secrets().secret(Grant.READ))).isEqualTo(200);
        flood.forEach(FloodTest::awaitCut);
    }

    @Test
    void aNodeStillServesAfterUnfinishedRequestsTwiceTheSizeOfItsHeap() throws IOException {
        byte[] unfinished = ("GET /" + "x".repeat(250_000)).getBytes(StandardCharsets.US_ASCII);
        var sockets = secrets().trust().getSocketFactory();

        for (int i = 0; i < 800; i++) {
            try {
                sockets.createSocket(connect(first().spec().http()), "127.0.0.1", 0, true)
                        .getOutputStream()
                        .write(unfinished);
            } catch (IOException _) {
                // It was put out while it was still sending.
            }
        }

        committed(client().append(sale("A1", "ada")));
        assertThat(statusOf("GET /v1/status", secrets().secret(Grant.READ))).isEqualTo(200);
    }

    @Test
    void aStrangerIsCutOffWhetherItSendsTooMuchOrKeepsSendingALittle() throws IOException {
        Socket greedy = openPost();
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 30; i++) greedy.getOutputStream().write(new byte[1_000_000]);
                })
                .isInstanceOf(IOException.class);

        Socket slow = openPost();
        await("the slow sender to be cut off", () -> {
            try {
                slow.getOutputStream().write(' ');
                return false;
            } catch (IOException _) {
                return true;
            }
        });
    }

    @Test
    void aStrangerCannotFillTheLog() throws IOException {
        for (int i = 0; i < 20; i++) {
            var tls = (SSLSocket) secrets()
                    .trust()
                    .getSocketFactory()
                    .createSocket(connect(first().spec().grpc()), "127.0.0.1", 0, true);
            SSLParameters http2 = tls.getSSLParameters();
            http2.setApplicationProtocols(new String[] {"h2"});
            tls.setSSLParameters(http2);
            tls.getOutputStream().write("GET /not-the-protocol HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            tls.getInputStream().readAllBytes();
        }

        assertThat(first().output()).doesNotContain("Exception");
    }

    private Socket openPost() throws IOException {
        Socket tls = secrets()
                .trust()
                .getSocketFactory()
                .createSocket(connect(first().spec().http()), "127.0.0.1", 0, true);
        tls.getOutputStream()
                .write("POST /v1/append HTTP/1.1\r\nContent-Length: 30000000\r\n\r\n"
                        .getBytes(StandardCharsets.US_ASCII));
        return tls;
    }

    private Socket connect(String address) throws IOException {
        Socket socket = closedAfterwards(new Socket(Proxy.NO_PROXY));
        InetSocketAddress target = Sockets.resolve(address);
        socket.connect(target);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        return socket;
    }

    private static void awaitCut(Socket socket) {
        try {
            assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(100);
        } catch (SocketTimeoutException e) {
            throw new AssertionError("a silent stranger is still connected", e);
        } catch (IOException _) {
            // A reset is a cut too.
        }
    }
}
