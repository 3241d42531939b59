package io.kestrel.node.read;

import io.kestrel.index.api.IndexView;
import io.kestrel.node.api.IndexAccess;
import java.nio.ByteBuffer;

/**
 * A head that covers every append, closed key and rule change that was acknowledged before it was asked for.
 *
 * @param timestampMillis of its last batch, which tells it from other heads at that position
 */
public record FreshHead(long position, long timestampMillis) implements IndexAccess.Goal {
    @Override
    public boolean isReachedBy(IndexView view) {
        return !view.end().chain().isBefore(position, timestampMillis);
    }

    byte[] encode() {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(position)
                .putLong(timestampMillis)
                .array();
    }

    static FreshHead decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new FreshHead(in.getLong(), in.getLong());
    }
}
