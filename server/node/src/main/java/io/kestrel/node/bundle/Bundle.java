package io.kestrel.node.bundle;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The requests that a node sends towards the leader in one call.
 *
 * <pre>
 * index:8 length:4 front {@link Forwarded}*
 * </pre>
 *
 * @param front the sender's id
 * @param index changes whenever the sender opens or rebuilds its index. Nobody looks at it, but protocol 5 has the field.
 */
public record Bundle(String front, long index, List<Forwarded> requests) {
    public static final int MOST_REQUESTS = 1024;

    public byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(sizeBytes());
        writeTo(out);
        return out.array();
    }

    int sizeBytes() {
        int bytes = Long.BYTES + Integer.BYTES + front.getBytes(StandardCharsets.UTF_8).length;
        for (Forwarded request : requests) bytes += request.sizeBytes();
        return bytes;
    }

    void writeTo(ByteBuffer out) {
        Forwarded.writePart(out.putLong(index), ByteBuffer.wrap(front.getBytes(StandardCharsets.UTF_8)));
        for (Forwarded request : requests) request.writeTo(out);
    }

    /** @throws RuntimeException if the bytes are no bundle */
    public static Bundle decode(byte[] bytes) {
        return decode(bytes, 0, bytes.length);
    }

    static Bundle decode(byte[] bytes, int offset, int length) {
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
        long index = in.getLong();
        ByteBuffer id = Forwarded.readPart(in);

        List<Forwarded> requests = new ArrayList<>();
        do
            requests.add(Forwarded.readFrom(
                    in, requests.isEmpty() ? "" : requests.getLast().writer()));
        while (in.hasRemaining() && requests.size() < MOST_REQUESTS);
        if (in.hasRemaining())
            throw new IllegalArgumentException("a bundle holds up to " + MOST_REQUESTS + " requests");
        return new Bundle(new String(bytes, id.position(), id.remaining(), StandardCharsets.UTF_8), index, requests);
    }
}
