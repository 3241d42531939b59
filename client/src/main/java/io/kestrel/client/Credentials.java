package io.kestrel.client;

import io.grpc.CallCredentials;
import io.grpc.ChannelCredentials;
import io.grpc.CompositeChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.kestrel.protocol.CallErrors;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The parts of a secure connection, for {@link KestrelClient.Builder#credentials} and {@link NodeHandle#open}. */
public final class Credentials {
    private Credentials() {}

    public static ChannelCredentials none() {
        return InsecureChannelCredentials.create();
    }

    /** TLS, to nodes whose certificates name their host and are signed by an authority in this PEM file. */
    public static ChannelCredentials tls(Path authority) {
        try {
            return TlsChannelCredentials.newBuilder()
                    .trustManager(new ByteArrayInputStream(Files.readAllBytes(authority)))
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the certificate authority in " + authority, e);
        }
    }

    /** The supplier is asked whenever a stream opens, on an event loop, so it must not block. */
    public static ChannelCredentials withToken(ChannelCredentials transport, Supplier<String> token) {
        return CompositeChannelCredentials.create(transport, new CallCredentials() {
            @Override
            public void applyRequestMetadata(RequestInfo request, Executor executor, MetadataApplier applier) {
                String secret = token.get().strip();
                // gRPC would drop such a header, and log it.
                if (!secret.matches("\\p{Graph}+")) {
                    applier.fail(
                            Status.UNAUTHENTICATED.withDescription("the token is empty, or is not one ASCII word"));
                    return;
                }
                Metadata headers = new Metadata();
                headers.put(CallErrors.AUTHORIZATION, "Bearer " + secret);
                applier.apply(headers);
            }
        });
    }
}
