package io.kestrel.gateway.grpc;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The arrays of small messages that one event loop has finished with. Most messages are parsed in the pass that read them, so a
 * few arrays serve them all, and stay in the core's cache. An array still holds its last message, which may be another client's.
 */
final class SpareArrays {
    /** Lengths are multiples of this. */
    static final int STEP_BYTES = 128;

    private static final int LARGEST_BYTES = 4 << 10;
    private static final int BYTES_OF_EACH_LENGTH = 16 << 10;

    private static final FastThreadLocal<SpareArrays> OF_THIS_LOOP = new FastThreadLocal<>() {
        @Override
        protected SpareArrays initialValue() {
            return new SpareArrays();
        }
    };

    private final List<ArrayDeque<byte[]>> bySteps = Stream.generate(() -> new ArrayDeque<byte[]>())
            .limit(LARGEST_BYTES / STEP_BYTES + 1)
            .toList();

    static SpareArrays ofThisLoop() {
        return OF_THIS_LOOP.get();
    }

    /** An array of at least this length. */
    byte[] take(int length) {
        if (length > LARGEST_BYTES) return new byte[length];
        int steps = Math.ceilDiv(length, STEP_BYTES);
        return bySteps.get(steps).pollLast() instanceof byte[] spare ? spare : new byte[steps * STEP_BYTES];
    }

    /** Nothing may refer to it any more. One that is not given back is only garbage. */
    void giveBack(byte[] array) {
        if (array.length == 0 || array.length > LARGEST_BYTES || array.length % STEP_BYTES != 0) return;
        ArrayDeque<byte[]> spares = bySteps.get(array.length / STEP_BYTES);
        if ((spares.size() + 1) * array.length <= BYTES_OF_EACH_LENGTH) spares.addLast(array);
    }
}
