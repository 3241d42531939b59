package io.kestrel.lab.torture.load;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.client.Credentials;
import io.kestrel.gateway.access.Grant;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What opens the doors: nothing at all, or TLS and a token. */
public final class Keyring {
    private final Credentials grpc;
    private final HttpClient http;
    private final @Nullable String token;
    private final @Nullable Path authority;
    private final @Nullable SslContext tls;

    private Keyring(Credentials grpc, HttpClient.Builder http, @Nullable String token, @Nullable Path authority) {
        this.authority = authority;
        this.tls = authority == null ? null : TlsStreams.trusting(authority);
        this.grpc = grpc;
        this.http = http.version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build();
        this.token = token;
    }

    public static Keyring empty() {
        return new Keyring(Credentials.none(), HttpClient.newBuilder(), null, null);
    }

    /** The admin's, since the run also gives an operator's orders. */
    public static Keyring of(Secrets secrets) {
        return new Keyring(
                secrets.credentials(Grant.ADMIN),
                HttpClient.newBuilder().sslContext(secrets.trust()),
                secrets.secret(Grant.ADMIN),
                secrets.authority());
    }

    Credentials grpc() {
        return grpc;
    }

    /** A stock gRPC client that never repeats a call by itself. */
    ManagedChannel channel(String address) {
        if (authority == null)
            return Grpc.newChannelBuilder(address, InsecureChannelCredentials.create())
                    .disableRetry()
                    .build();
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        try {
            return Grpc.newChannelBuilder(
                            address,
                            TlsChannelCredentials.newBuilder()
                                    .trustManager(authority.toFile())
                                    .build())
                    .disableRetry()
                    .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    HttpClient http() {
        return http;
    }

    /** Null if the node speaks in the clear. */
    @Nullable
    TlsStreams secure(Socket plain, InetSocketAddress node) throws IOException {
        return tls == null ? null : TlsStreams.handshake(tls, plain, node);
    }

    boolean isSecure() {
        return token != null;
    }

    String header() {
        return token == null ? "" : "Authorization: Bearer " + token + "\r\n";
    }

    HttpRequest.Builder request(String addressAndPath) {
        if (token == null) return HttpRequest.newBuilder(URI.create("http://" + addressAndPath));
        return HttpRequest.newBuilder(URI.create("https://" + addressAndPath))
                .header("Authorization", "Bearer " + token);
    }
}
