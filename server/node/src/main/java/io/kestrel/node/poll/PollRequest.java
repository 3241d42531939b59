package io.kestrel.node.poll;

import io.kestrel.node.bundle.Forwarded;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Asks a voter what its index finds for some groups. The answer is an {@link Opinion} of each. With none, it asks for a sign of life.
 *
 * <pre>
 * isQuick:1 position:8 timestamp:8 (client:8 nanosLeft:8 asOf:8 isLone:1 length:4 body)*
 * </pre>
 *
 * @param isQuick whether the voter is to answer only what it can soon. If not, there is one group.
 * @param position with the timestamp, where the leader's index ends. The voter waits until its own does.
 */
public record PollRequest(boolean isQuick, long position, long timestampMillis, List<Part> parts) {
    /** More than a jumbo frame. */
    private static final int MOST_PROBE_BYTES = 10_000;

    private static final long POSITION_OF_A_PROBE = -1;
    private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;
    private static final int PART_HEADER_BYTES = 3 * Long.BYTES + 1 + Integer.BYTES;

    /** @param body a group or a lone append, whose events may lack their data and metadata */
    public record Part(long client, long nanosLeft, long asOf, boolean isLone, ByteBuffer body) {}

    /** Asks for a sign of life. It is padded, so that it fails where only small packets pass, with bytes that do not compress. */
    static byte[] largeProbe(int bytes, long seed) {
        byte[] probe = new byte[Math.min(bytes, MOST_PROBE_BYTES)];
        new SplittableRandom(seed).nextBytes(probe);
        return ByteBuffer.wrap(probe)
                .put(new PollRequest(true, POSITION_OF_A_PROBE, 0, List.of()).encode())
                .array();
    }

    byte[] encode() {
        int bytes = HEADER_BYTES;
        for (Part part : parts) bytes += PART_HEADER_BYTES + (isQuick ? part.body.remaining() : 0);
        ByteBuffer out = ByteBuffer.allocate(bytes)
                .put((byte) (isQuick ? 1 : 0))
                .putLong(position)
                .putLong(timestampMillis);
        for (Part part : parts) {
            out.putLong(part.client).putLong(part.nanosLeft).putLong(part.asOf);
            out.put((byte) (part.isLone ? 1 : 0)).putInt(part.body.remaining());
            if (isQuick) out.put(part.body.duplicate());
        }
        return out.array();
    }

    /** What follows {@link #encode}: a group that may be too large to copy. */
    List<ByteBuffer> tail() {
        return isQuick ? List.of() : List.of(parts.getFirst().body.slice());
    }

    /** @throws RuntimeException if the bytes are no such request */
    public static PollRequest decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        var request = new PollRequest(in.get() != 0, in.getLong(), in.getLong(), new ArrayList<>());
        while (request.position != POSITION_OF_A_PROBE && in.hasRemaining())
            request.parts.add(
                    new Part(in.getLong(), in.getLong(), in.getLong(), in.get() != 0, Forwarded.readPart(in)));
        return request;
    }
}
