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
        ByteBuffer id = ByteBuffer.wrap(front.getBytes(StandardCharsets.UTF_8));
        int bytes = Long.BYTES + Integer.BYTES + id.remaining();
        for (Forwarded request : requests) bytes += request.sizeBytes();

        ByteBuffer out = Forwarded.writePart(ByteBuffer.allocate(bytes).putLong(index), id);
        for (Forwarded request : requests) request.writeTo(out);
        return out.array();
    }

    /** @throws RuntimeException if the bytes are no bundle */
    public static Bundle decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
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
