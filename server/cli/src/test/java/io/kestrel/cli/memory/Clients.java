package io.kestrel.cli.memory;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.protocol.CallErrors;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Connections to a {@link MeasuredNode} that send what they are given, and read nothing. */
final class Clients implements AutoCloseable {
    private static final MethodDescriptor.Marshaller<byte[]> BYTES = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
            return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
            return new byte[0];
        }
    };

    final MeasuredNode node;
    final String authorization;
    private final @Nullable SSLSocketFactory tls;
    private final List<Socket> sockets = new ArrayList<>();
    private @Nullable ManagedChannel channel;

    Clients(MeasuredNode node) {
        this.node = node;
        this.authorization = node.authorization();
        this.tls = node.secrets instanceof Secrets secrets ? secrets.trust().getSocketFactory() : null;
    }

    /** Its calls share one connection, whose own charge would otherwise hide theirs. */
    void grpc(String method, boolean gzip, List<byte[]> messages) throws IOException {
        var descriptor = MethodDescriptor.newBuilder(BYTES, BYTES)
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .setFullMethodName(method)
                .build();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(1, TimeUnit.HOURS);
        ClientCall<byte[], byte[]> call =
                channel().newCall(descriptor, gzip ? options.withCompression("gzip") : options);
        var headers = new Metadata();
        headers.put(CallErrors.AUTHORIZATION, authorization);
        call.start(new ClientCall.Listener<>() {}, headers);
        messages.forEach(call::sendMessage);
    }

    void http(String method, String target, String body) throws IOException {
        byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
        String timeout = (target.contains("?") ? "&" : "?") + "timeoutMillis=3600000";
        send(node.httpPort, head(method, target + timeout) + "Content-Length: " + bytes.length + "\r\n\r\n")
                .getOutputStream()
                .write(bytes);
    }

    /** More headers may follow. */
    String head(String method, String target) {
        return method + " " + target + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: " + authorization + "\r\n";
    }

    /** On a new connection. Each character is one byte. */
    Socket send(int port, String bytes) throws IOException {
        return send(connect(port), bytes);
    }

    Socket send(Socket connection, String bytes) throws IOException {
        Socket socket = connection;
        if (tls != null) {
            var secure = (SSLSocket) tls.createSocket(connection, "127.0.0.1", connection.getPort(), true);
            SSLParameters parameters = secure.getSSLParameters();
            if (connection.getPort() == node.grpcPort) parameters.setApplicationProtocols(new String[] {"h2"});
            secure.setSSLParameters(parameters);
            secure.startHandshake();
            socket = secure;
        }
        socket.getOutputStream().write(bytes.getBytes(StandardCharsets.ISO_8859_1));
        return socket;
    }

    /** Returns once the node has read the start of every call, since it answers this one after them. */
    void awaitSent() {
        if (channel == null) return;
        var headers = new Metadata();
        headers.put(CallErrors.AUTHORIZATION, authorization);
        try {
            var _ = HealthGrpc.newBlockingStub(channel)
                    .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                    .check(HealthCheckRequest.getDefaultInstance());
        } catch (StatusRuntimeException e) {
            // A refusal comes after them too.
            if (e.getStatus().getCode() != Status.Code.UNAVAILABLE) throw e;
        }
    }

    /** Below TLS. */
    Socket connect(int port) throws IOException {
        var socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(4096);
        socket.setTcpNoDelay(true);
        // No port is left waiting after the close, of which there are tens of thousands.
        socket.setSoLinger(true, 0);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        return socket;
    }

    private ManagedChannel channel() throws IOException {
        if (channel != null) return channel;
        var builder = NettyChannelBuilder.forAddress("127.0.0.1", node.grpcPort)
                .flowControlWindow(64 << 10)
                .maxInboundMessageSize(Integer.MAX_VALUE)
                .disableRetry();
        if (node.secrets instanceof Secrets secrets)
            builder.sslContext(GrpcSslContexts.forClient()
                    .trustManager(secrets.authority().toFile())
                    .build());
        else builder.usePlaintext();
        channel = builder.build();
        return channel;
    }

    @Override
    public void close() throws IOException {
        if (channel != null) channel.shutdownNow();
        for (Socket socket : sockets) socket.close();
    }
}
