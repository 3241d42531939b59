package io.kestrel.node.read;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * A head that covers every append acknowledged before it was asked for.
 *
 * @param queuedContests hashes of the names of the contests whose losers were queueing on the leader
 */
public record FreshHead(long position, Set<Integer> queuedContests) {
    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(Long.BYTES + Integer.BYTES * queuedContests.size())
                .putLong(position);
        queuedContests.forEach(out::putInt);
        return out.array();
    }

    static FreshHead decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        long position = in.getLong();
        Set<Integer> queued = new HashSet<>();
        while (in.hasRemaining()) queued.add(in.getInt());
        return new FreshHead(position, queued);
    }
}
