package io.kestrel.node.read;

import io.kestrel.index.api.IndexView;
import io.kestrel.node.api.IndexAccess;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * A head that covers every append, closed key and rule change that was acknowledged before it was asked for.
 *
 * @param timestampMillis of its last batch, which tells it from other heads at that position
 * @param queuedContests hashes of the names of the contests whose losers were queueing on the leader
 */
public record FreshHead(long position, long timestampMillis, Set<Integer> queuedContests) implements IndexAccess.Goal {
    @Override
    public boolean isReachedBy(IndexView view) {
        return !view.end().chain().isBefore(position, timestampMillis);
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES * queuedContests.size())
                .putLong(position)
                .putLong(timestampMillis);
        queuedContests.forEach(out::putInt);
        return out.array();
    }

    static FreshHead decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        long position = in.getLong();
        long timestampMillis = in.getLong();
        Set<Integer> queued = new HashSet<>();
        while (in.hasRemaining()) queued.add(in.getInt());
        return new FreshHead(position, timestampMillis, queued);
    }
}
