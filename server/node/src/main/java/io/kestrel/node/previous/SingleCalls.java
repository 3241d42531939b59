package io.kestrel.node.previous;

import com.google.protobuf.CodedOutputStream;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.model.AppendResult;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.bundle.Verdicts;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Protocol 3 has no bundles. Each request is a call of its own, unresolved, and is answered with a {@code GroupResult}.
 *
 * <pre>
 * client:8 nanosLeft:8 kind:1 (Group | RuleChange)
 * </pre>
 */
public final class SingleCalls {
    public static final int APPEND = PeerNetwork.FIRST_NODE_SERVICE;
    public static final int RELAYED_APPEND = PeerNetwork.FIRST_NODE_SERVICE + 33;

    private static final int PROTOCOL = 3;
    private static final int HEADER_BYTES = 2 * Long.BYTES + 1;

    private SingleCalls() {}

    public static boolean areNeededAt(PeerNetwork network, String address) {
        return network.versionsAt(address) instanceof Versions peer && peer.newestProtocol() <= PROTOCOL;
    }

    public static CompletableFuture<List<AppendResult>> send(
            PeerNetwork network, String address, boolean relayed, Forwarded request) {
        Duration timeout = Duration.ofNanos(Math.max(1, request.nanosLeft()));
        return network.call(address, relayed ? RELAYED_APPEND : APPEND, encode(request), timeout)
                .thenApply(reply -> Verdicts.decodeResult(ByteBuffer.wrap(reply)));
    }

    public static void serve(
            PeerNetwork network, int service, Function<Forwarded, CompletableFuture<List<AppendResult>>> handler) {
        network.serve(service, bytes -> {
            ByteBuffer in = ByteBuffer.wrap(bytes);
            return handler.apply(new Forwarded(in.getLong(), in.getLong(), Forwarded.Kind.readFrom(in), in, null))
                    .thenApply(answers -> ToWire.groupResult(answers).toByteArray());
        });
    }

    private static byte[] encode(Forwarded request) {
        ByteBuffer body = request.body().slice();
        boolean lone = request.kind() == Forwarded.Kind.APPEND;
        int bytes = lone
                ? CodedOutputStream.computeByteBufferSize(Wire.Group.MEMBERS_FIELD_NUMBER, body)
                : body.remaining();
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + bytes)
                .putLong(request.client())
                .putLong(request.nanosLeft());
        if (!lone) return request.kind().writeTo(out).put(body).array();

        try {
            CodedOutputStream.newInstance(Forwarded.Kind.GROUP.writeTo(out).array(), HEADER_BYTES, bytes)
                    .writeByteBuffer(Wire.Group.MEMBERS_FIELD_NUMBER, body);
            return out.array();
        } catch (IOException e) {
            throw new UncheckedIOException("the size was worked out first", e);
        }
    }
}
