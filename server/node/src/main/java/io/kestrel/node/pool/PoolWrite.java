package io.kestrel.node.pool;

import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.PoolLimits;
import io.kestrel.node.admission.FieldCounter;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.PoolWire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A change of a pool on its way to the log. It holds only the bytes of its {@code kestrel.v1.PoolChange}, which end in the pool's. */
public final class PoolWrite {
    private final String name;
    private final byte[] request;
    private final String logKey;
    private final PoolRows.@Nullable Header header;

    /** It must be valid. */
    public PoolWrite(PoolChange change) {
        AdminWire.PoolChange wire = PoolWire.toWire(change);
        name = change.name();
        request = wire.toByteArray();

        String stamp = HexFormat.of().formatHex(sha256(request), 0, PoolRows.STAMP_BYTES);
        logKey = PoolChange.LOG_KEY_PREFIX + stamp;
        header = change.pool() instanceof Pool pool
                ? new PoolRows.Header(
                        stamp,
                        wire.getSet().getSerializedSize(),
                        pool.tagCount() + pool.rows().size())
                : null;
    }

    /**
     * For what another node has passed on. It is checked again, since a pool outlives its request.
     *
     * @param growTo is told what decoding it holds, before it is decoded
     */
    public static PoolWrite decode(ByteBuffer in, LongConsumer growTo) throws IOException {
        growTo.accept(FieldCounter.heldBytes(
                AdminWire.PoolChange.getDescriptor(),
                in.array(),
                in.arrayOffset() + in.position(),
                in.remaining(),
                false));
        PoolChange change = PoolWire.fromWire(AdminWire.PoolChange.parseFrom(in));
        PoolLimits.validate(change);
        return new PoolWrite(change);
    }

    public String name() {
        return name;
    }

    /** It must not be changed. */
    public ByteBuffer request() {
        return ByteBuffer.wrap(request);
    }

    /** The key that the log closes as it records this change. It covers the change as well as its sender's key. */
    public String logKey() {
        return logKey;
    }

    /** Null if it removes the pool. */
    public PoolRows.@Nullable Header header() {
        return header;
    }

    byte[] content(int offset, int mostBytes) {
        int from = request.length - Objects.requireNonNull(header).bytes() + offset;
        return Arrays.copyOfRange(request, from, Math.min(request.length, from + mostBytes));
    }

    private static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
