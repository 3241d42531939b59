package io.kestrel.cli.process;

import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.Credentials;
import io.kestrel.client.KestrelClient;
import io.kestrel.protocol.CallErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A scenario on nodes with TLS and tokens. */
abstract class SecureProcessTest extends RealProcessTest {
    private @Nullable HttpClient https;

    final void startSecure(int nodes) {
        start(options(nodes).secure(true));
    }

    final Secrets secrets() {
        return cluster.secrets().orElseThrow();
    }

    /** Returns its secret, once the first node knows it. */
    final String addToken(String name, String grant, String... options) {
        String file = secrets().tokens().path().toString();
        String secret = CommandRun.of(
                        Stream.concat(Stream.of("token", "add", name, grant, "--tokens", file), Stream.of(options))
                                .toArray(String[]::new))
                .succeeded()
                .out()
                .strip();
        // Each node reads the file at a time of its own, and a client may call any.
        for (LocalNode node : cluster.nodes())
            await(
                    "the new token on " + node.id(),
                    () -> https(node, "GET /v1/status", secret, "", HttpResponse.BodyHandlers.discarding())
                                    .statusCode()
                            == 200);
        return secret;
    }

    final LocalNode first() {
        return cluster.nodes().getFirst();
    }

    final Credentials showing(@Nullable String token) {
        Credentials tls = Credentials.tls(secrets().authority());
        return token == null ? tls : Credentials.withToken(tls, () -> token);
    }

    final KestrelClient clientWith(Supplier<String> token) {
        return closedAfterwards(KestrelClient.builder(cluster.addressList())
                .tls(secrets().authority())
                .token(token)
                .timeout(PATIENCE)
                .build());
    }

    final ManagedChannel channel(@Nullable String token) {
        var headers = new Metadata();
        if (token != null) headers.put(CallErrors.AUTHORIZATION, "Bearer " + token);
        var tls = TlsChannelCredentials.newBuilder();
        try {
            tls.trustManager(secrets().authority().toFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ManagedChannel channel = Grpc.newChannelBuilder(first().spec().grpc(), tls.build())
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build();
        closedAfterwards(channel::shutdownNow);
        return channel;
    }

    /** @param route such as {@code GET /v1/status} */
    final <T> HttpResponse<T> https(
            String route, @Nullable String token, String body, HttpResponse.BodyHandler<T> handler) {
        return https(first(), route, token, body, handler);
    }

    private <T> HttpResponse<T> https(
            LocalNode node, String route, @Nullable String token, String body, HttpResponse.BodyHandler<T> handler) {
        if (https == null) {
            https = HttpClient.newBuilder()
                    .sslContext(secrets().trust())
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .build();
            closedAfterwards(https::shutdownNow);
        }
        String[] words = route.split(" ");
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create("https://" + node.spec().http() + words[1]))
                .method(words[0], HttpRequest.BodyPublishers.ofString(body))
                .timeout(PATIENCE);
        if (token != null) request.header("Authorization", "Bearer " + token);
        return https.sendAsync(request.build(), handler).join();
    }

    final int statusOf(String route, @Nullable String token) {
        return https(route, token, "", HttpResponse.BodyHandlers.discarding()).statusCode();
    }
}
