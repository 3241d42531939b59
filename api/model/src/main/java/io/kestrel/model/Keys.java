package io.kestrel.model;

import java.security.SecureRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** Makes idempotency keys. */
public final class Keys {
    // Random for each process, and counted up from there: two processes collide only if their 74 bits meet
    // within one millisecond, and no key pays for a call to SecureRandom.
    private static final SecureRandom SEED = new SecureRandom();
    private static final long PROCESS_BITS = SEED.nextLong() & 0xFFF;
    private static final AtomicLong COUNTER = new AtomicLong(SEED.nextLong());

    private Keys() {}

    /** A UUIDv7. Keys in time order let the index skip its old files; nothing else depends on that order. */
    public static String next() {
        long high = (System.currentTimeMillis() << 16) | 0x7000 | PROCESS_BITS;
        long low = (COUNTER.getAndIncrement() & (-1L >>> 2)) | Long.MIN_VALUE;
        return new UUID(high, low).toString();
    }
}
